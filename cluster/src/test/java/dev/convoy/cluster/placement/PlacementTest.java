package dev.convoy.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlacementTest {
  private static List<NodeDescriptor> describeNodes(int firstId, int lastId, NodeRole... roles) {
    return IntStream.rangeClosed(firstId, lastId)
        .mapToObj(id -> new NodeDescriptor(id, "host" + id, 1, List.of(roles)))
        .toList();
  }

  private static Collection<Long> countByNode(Topology topology, int replicaLimit) {
    return topology.shards().stream()
        .flatMap(shard -> shard.nodeIds().stream().limit(replicaLimit))
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
        .values();
  }

  /** Returns nodes that are up, with ids from 1. */
  private static Map<Integer, NodeCondition> describeCapacities(int... capacities) {
    return IntStream.range(0, capacities.length)
        .boxed()
        .collect(Collectors.toMap(i -> i + 1, i -> new NodeCondition(true, capacities[i])));
  }

  /** Completes the planned moves until none is left. */
  static Topology converge(Topology start, Set<Integer> lostIds) {
    Set<Integer> liveIds =
        start.nodes().stream()
            .map(NodeDescriptor::nodeId)
            .filter(id -> !lostIds.contains(id))
            .collect(Collectors.toSet());
    Topology topology =
        RepairPlanner.planRepairs(
            start,
            Maps.asMap(liveIds, _ -> new NodeCondition(true, 200)),
            lostIds,
            new ZoneOutages(Duration.ZERO).detectLostZones(start, liveIds, 0),
            _ -> true);
    if (topology.equals(start)) {
      return topology;
    }
    for (int groupId : topology.listGroupIds()) {
      topology =
          topology.withGroup(
              groupId, ReplicaSet.createStable(topology.getGroup(groupId).targetNodeIds()));
    }
    return converge(topology, lostIds);
  }

  @ParameterizedTest
  @CsvSource({"3, 8", "9, 64", "12, 64", "64, 64", "192, 64"})
  void balancesReplicasAndLeaders(int nodeCount, int shardCount) {
    List<NodeDescriptor> nodes =
        Stream.concat(
                describeNodes(1, 5, NodeRole.METADATA).stream(),
                describeNodes(6, 5 + nodeCount, NodeRole.DATA).stream())
            .toList();
    Topology topology =
        InitialPlacement.createTopology(nodes, ShardMap.createInitial(shardCount), 3);
    assertThat(topology.shards())
        .allSatisfy(
            shard ->
                assertThat(shard.nodeIds())
                    .hasSize(3)
                    .doesNotHaveDuplicates()
                    .allMatch(id -> id > 5));
    assertThat(countByNode(topology, 3))
        .hasSize(nodeCount)
        .allMatch(count -> count <= Math.ceilDiv(3 * shardCount, nodeCount));
    assertThat(countByNode(topology, 1))
        .allMatch(count -> count <= Math.ceilDiv(shardCount, nodeCount) + 1);
    assertThat(topology.metadataGroup().nodeIds()).hasSize(5);
    assertThat(converge(topology, Set.of())).isEqualTo(topology);
  }

  @Test
  void spreadsShardsOverAddedNodeAndOffLostNode() {
    Topology topology =
        InitialPlacement.createTopology(
            describeNodes(1, 5, NodeRole.values()), ShardMap.createInitial(20), 3);
    topology =
        converge(topology.withNode(describeNodes(6, 6, NodeRole.values()).getFirst()), Set.of());
    assertThat(countByNode(topology, 3)).hasSize(6).containsOnly(10L);
    topology = converge(topology, Set.of(1));
    assertThat(topology.listHostedGroupIds(1)).isEmpty();
    assertThat(countByNode(topology, 3)).containsOnly(12L);
    assertThat(topology.metadataGroup().nodeIds()).containsExactly(6, 2, 3, 4, 5);
  }

  @Test
  void shrinksALargeMetadataGroupForARemovalAndGrowsItBack() {
    Topology topology =
        InitialPlacement.createTopology(
            describeNodes(1, 5, NodeRole.values()), ShardMap.createInitial(4), 3);
    RemovalCheck.requireReplacements(topology, 1);
    topology = converge(topology.withLeavingNode(1, false), Set.of());
    assertThat(topology.retiredNodeIds()).containsExactly(1);
    assertThat(topology.metadataGroup().nodeIds()).containsExactly(2, 3, 4, 5);
    topology =
        converge(topology.withNode(describeNodes(6, 6, NodeRole.values()).getFirst()), Set.of());
    assertThat(topology.metadataGroup().nodeIds()).containsExactly(2, 3, 4, 5, 6);
  }

  @Test
  void cancelsMoveToLostNode() {
    Topology topology =
        InitialPlacement.createTopology(
                describeNodes(1, 4, NodeRole.values()), ShardMap.createInitial(1), 3)
            .withGroup(0, new ReplicaSet(List.of(1, 2, 3), List.of(1, 2, 4)));
    assertThat(
            RepairPlanner.planRepairs(
                    topology, describeCapacities(9, 9, 9), Set.of(4), Set.of(), _ -> true)
                .getGroup(0))
        .isEqualTo(ReplicaSet.createStable(List.of(1, 2, 3)));
  }

  @Test
  void movesReplicaOnlyToNodeWithRoom() {
    Topology topology =
        InitialPlacement.createTopology(
            describeNodes(1, 6, NodeRole.values()), ShardMap.createInitial(2), 3);
    assertThat(
            RepairPlanner.planRepairs(
                topology, describeCapacities(1, 1, 1), Set.of(6), Set.of(), _ -> true))
        .isEqualTo(topology);
    assertThat(
            RepairPlanner.planRepairs(
                    topology, describeCapacities(1, 2, 1), Set.of(6), Set.of(), _ -> true)
                .getGroup(1)
                .targetNodeIds())
        .containsExactly(4, 5, 2);
  }

  @Test
  void cancelsMoveThatDoesNotFitOrWhoseSourceIsBack() {
    Topology stable =
        InitialPlacement.createTopology(
            describeNodes(1, 6, NodeRole.values()), ShardMap.createInitial(2), 3);
    Topology moving = stable.withGroup(1, new ReplicaSet(List.of(4, 5, 6), List.of(4, 5, 1)));
    Topology swapping = moving.withGroup(0, new ReplicaSet(List.of(1, 2, 3), List.of(6, 2, 3)));
    assertThat(
            RepairPlanner.planRepairs(
                    moving, describeCapacities(2, 2, 2, 2, 2), Set.of(), Set.of(), _ -> true)
                .shards())
        .isEqualTo(moving.shards());
    assertThat(
            RepairPlanner.planRepairs(
                    moving, describeCapacities(1, 1, 1, 1, 1), Set.of(6), Set.of(), _ -> true)
                .shards())
        .isEqualTo(stable.shards());
    assertThat(
            RepairPlanner.planRepairs(
                    moving, describeCapacities(2, 2, 2, 2, 2, 2), Set.of(), Set.of(), _ -> true)
                .shards())
        .isEqualTo(stable.shards());
    assertThat(
            RepairPlanner.planRepairs(
                    swapping, describeCapacities(1, 1, 1, 1, 1, 1), Set.of(), Set.of(), _ -> true)
                .shards())
        .isEqualTo(stable.shards());
  }
}
