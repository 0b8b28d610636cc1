package dev.convoy.cluster;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The zones of a cluster's nodes, and the <em>zone rule</em>: no zone holds half or more of a
 * group's members.
 */
public final class Zones {
  private final Map<Integer, String> zonesByNodeId = new HashMap<>();
  private final SortedMap<String, Set<Integer>> nodeIdsByZone = new TreeMap<>();

  public Zones(List<NodeDescriptor> nodes) {
    for (NodeDescriptor node : nodes) {
      String zone = node.zone();
      if (zone != null) {
        zonesByNodeId.put(node.nodeId(), zone);
        nodeIdsByZone.computeIfAbsent(zone, _ -> new TreeSet<>()).add(node.nodeId());
      }
    }
  }

  /** Returns the empty string for a node without a zone. */
  public String getZone(int nodeId) {
    return zonesByNodeId.getOrDefault(nodeId, "");
  }

  public SortedMap<String, Set<Integer>> getNodeIdsByZone() {
    return Collections.unmodifiableSortedMap(nodeIdsByZone);
  }

  /** Returns whether each of {@code nodeIds} has a zone. */
  public boolean coversNodes(Collection<Integer> nodeIds) {
    return zonesByNodeId.keySet().containsAll(nodeIds);
  }

  /** Returns whether a group of {@code memberIds} keeps a majority without any one zone. */
  public boolean survivesZoneLoss(List<Integer> memberIds) {
    return canPlaceGroup(memberIds, memberIds.size());
  }

  /** Counts the members that have no zone, or exceed the limit of theirs. */
  public int countMisplacedMembers(List<Integer> memberIds) {
    return memberIds.size() - countPlaceableMembers(memberIds, memberIds.size());
  }

  /** Returns whether some group of {@code groupSize} among {@code nodeIds} obeys the rule. */
  public boolean canPlaceGroup(List<Integer> nodeIds, int groupSize) {
    return groupSize > 2 && countPlaceableMembers(nodeIds, groupSize) >= groupSize;
  }

  /** Returns how many of {@code nodeIds} the rule admits to a group of {@code groupSize}. */
  public int countPlaceableMembers(List<Integer> nodeIds, int groupSize) {
    int maxCountPerZone = Math.max(1, (groupSize - 1) / 2);
    Map<String, Integer> counts = new HashMap<>();
    int placeableCount = 0;
    for (int nodeId : nodeIds) {
      String zone = zonesByNodeId.get(nodeId);
      if (zone != null && counts.merge(zone, 1, Integer::sum) <= maxCountPerZone) {
        placeableCount++;
      }
    }
    return placeableCount;
  }

  /** Counts those of {@code nodeIds} that have the zone of {@code nodeId}. */
  public long countNodesInZoneOf(int nodeId, List<Integer> nodeIds) {
    return nodeIds.stream().filter(id -> getZone(id).equals(getZone(nodeId))).count();
  }
}
