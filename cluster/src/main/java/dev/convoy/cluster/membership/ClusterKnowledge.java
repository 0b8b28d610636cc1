package dev.convoy.cluster.membership;

import com.google.common.collect.Sets;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The facts that nodes pass on to each other. They only grow, so merges commute.
 *
 * @param clusterId 0 until the node has heard of a cluster
 * @param retiredIds the nodes that were removed or abandoned
 * @param metadataFloor the progress of the metadata group that any node is known to have seen
 * @param registrationNumber the highest that any node is known to have received
 */
@Tag("ClusterKnowledge")
public record ClusterKnowledge(
    long clusterId,
    Set<Integer> retiredIds,
    CommitFloor metadataFloor,
    @Appended @Nullable Long registrationNumber) {
  static final ClusterKnowledge NONE =
      new ClusterKnowledge(0, Set.of(), new CommitFloor(LogPosition.START, 0, 0));

  public ClusterKnowledge(long clusterId, Set<Integer> retiredIds, CommitFloor metadataFloor) {
    this(clusterId, retiredIds, metadataFloor, null);
  }

  public long getRegistrationNumber() {
    return registrationNumber == null ? 0 : registrationNumber;
  }

  /** Throws XX001 if both ids are known and differ. */
  public static void requireSameCluster(long localClusterId, long otherClusterId) {
    if (localClusterId != 0 && otherClusterId != 0 && localClusterId != otherClusterId) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the data directories of the nodes belong to different clusters, with the ids %x and %x"
              .formatted(localClusterId, otherClusterId));
    }
  }

  ClusterKnowledge merge(ClusterKnowledge other) {
    requireSameCluster(clusterId, other.clusterId);
    return new ClusterKnowledge(
        clusterId == 0 ? other.clusterId : clusterId,
        retiredIds.containsAll(other.retiredIds)
            ? retiredIds
            : Set.copyOf(Sets.union(retiredIds, other.retiredIds)),
        new CommitFloor(
            metadataFloor.position().max(other.metadataFloor.position()),
            Math.max(metadataFloor.era(), other.metadataFloor.era()),
            Math.max(metadataFloor.acceptedEra(), other.metadataFloor.acceptedEra())),
        Math.max(getRegistrationNumber(), other.getRegistrationNumber()));
  }
}
