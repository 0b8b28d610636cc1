package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowListBudgetTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void keepsAllShardsTogetherBelowLimitOfNode(int shardCount) {
    long nodeLimitBytes = 64 << 20;
    RowListBudget budget = new RowListBudget(nodeLimitBytes);
    byte[] payload = new byte[10_000];
    long heapBytes = 0;
    while (budget.tryReserve(payload, shardCount)) {
      heapBytes += 2L * payload.length * shardCount;
    }
    assertThat(heapBytes).isBetween(nodeLimitBytes / 16, nodeLimitBytes / 8);
    assertThat(budget.tryReserve(new byte[100], shardCount)).isTrue();
  }
}
