package dev.convoy.cluster.membership;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node saves of its {@link HistoryTracker} and {@link IncarnationTracker}.
 *
 * @param mark the last one that this node has itself received from a leader
 * @param incarnations the last processes of each peer, oldest first, by node id
 * @param storedPositions see {@link HistoryTracker#getStoredPositions}
 * @param registrationNonces unused; it is part of the stored layout
 * @param branch null in the file of an earlier release
 */
@Tag("Evidence")
public record Evidence(
    ClusterKnowledge knowledge,
    HistoryMark mark,
    Map<Integer, List<Long>> incarnations,
    @Appended @Nullable Map<Integer, LogPosition> storedPositions,
    @Appended @Nullable Set<Long> registrationNonces,
    @Appended @Nullable HistoryBranch branch) {
  public static final Evidence NONE =
      new Evidence(ClusterKnowledge.NONE, HistoryMark.NONE, Map.of(), Map.of(), null, null);

  /** Throws XX001 if this evidence has another cluster id. */
  public Evidence withClusterId(long clusterId) {
    return new Evidence(
        knowledge.merge(new ClusterKnowledge(clusterId, Set.of(), knowledge.metadataFloor())),
        mark,
        incarnations,
        storedPositions,
        null,
        branch);
  }
}
