package dev.convoy.distributed.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardBalancerTest {
  @Test
  void movesAChainOfShardsToReachAnIdleNode() {
    Map<Integer, List<Integer>> shardsByNode = createAssignment();

    ShardBalancer.balanceShards(
        shardsByNode, List.of(List.of(1), List.of(1, 2), List.of(2, 3))::get, 1);

    assertThat(shardsByNode).isEqualTo(Map.of(1, List.of(0), 2, List.of(1), 3, List.of(2)));
  }

  @Test
  void keepsTheAssignmentIfNoNodeHasRoom() {
    Map<Integer, List<Integer>> shardsByNode = createAssignment();

    ShardBalancer.balanceShards(shardsByNode, _ -> List.of(1, 2), 1);

    assertThat(shardsByNode).isEqualTo(createAssignment());
  }

  private static Map<Integer, List<Integer>> createAssignment() {
    return new TreeMap<>(Map.of(1, new ArrayList<>(List.of(0, 1)), 2, new ArrayList<>(List.of(2))));
  }
}
