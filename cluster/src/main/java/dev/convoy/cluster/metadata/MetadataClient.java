package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.metadata.MetadataProtocol.Marked;
import dev.convoy.cluster.metadata.MetadataProtocol.Operation;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LeaderClaim;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.cluster.shard.AcceptedLosses;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends requests to the leader of the metadata group. */
public final class MetadataClient {
  /** How long a request waits for a leader. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderClient leaders;
  private final int localNodeId;
  private final HistoryTracker history;
  private final AcceptedLosses acceptedLosses;

  public MetadataClient(LeaderClient leaders, int localNodeId, HistoryTracker history) {
    this.leaders = leaders;
    this.localNodeId = localNodeId;
    this.history = history;
    acceptedLosses = new AcceptedLosses(() -> history.getKnowledge().metadataFloor().acceptedEra());
    leaders.relayEndpoints(
        MetadataProtocol.EXECUTE.endpoint(),
        MetadataProtocol.READ.endpoint(),
        MetadataProtocol.READ_FLOOR.endpoint(),
        MetadataProtocol.READ_LOSS.endpoint(),
        MetadataProtocol.READ_POSITION.endpoint(),
        MetadataProtocol.HEARTBEAT.endpoint(),
        MetadataProtocol.FIND_FINISHED.endpoint(),
        MetadataProtocol.STATUS.endpoint());
  }

  public AcceptedLosses getAcceptedLosses() {
    return acceptedLosses;
  }

  /** Returns the latest era of the metadata group from which this node has had a reply. */
  public long getEra() {
    return history.getMark().position().getEra();
  }

  /** Returns 0 until this node has heard of its cluster, at the latest in the first reply. */
  public long getClusterId() {
    return history.getKnowledge().clusterId();
  }

  public CompletableFuture<MetadataReply.Registered> registerGateway(
      MetadataCommand.RegisterGateway registration) {
    return execute(registration, MetadataReply.Registered.class, TIMEOUT);
  }

  /** Logs {@code command}. The future fails if the state machine rejects it. */
  public <R extends MetadataReply> CompletableFuture<R> execute(
      MetadataCommand command, Class<R> replyType, Duration timeout) {
    return call(MetadataProtocol.EXECUTE, command, timeout)
        .thenApply(
            reply -> {
              if (reply instanceof MetadataReply.Rejected rejected) {
                throw rejected.toException();
              }
              if (reply instanceof MetadataReply.Registered registered) {
                history.recordRegistration(Epochs.getRegistrationNumber(registered.epoch()));
                if (Objects.equals(registered.isFirst(), true)) {
                  history.markFirstProcess();
                }
              }
              return replyType.cast(reply);
            });
  }

  public CompletableFuture<MetadataReply.Done> execute(MetadataCommand command) {
    return execute(command, MetadataReply.Done.class, TIMEOUT);
  }

  public CompletableFuture<MetadataReply.UsedNumbers> skipNumbers(
      MetadataCommand.SkipNumbers command) {
    return execute(command, MetadataReply.UsedNumbers.class, TIMEOUT);
  }

  /** Makes a linearizable read. */
  public CompletableFuture<MetadataUpdate> read(MetadataUpdate.Request request) {
    return readConfirmed(
            MetadataProtocol.READ, request, TIMEOUT, MetadataProtocol.ClaimedUpdate::claim)
        .thenApply(
            reply -> {
              history.recordClusterVersion(reply.update().clusterVersion());
              return reply.update();
            });
  }

  /**
   * Makes a linearizable read of whether an accepted loss may include the commit at {@code
   * version}.
   */
  public CompletableFuture<Boolean> mayHaveLostCommit(long version) {
    return readConfirmed(
            MetadataProtocol.READ_LOSS,
            new MetadataProtocol.LossRequest(),
            TIMEOUT,
            MetadataProtocol.ClaimedLoss::claim)
        .thenApply(loss -> loss.version() > version);
  }

  /**
   * Returns the position of {@code sequence}, or nothing if lost entries may have allocated later
   * values. {@code loggedPosition} is from a preceding {@link MetadataCommand.AllocateValues}.
   */
  public CompletableFuture<Optional<SequencePosition>> verifyPosition(
      RelationDescriptor.Sequence sequence, SequencePosition loggedPosition) {
    // No entry of the first era is lost.
    return getEra() > 0
        ? readPosition(sequence, null)
        : CompletableFuture.completedFuture(Optional.of(loggedPosition));
  }

  /**
   * As {@link #verifyPosition}, but returns the furthest position since {@code snapshotVersion}
   * unless that is null.
   */
  public CompletableFuture<Optional<SequencePosition>> readPosition(
      RelationDescriptor.Sequence sequence, @Nullable Long snapshotVersion) {
    return readConfirmed(
            MetadataProtocol.READ_POSITION,
            new MetadataProtocol.PositionRequest(sequence, snapshotVersion),
            TIMEOUT,
            MetadataProtocol.ClaimedPosition::claim)
        .thenApply(reply -> Optional.ofNullable(reply.position()));
  }

  /**
   * Makes a linearizable read of what the commit log knows about a shard, and records a pending
   * loss.
   */
  public CompletableFuture<CommitFloor> readFloor(int groupId, Duration timeout) {
    return readConfirmed(
            MetadataProtocol.READ_FLOOR,
            new MetadataProtocol.FloorRequest(groupId),
            timeout,
            MetadataProtocol.ClaimedFloor::claim)
        .thenApply(
            reply -> {
              CommitFloor floor = reply.floor();
              if (floor.acceptedEra() > 0) {
                acceptedLosses.addShardEras(Map.of(groupId, floor.era()));
              }
              return floor;
            });
  }

  public CompletableFuture<Heartbeat.Reply> sendHeartbeat(Heartbeat heartbeat) {
    return call(MetadataProtocol.HEARTBEAT, heartbeat, HEARTBEAT_TIMEOUT);
  }

  /**
   * Returns those of {@code transactions} that have committed or never will. A silent gateway that
   * owns one of {@code contended} loses its lease early.
   */
  public CompletableFuture<List<TransactionId>> findFinished(
      Set<TransactionId> transactions, Set<TransactionId> contended) {
    return call(
            MetadataProtocol.FIND_FINISHED,
            new MetadataProtocol.Pending(transactions, contended),
            TIMEOUT)
        .thenApply(MetadataProtocol.Finished::transactions);
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    return call(MetadataProtocol.STATUS, new MetadataProtocol.StatusRequest(), TIMEOUT);
  }

  private <Q, R> CompletableFuture<R> call(Operation<Q, R> operation, Q request, Duration timeout) {
    if (history.isBranchDiscarded()) {
      // A registration would keep the leader from replacing this node's replicas.
      return CompletableFuture.failedFuture(HistoryTracker.createDiscardedBranchFailure());
    }
    return leaders
        .call(Topology.METADATA_GROUP_ID, operation.endpoint(), markRequest(request), timeout)
        .thenApply(reply -> decodeReply(operation, reply));
  }

  private <Q, R> CompletableFuture<R> readConfirmed(
      Operation<Q, R> operation,
      Q request,
      Duration timeout,
      Function<R, LeaderClaim> claimOfReply) {
    return leaders.read(
        Topology.METADATA_GROUP_ID,
        operation.endpoint(),
        markRequest(request),
        timeout,
        reply -> decodeReply(operation, reply),
        claimOfReply);
  }

  private Marked markRequest(Object request) {
    return new Marked(
        localNodeId,
        history.getMark(),
        history.getBranch().getLastTermId(),
        RecordCodec.encode(request));
  }

  private <R> R decodeReply(Operation<?, R> operation, MetadataProtocol.MarkedReply reply) {
    history.observeBranch(reply.mark(), reply.version(), reply.terms());
    history.observeMark(reply.mark());
    return RecordCodec.decode(reply.body(), operation.replyType());
  }
}
