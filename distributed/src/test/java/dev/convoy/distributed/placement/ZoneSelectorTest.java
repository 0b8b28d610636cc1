package dev.convoy.distributed.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.distributed.schedule.QueryTopology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ZoneSelectorTest {
  private static final QueryTopology TOPOLOGY =
      new QueryTopology(
          new TreeMap<>(Map.of(0, List.of(1, 3, 5), 1, List.of(4, 6, 2), 2, List.of(5, 2, 3))),
          3,
          6);

  private static Set<Integer> selectNodes(
      IntUnaryOperator capacities, IntUnaryOperator activeShardCounts) {
    ZoneSelector selector = new ZoneSelector(4);
    selector.recordZones(List.of(Set.of(1, 2), Set.of(3, 4), Set.of(5, 6)));
    return selector
        .findAssignment(TOPOLOGY, capacities, activeShardCounts)
        .map(Map::keySet)
        .orElse(Set.of());
  }

  @Test
  void prefersTheLeastLoadedZoneAndThenTheLocalOne() {
    assertThat(selectNodes(_ -> 2, _ -> 0)).containsExactly(3, 4);
    assertThat(selectNodes(_ -> 2, nodeId -> nodeId < 5 ? 1 : 0)).containsExactly(5, 6);
  }

  @Test
  void skipsZonesWithoutCapacity() {
    assertThat(selectNodes(nodeId -> nodeId == 3 ? 0 : 2, _ -> 0)).containsExactly(1, 2);
    assertThat(selectNodes(_ -> 1, _ -> 0)).isEmpty();
  }
}
