package dev.convoy.cluster.placement;

import dev.convoy.types.Tag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The nodes of one Raft group.
 *
 * @param nodeIds the current members; the first is the preferred leader
 * @param targetNodeIds the members after the move in progress, else equal to {@code nodeIds}
 */
@Tag("ReplicaSet")
public record ReplicaSet(List<Integer> nodeIds, List<Integer> targetNodeIds) {
  public static ReplicaSet createStable(List<Integer> nodeIds) {
    return new ReplicaSet(nodeIds, nodeIds);
  }

  public boolean isMoving() {
    return !nodeIds.equals(targetNodeIds);
  }

  /** Returns the nodes that hold a replica or are receiving one. */
  public List<Integer> listHostIds() {
    return Stream.concat(nodeIds.stream(), targetNodeIds.stream()).distinct().toList();
  }

  /** Returns this group while {@code receiverId} replaces {@code sourceId}. */
  ReplicaSet withMove(int sourceId, int receiverId) {
    return new ReplicaSet(
        nodeIds, nodeIds.stream().map(id -> id == sourceId ? receiverId : id).toList());
  }

  Optional<Integer> findReceiverId() {
    return targetNodeIds.stream().filter(id -> !nodeIds.contains(id)).findFirst();
  }
}
