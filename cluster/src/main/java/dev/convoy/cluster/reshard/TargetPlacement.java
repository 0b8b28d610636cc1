package dev.convoy.cluster.reshard;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.Zones;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** Chooses the members of the groups of a target map. */
final class TargetPlacement {
  /** For the logs, and for rows that change during the copy. */
  private static final double SIZE_FACTOR = 1.25;

  private TargetPlacement() {}

  /**
   * Estimates the size of one of {@code shardCount} shards, each of which has all replicated
   * tables.
   */
  static long estimateReplicaBytes(
      List<ShardSize> sizes, LongPredicate isReplicated, int shardCount) {
    return (long)
        (SIZE_FACTOR
            * sizes.stream()
                .flatMap(size -> size.byteCounts().entrySet().stream())
                .mapToDouble(
                    entry ->
                        (double) entry.getValue()
                            / (isReplicated.test(entry.getKey()) ? sizes.size() : shardCount))
                .sum());
  }

  /**
   * Uses nodes that are down only if the others are too few for the replica count or the zone rule.
   * Throws 53100 if a node lacks the space for its replicas.
   *
   * @param spareBytes the free space of each running node, by id
   */
  static List<ReplicaSet> placeShards(
      Topology topology, int shardCount, long replicaBytes, Map<Integer, Long> spareBytes) {
    Zones zones = new Zones(topology.nodes());
    int replicaCount =
        topology.getGroup(topology.listCurrentGroupIds().getFirst()).nodeIds().size();
    List<Integer> nodeIds = topology.listRemainingNodeIds(NodeRole.DATA);
    if (nodeIds.size() < replicaCount) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot place %d replicas of each shard on the remaining data nodes %s"
              .formatted(replicaCount, nodeIds));
    }
    List<Integer> runningIds = nodeIds.stream().filter(spareBytes::containsKey).toList();
    boolean areRunningNodesEnough =
        runningIds.size() >= replicaCount
            && zones.canPlaceGroup(runningIds, replicaCount)
                == zones.canPlaceGroup(nodeIds, replicaCount);
    List<ReplicaSet> placement =
        InitialPlacement.placeShards(
            areRunningNodesEnough ? runningIds : nodeIds, shardCount, replicaCount, zones);
    Multiset<Integer> replicaCounts = TreeMultiset.create();
    placement.forEach(group -> replicaCounts.addAll(group.nodeIds()));
    spareBytes.forEach(
        (nodeId, freeBytes) -> {
          long neededBytes = replicaCounts.count(nodeId) * replicaBytes;
          if (replicaCounts.contains(nodeId) && neededBytes > freeBytes) {
            throw new SqlException(
                SqlState.DISK_FULL,
                "node %d needs %d MiB for its replicas of %d new shards, and has %d MiB beyond its reserve; free some space or add nodes"
                    .formatted(
                        nodeId,
                        Math.ceilDiv(neededBytes, 1 << 20),
                        replicaCounts.count(nodeId),
                        Math.max(0, freeBytes) >> 20));
          }
        });
    return placement;
  }
}
