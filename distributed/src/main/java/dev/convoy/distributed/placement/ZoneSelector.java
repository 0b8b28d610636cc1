package dev.convoy.distributed.placement;

import dev.convoy.distributed.schedule.QueryTopology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Assigns all shards of a query to the nodes of one zone, so that its exchanges stay there. */
final class ZoneSelector {
  private final int localNodeId;
  private volatile List<Set<Integer>> zones = List.of();

  ZoneSelector(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  void recordZones(Collection<Set<Integer>> nodeIdsByZone) {
    zones =
        nodeIdsByZone.stream()
            .sorted(Comparator.comparing(nodeIds -> !nodeIds.contains(localNodeId)))
            .toList();
  }

  /**
   * Returns the shards by node in the zone whose busiest node has the least work, or nothing if no
   * zone has the capacity. The local zone wins a tie.
   *
   * @param capacities the most shards of this query that a node may read
   * @param activeShardCounts the shards that a node is reading for other queries
   */
  Optional<Map<Integer, List<Integer>>> findAssignment(
      QueryTopology topology, IntUnaryOperator capacities, IntUnaryOperator activeShardCounts) {
    return zones.stream()
        .flatMap(nodeIds -> assignShards(topology, nodeIds, capacities).stream())
        .min(
            Comparator.comparingInt(
                shardsByNode ->
                    shardsByNode.entrySet().stream()
                        .mapToInt(
                            entry ->
                                activeShardCounts.applyAsInt(entry.getKey())
                                    + entry.getValue().size())
                        .max()
                        .orElse(0)));
  }

  private static Optional<Map<Integer, List<Integer>>> assignShards(
      QueryTopology topology, Set<Integer> nodeIds, IntUnaryOperator capacities) {
    Map<Integer, List<Integer>> shardsByNode = new TreeMap<>();
    IntUnaryOperator assignedCounts = id -> shardsByNode.getOrDefault(id, List.of()).size();
    for (int shardId : topology.getShardIds()) {
      Optional<Integer> nodeId =
          topology.getReplicaNodeIds(shardId).stream()
              .filter(
                  id ->
                      nodeIds.contains(id)
                          && assignedCounts.applyAsInt(id) < capacities.applyAsInt(id))
              .min(Comparator.comparingInt(assignedCounts::applyAsInt));
      if (nodeId.isEmpty()) {
        return Optional.empty();
      }
      shardsByNode.computeIfAbsent(nodeId.get(), _ -> new ArrayList<>()).add(shardId);
    }
    return Optional.of(shardsByNode);
  }

  List<Set<Integer>> getZones() {
    return zones;
  }

  boolean isInLocalZone(int nodeId) {
    return zones.stream()
        .anyMatch(nodeIds -> nodeIds.contains(localNodeId) && nodeIds.contains(nodeId));
  }
}
