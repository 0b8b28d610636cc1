package dev.convoy.cluster.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.Zones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Spreads the preferred leaders of the shards over the zones, and then over the nodes. */
final class LeaderBalancer {
  private LeaderBalancer() {}

  /** Returns {@code topology} with reordered members. It waits until no shard is moving. */
  static Topology balanceLeaders(Topology topology, Zones zones, Set<Integer> liveNodeIds) {
    List<ReplicaSet> groups =
        topology.listCurrentGroupIds().stream().map(topology::getGroup).toList();
    if (groups.stream()
        .anyMatch(group -> group.isMoving() || !zones.coversNodes(group.nodeIds()))) {
      return topology;
    }
    Multiset<Integer> leaderIds = HashMultiset.create();
    Multiset<String> leaderZones = HashMultiset.create();
    for (ReplicaSet group : groups) {
      leaderIds.add(group.nodeIds().getFirst());
      leaderZones.add(zones.getZone(group.nodeIds().getFirst()));
    }
    IntUnaryOperator zoneLeaderCount = id -> leaderZones.count(zones.getZone(id));
    Topology balanced = topology;
    for (int groupId : topology.listCurrentGroupIds()) {
      List<Integer> memberIds = new ArrayList<>(topology.getGroup(groupId).nodeIds());
      int previousId = memberIds.getFirst();
      leaderIds.remove(previousId);
      leaderZones.remove(zones.getZone(previousId));
      // The first member wins a tie, so each change improves the balance.
      int leaderId =
          memberIds.stream()
              .filter(id -> id == previousId || liveNodeIds.contains(id))
              .min(
                  Comparator.<Integer>comparingInt(zoneLeaderCount::applyAsInt)
                      .thenComparingInt(leaderIds::count))
              .orElseThrow();
      leaderIds.add(leaderId);
      leaderZones.add(zones.getZone(leaderId));
      if (leaderId != previousId) {
        Collections.swap(memberIds, 0, memberIds.indexOf(leaderId));
        balanced = balanced.withGroup(groupId, ReplicaSet.createStable(List.copyOf(memberIds)));
      }
    }
    return balanced;
  }
}
