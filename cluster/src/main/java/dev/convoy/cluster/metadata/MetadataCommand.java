package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.migration.catalog.LegacyCommitRequest;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of the metadata log. Applying one a second time does no harm. */
@Tag("MetadataCommand")
public sealed interface MetadataCommand {
  /** Founds the cluster, unless that has happened. */
  @Tag("Initialize")
  record Initialize(Topology topology) implements MetadataCommand {}

  /**
   * Starts a new epoch for {@code node} and ends its previous one. A retry repeats {@code nonce}.
   */
  @Tag("RegisterGateway")
  record RegisterGateway(NodeDescriptor node, long nonce) implements MetadataCommand {}

  @Tag("ExpireEpochs")
  record ExpireEpochs(List<Long> epochs) implements MetadataCommand {}

  /** A gateway sends one batch at a time, so the next number acknowledges the previous results. */
  @Tag("CommitBatch4")
  record CommitBatch(long epoch, long batchNumber, List<CommitRequest> requests)
      implements MetadataCommand {}

  /** The batches of several gateways. The reply has the reply to each, in order. */
  @Tag("CommitGroup4")
  record CommitGroup(List<CommitBatch> batches) implements MetadataCommand {}

  /** Occurs only below cluster version 4: see {@link LegacyReplay}. */
  @Tag("CommitBatch")
  record LegacyCommitBatch(long epoch, long batchNumber, List<LegacyCommitRequest> requests)
      implements MetadataCommand {}

  @Tag("CommitGroup")
  record LegacyCommitGroup(List<LegacyCommitBatch> batches) implements MetadataCommand {}

  /** Raises the horizon, and drops the outcomes that shards have logged. */
  @Tag("RecordProgress")
  record RecordProgress(long horizon, List<ShardProgress> shards) implements MetadataCommand {}

  /** The shard's entry at {@code position} has resolved {@code version} and set {@code horizon}. */
  @Tag("ShardProgress")
  record ShardProgress(int shardId, LogPosition position, long version, long horizon) {}

  /** Queues and then releases requests. An epoch sends one batch at a time. */
  @Tag("ChangeLocks")
  record ChangeLocks(
      long epoch, long batchNumber, List<LockRequest> added, List<LockRequest> released)
      implements MetadataCommand {}

  @Tag("AllocateTableId")
  record AllocateTableId() implements MetadataCommand {}

  /** {@code statistics} describe the table at {@code version}. */
  @Tag("SetStatistics")
  record SetStatistics(long tableId, long version, EncodedStatistics statistics)
      implements MetadataCommand {}

  /** Takes effect only if the topology still has {@code expectedVersion}. */
  @Tag("ReplaceTopology")
  record ReplaceTopology(long expectedVersion, Topology topology) implements MetadataCommand {}

  /** The group has committed the configuration that {@code targetNodeIds} asked for. */
  @Tag("CompleteMove")
  record CompleteMove(int groupId, List<Integer> targetNodeIds) implements MetadataCommand {}

  /** {@code isAbandoned} is only replayed; to abandon a node, propose {@link AbandonNode}. */
  @Tag("RemoveNode")
  record RemoveNode(int nodeId, boolean isAbandoned) implements MetadataCommand {}

  @Tag("AbandonNode")
  record AbandonNode(int nodeId) implements MetadataCommand {}

  /**
   * Precedes every answer of a leader. The first one names the cluster.
   *
   * @param acceptedEra an operator has accepted the loss of entries from the eras before this one
   * @param registrationNumber the highest that the leader's node has heard of; if it is null, a new
   *     era skips fewer numbers
   * @param minClusterVersion the version of a new cluster, else the highest that the leader knows.
   *     It takes effect first. An entry of its own before this one would count as part of the
   *     previous term's history.
   * @param knownTopology the newest that the leader's node has seen, if its shard map is newer than
   *     the log's. An accepted loss continues with that map.
   */
  @Tag("BeginTerm")
  record BeginTerm(
      long clusterId,
      long termId,
      long acceptedEra,
      @Appended @Nullable Long registrationNumber,
      @Appended @Nullable ClusterVersion minClusterVersion,
      @Appended @Nullable Topology knownTopology)
      implements MetadataCommand {}

  /**
   * Stops all service if this history lacks the {@code mark} or {@code version} that {@code nodeId}
   * has seen. A deposed leader can lack them without any loss, but it cannot commit this entry.
   */
  @Tag("CheckEvidence")
  record CheckEvidence(int nodeId, HistoryMark mark, long version) implements MetadataCommand {}

  /** Every replica of each shard has resolved its version in {@code resolvedVersions}. */
  @Tag("ReleaseOutcomes")
  record ReleaseOutcomes(Map<Integer, Long> resolvedVersions) implements MetadataCommand {}

  /** After an accepted loss, the shard continues from a log that stops at {@code end}. */
  @Tag("RecordSurvivingLog")
  record RecordSurvivingLog(int shardId, LogPosition end) implements MetadataCommand {}

  /** Ends a rolling upgrade: from here on, the cluster may write the formats of {@code version}. */
  @Tag("RaiseClusterVersion")
  record RaiseClusterVersion(ClusterVersion version) implements MetadataCommand {}

  /**
   * Makes all later versions and registration numbers exceed those in restored segments.
   *
   * @param isForeign whether they come from another cluster, so that live epochs may allocate their
   *     row ids
   */
  @Tag("SkipNumbers")
  record SkipNumbers(long version, long registrationNumber, boolean isForeign)
      implements MetadataCommand {}

  /** A step of the resharding to {@code target}. */
  @Tag("Reshard")
  record Reshard(ShardMap target, ReshardCommand command) implements MetadataCommand {}

  @Tag("AllocateEra")
  record AllocateEra() implements MetadataCommand {}

  /** Refuses the shard's positions before {@code era} from now on. */
  @Tag("FenceShard")
  record FenceShard(int shardId, long era) implements MetadataCommand {}

  /** Makes the shards continue from whatever their replicas hold. */
  @Tag("AcceptShardLoss")
  record AcceptShardLoss(List<Integer> shardIds) implements MetadataCommand {}

  /**
   * Takes at most {@code maxCount} values of a sequence, which need not be committed. With 0, it
   * only reads the position.
   */
  @Tag("AllocateValues")
  record AllocateValues(RelationDescriptor.Sequence sequence, long maxCount)
      implements MetadataCommand {}

  /** Takes at most {@code maxCount} values, and lets the caller release them. Needs version 5. */
  @Tag("ReserveValues")
  record ReserveValues(RelationDescriptor.Sequence sequence, long maxCount)
      implements MetadataCommand {}

  /** Moves the counter back to {@code position}, unless it has changed since the reservation. */
  @Tag("ReleaseValues")
  record ReleaseValues(
      RelationDescriptor.Sequence sequence, long reservationIndex, SequencePosition position)
      implements MetadataCommand {}

  /** A retry repeats {@code nonce}. */
  @Tag("SetSequencePosition")
  record SetSequencePosition(
      RelationDescriptor.Sequence sequence, SequencePosition position, long nonce)
      implements MetadataCommand {}
}
