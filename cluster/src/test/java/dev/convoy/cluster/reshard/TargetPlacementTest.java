package dev.convoy.cluster.reshard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.Zones;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TargetPlacementTest {
  private static final long MIB = 1 << 20;
  private static final List<NodeDescriptor> NODES =
      IntStream.rangeClosed(1, 6)
          .mapToObj(
              id ->
                  new NodeDescriptor(
                      id, "localhost", id, List.of(NodeRole.values()), "zone" + id % 3))
          .toList();
  private static final Topology TOPOLOGY =
      InitialPlacement.createTopology(NODES, ShardMap.createInitial(2), 3);

  @Test
  void countsAReplicatedTableOnEachShard() {
    List<ShardSize> sizes =
        List.of(
            new ShardSize(0, Map.of(1L, 100L, 2L, 1000L)),
            new ShardSize(1, Map.of(1L, 100L, 2L, 2000L)));
    assertThat(TargetPlacement.estimateReplicaBytes(sizes, id -> id == 1, 10)).isEqualTo(500);
  }

  @Test
  void refusesANodeWithoutSpace() {
    assertThat(
            TargetPlacement.placeShards(TOPOLOGY, 8, 25 * MIB, createSpareBytes(1, 2, 3, 4, 5, 6)))
        .hasSize(8);
    assertThatThrownBy(
            () ->
                TargetPlacement.placeShards(
                    TOPOLOGY, 8, 26 * MIB, createSpareBytes(1, 2, 3, 4, 5, 6)))
        .hasMessageContaining("needs 104 MiB");
  }

  @Test
  void usesANodeThatIsDownOnlyForTheZoneRule() {
    Zones zones = new Zones(NODES);
    assertThat(TargetPlacement.placeShards(TOPOLOGY, 8, 0, createSpareBytes(2, 3, 4, 5, 6)))
        .allMatch(group -> zones.survivesZoneLoss(group.nodeIds()) && !group.nodeIds().contains(1));
    assertThat(TargetPlacement.placeShards(TOPOLOGY, 8, 0, createSpareBytes(2, 3, 5, 6)))
        .allMatch(group -> zones.survivesZoneLoss(group.nodeIds()));
  }

  private static Map<Integer, Long> createSpareBytes(int... nodeIds) {
    return IntStream.of(nodeIds).boxed().collect(Collectors.toMap(id -> id, _ -> 100 * MIB));
  }
}
