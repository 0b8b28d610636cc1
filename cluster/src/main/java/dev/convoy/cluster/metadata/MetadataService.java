package dev.convoy.cluster.metadata;

import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.Replica;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the metadata requests while this node leads the metadata group. */
public final class MetadataService {
  /** The period of {@link #tick}. A commit that no later prepare resolves waits one to two. */
  public static final Duration TICK = Duration.ofMillis(250);

  private final Transport transport;
  private final int localNodeId;
  private final ShardClient shards;
  private final Duration replacementDelay;
  private final Supplier<Topology> initialTopology;
  private volatile @Nullable Replica<MetadataState> replica;
  private @Nullable MetadataLeader leader;

  public MetadataService(
      Transport transport,
      ShardClient shards,
      Duration replacementDelay,
      Supplier<Topology> initialTopology) {
    this.transport = transport;
    this.localNodeId = transport.getLocalNodeId();
    this.shards = shards;
    this.replacementDelay = replacementDelay;
    this.initialTopology = initialTopology;
    transport.registerHandler(
        MetadataProtocol.EXECUTE, (_, command) -> getLeader().execute(command));
    transport.registerHandler(
        MetadataProtocol.READ,
        (_, request) -> CompletableFuture.completedFuture(getLeader().read(request)));
    transport.registerHandler(
        MetadataProtocol.FIND_FINISHED, (_, pending) -> getLeader().findFinished(pending));
    transport.registerHandler(
        MetadataProtocol.HEARTBEAT,
        (_, heartbeat) ->
            CompletableFuture.completedFuture(getLeader().getMonitor().recordHeartbeat(heartbeat)));
    transport.registerHandler(
        MetadataProtocol.STATUS,
        (_, _) ->
            CompletableFuture.completedFuture(getLeader().getMonitor().createStatus(localNodeId)));
  }

  public void setReplica(@Nullable Replica<MetadataState> replica) {
    this.replica = replica;
  }

  /** Returns the local replica if it leads the group. */
  public Optional<RunningReplica<MetadataState>> findLeadingReplica() {
    return Optional.ofNullable(replica)
        .flatMap(Replica::findRunning)
        .filter(RunningReplica::isLeader);
  }

  /** Call from one thread. */
  public void tick() {
    findLeadingReplica()
        .filter(running -> !running.getState().isInitialized())
        .ifPresent(
            running -> {
              var _ =
                  running.propose(
                      RecordCodec.encode(new MetadataCommand.Initialize(initialTopology.get())),
                      MetadataReply.class);
            });
    findLeader().ifPresent(MetadataLeader::tick);
  }

  private MetadataLeader getLeader() {
    return findLeader()
        .orElseThrow(
            () ->
                Futures.createUnavailable(
                    "node " + localNodeId + " does not lead the metadata group"));
  }

  private synchronized Optional<MetadataLeader> findLeader() {
    RunningReplica<MetadataState> running = findLeadingReplica().orElse(null);
    if (running == null || !running.getState().isInitialized()) {
      leader = null;
    } else if (leader == null || !leader.isFor(running, running.getLeaderTerm())) {
      leader =
          new MetadataLeader(
              running, running.getLeaderTerm(), shards, replacementDelay, transport::isReachable);
    }
    return Optional.ofNullable(leader);
  }
}
