package dev.convoy.cluster.metadata;

import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.metadata.MetadataProtocol.Marked;
import dev.convoy.cluster.metadata.MetadataProtocol.Operation;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.raft.Replica;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.RecordCodec;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the metadata requests while this node leads the metadata group. */
public final class MetadataService {
  /**
   * The period of {@link #runPeriodicTasks}. A commit that no later prepare resolves waits one to
   * two.
   */
  public static final Duration TICK = Duration.ofMillis(250);

  private static final Duration ELECTION_POLL_INTERVAL = Duration.ofMillis(5);

  /** Shorter than any attempt of a client. */
  private static final Duration MAX_ELECTION_WAIT = Duration.ofMillis(400);

  private final Transport transport;
  private final int localNodeId;
  private final ShardClient shards;
  private final HistoryTracker history;
  private final SecureRandom random = new SecureRandom();
  private final Duration replacementDelay;
  private final Supplier<Topology> initialTopology;
  private volatile @Nullable Replica<MetadataState> replica;
  private @Nullable MetadataLeader leader;
  private CompletableFuture<Void> election = CompletableFuture.allOf();
  private CompletableFuture<?> opening = CompletableFuture.allOf();

  public MetadataService(
      Transport transport,
      ShardClient shards,
      HistoryTracker history,
      Duration replacementDelay,
      Supplier<Topology> initialTopology) {
    this.transport = transport;
    this.localNodeId = transport.getLocalNodeId();
    this.shards = shards;
    this.history = history;
    this.replacementDelay = replacementDelay;
    this.initialTopology = initialTopology;
    register(MetadataProtocol.EXECUTE, MetadataLeader::execute);
    register(MetadataProtocol.FIND_FINISHED, MetadataLeader::findFinished);
    registerImmediate(MetadataProtocol.READ, MetadataLeader::read);
    registerImmediate(MetadataProtocol.READ_FLOOR, MetadataLeader::readFloor);
    registerImmediate(MetadataProtocol.READ_LOSS, (current, _) -> current.readLoss());
    registerImmediate(MetadataProtocol.READ_POSITION, MetadataLeader::readPosition);
    registerImmediate(MetadataProtocol.HEARTBEAT, MetadataLeader::recordHeartbeat);
    register(
        MetadataProtocol.STATUS, (current, _) -> current.getMonitor().awaitStatus(localNodeId));
  }

  private <Q, R> void registerImmediate(
      Operation<Q, R> operation, BiFunction<MetadataLeader, Q, R> handler) {
    register(operation, handler.andThen(CompletableFuture::completedFuture));
  }

  private <Q, R> void register(
      Operation<Q, R> operation, BiFunction<MetadataLeader, Q, CompletableFuture<R>> handler) {
    transport.registerHandler(
        operation.endpoint(),
        (_, request) -> awaitElection().thenCompose(_ -> serve(operation, handler, request)));
  }

  private <Q, R> CompletableFuture<MetadataProtocol.MarkedReply> serve(
      Operation<Q, R> operation,
      BiFunction<MetadataLeader, Q, CompletableFuture<R>> handler,
      Marked request) {
    MetadataLeader current = getLeader();
    current.requireEvidence(request.nodeId(), request.mark(), 0);
    return handler
        .apply(current, RecordCodec.decode(request.body(), operation.requestType()))
        .thenApply(reply -> current.markReply(request.knownTermId(), RecordCodec.encode(reply)));
  }

  /**
   * Holds requests during an election. Refused at once, they would return from every node many
   * times a second, and starve the election.
   */
  private synchronized CompletableFuture<Void> awaitElection() {
    if (election.isDone()) {
      election = Futures.pollWhile(this::isElecting, ELECTION_POLL_INTERVAL, MAX_ELECTION_WAIT);
    }
    return election;
  }

  private boolean isElecting() {
    return findRunningReplica()
        .map(RunningReplica::peekLeaderId)
        .filter(
            leaderId ->
                leaderId == localNodeId ? findLeader().isEmpty() : !transport.isReachable(leaderId))
        .isPresent();
  }

  private Optional<RunningReplica<MetadataState>> findRunningReplica() {
    return Optional.ofNullable(replica).flatMap(Replica::findRunning);
  }

  /** Returns the nodes that have missed their heartbeats, if this node leads the group. */
  public List<Integer> listSilentNodeIds() {
    return findLeader().map(current -> current.getMonitor().listDownNodeIds()).orElse(List.of());
  }

  /**
   * What a resharding needs of the metadata leader. {@code spareBytes} is by the id of each running
   * node.
   */
  public record Leadership(
      MetadataState state, CommitGate commitGate, Supplier<Map<Integer, Long>> spareBytes) {}

  /** Throws 57P03 unless this node leads the group. */
  public Leadership getLeadership() {
    MetadataLeader current = getLeader();
    return new Leadership(
        findRunningReplica().orElseThrow(this::createRefusal).getState(),
        current.getCommitGate(),
        current.getMonitor()::collectSpareBytes);
  }

  public void setReplica(@Nullable Replica<MetadataState> replica) {
    this.replica = replica;
  }

  /** Returns the local replica if it leads the group. */
  public Optional<RunningReplica<MetadataState>> findLeadingReplica() {
    return findRunningReplica().filter(RunningReplica::isLeader);
  }

  /** Call from one thread. */
  public void runPeriodicTasks() {
    long acceptedEra = history.getKnowledge().metadataFloor().acceptedEra();
    findRunningReplica().ifPresent(running -> running.requireEra(acceptedEra));
    findLeadingReplica().ifPresent(this::proposeOpeningCommands);
    findLeader().ifPresent(MetadataLeader::runPeriodicTasks);
  }

  private synchronized void proposeOpeningCommands(RunningReplica<MetadataState> running) {
    if (opening.isDone()) {
      List<MetadataCommand> commands =
          OpeningCommands.listCommands(
              running.getState(),
              running.getLeaderTerm(),
              history,
              initialTopology,
              () -> random.nextLong(1, Long.MAX_VALUE));
      opening =
          Futures.collectAll(
              commands.stream()
                  .map(command -> running.propose(RecordCodec.encode(command), MetadataReply.class))
                  .toList());
    }
  }

  private MetadataLeader getLeader() {
    // A replica in its recovery gate throws what it waits for.
    Optional.ofNullable(replica).ifPresent(Replica::getRunning);
    return findLeader().orElseThrow(this::createRefusal);
  }

  private SqlException createRefusal() {
    String message = "node " + localNodeId + " does not lead the metadata group";
    int leaderId = findRunningReplica().map(RunningReplica::peekLeaderId).orElse(0);
    return leaderId == 0
        ? Futures.createUnavailable(message)
        : LeaderClient.createRedirect(message, leaderId);
  }

  private synchronized Optional<MetadataLeader> findLeader() {
    RunningReplica<MetadataState> running = findLeadingReplica().orElse(null);
    if (running == null) {
      leader = null;
    } else if (!running.getState().hasBegunTerm(running.getLeaderTerm())) {
      leader = null;
      proposeOpeningCommands(running);
    } else if (leader == null || !leader.isFor(running, running.getLeaderTerm())) {
      leader =
          new MetadataLeader(
              running, running.getLeaderTerm(), shards, replacementDelay, transport::isReachable);
    }
    return Optional.ofNullable(leader);
  }
}
