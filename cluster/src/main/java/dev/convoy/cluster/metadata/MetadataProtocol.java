package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.membership.HistoryBranch;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LeaderClaim;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests that the metadata leader serves. */
final class MetadataProtocol {
  static final Operation<MetadataCommand, MetadataReply> EXECUTE =
      new Operation<>("metadata.execute", MetadataCommand.class, MetadataReply.class);
  static final Operation<MetadataUpdate.Request, ClaimedUpdate> READ =
      new Operation<>("metadata.read", MetadataUpdate.Request.class, ClaimedUpdate.class);
  static final Operation<FloorRequest, ClaimedFloor> READ_FLOOR =
      new Operation<>("metadata.readFloor", FloorRequest.class, ClaimedFloor.class);
  static final Operation<LossRequest, ClaimedLoss> READ_LOSS =
      new Operation<>("metadata.readLoss", LossRequest.class, ClaimedLoss.class);
  static final Operation<PositionRequest, ClaimedPosition> READ_POSITION =
      new Operation<>("metadata.readPosition", PositionRequest.class, ClaimedPosition.class);
  static final Operation<Heartbeat, Heartbeat.Reply> HEARTBEAT =
      new Operation<>("metadata.heartbeat", Heartbeat.class, Heartbeat.Reply.class);
  static final Operation<Pending, Finished> FIND_FINISHED =
      new Operation<>("metadata.findFinished", Pending.class, Finished.class);
  static final Operation<StatusRequest, ClusterStatus> STATUS =
      new Operation<>("metadata.status", StatusRequest.class, ClusterStatus.class);

  private MetadataProtocol() {}

  /** A kind of request. It travels as a {@link Marked}, and its reply as a {@link MarkedReply}. */
  record Operation<Q, R>(
      Endpoint<Marked, MarkedReply> endpoint, Class<Q> requestType, Class<R> replyType) {
    Operation(String name, Class<Q> requestType, Class<R> replyType) {
      this(
          new Endpoint<>(name, TrafficClass.CONTROL, Marked.class, MarkedReply.class),
          requestType,
          replyType);
    }
  }

  /**
   * An encoded request, with the last mark that its sender {@code nodeId} has seen.
   *
   * @param knownTermId the last term of the sender's {@link HistoryBranch}
   */
  record Marked(int nodeId, HistoryMark mark, long knownTermId, byte[] body) {}

  /** {@code terms} is null if the request has named the last of them. */
  record MarkedReply(
      HistoryMark mark, long version, @Nullable List<HistoryBranch.Term> terms, byte[] body) {}

  /** Old pending transactions of a shard; {@code contended} are those that block others. */
  @Tag("Pending")
  record Pending(Set<TransactionId> transactions, Set<TransactionId> contended) {}

  @Tag("Finished")
  record Finished(List<TransactionId> transactions) {}

  @Tag("StatusRequest")
  record StatusRequest() {}

  @Tag("ClaimedUpdate")
  record ClaimedUpdate(LeaderClaim claim, MetadataUpdate update) {}

  @Tag("FloorRequest")
  record FloorRequest(int groupId) {}

  @Tag("ClaimedFloor")
  record ClaimedFloor(LeaderClaim claim, CommitFloor floor) {}

  @Tag("LossRequest")
  record LossRequest() {}

  /** {@code version} is that of the last accepted loss of any shard or of the metadata, or 0. */
  @Tag("ClaimedLoss")
  record ClaimedLoss(LeaderClaim claim, long version) {}

  /** Asks for the furthest position since {@code snapshotVersion}; if that is null, the latest. */
  @Tag("SequencePositionRequest")
  record PositionRequest(RelationDescriptor.Sequence sequence, @Nullable Long snapshotVersion) {}

  /** {@code position} is null if lost entries may have allocated later values. */
  @Tag("ClaimedSequencePosition")
  record ClaimedPosition(LeaderClaim claim, @Nullable SequencePosition position) {}
}
