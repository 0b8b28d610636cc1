package dev.convoy.distributed.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaWeightsTest {
  private static final List<Integer> REPLICAS = List.of(1, 2, 3);

  private static double getShare(ReplicaWeights weights, int position) {
    return IntStream.range(0, 1000)
            .filter(i -> weights.selectPosition(REPLICAS, i / 1000.0) == position)
            .count()
        / 1000.0;
  }

  @Test
  void slowNodeLeavesSaturationAndRegainsItsShare() {
    ReplicaWeights weights = new ReplicaWeights();
    // With equal shares the fast nodes are 45% busy, and the slow one would be 135% busy.
    for (int report = 0; report < 60; report++) {
      weights.recordLoads(
          Map.of(
              1,
              (int) (405 * getShare(weights, 0)),
              2,
              (int) (135 * getShare(weights, 1)),
              3,
              (int) (135 * getShare(weights, 2))));
    }
    assertThat(405 * getShare(weights, 0)).isBetween(40.0, 75.0);
    for (int report = 0; report < 60; report++) {
      weights.recordLoads(Map.of(1, 45, 2, 45, 3, 45));
    }
    assertThat(getShare(weights, 0)).isBetween(0.32, 0.35);
  }
}
