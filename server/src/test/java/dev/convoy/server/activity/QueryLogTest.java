package dev.convoy.server.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryLogTest {
  private static final RoleIdentity OWNER = new RoleIdentity("user", 1);

  private final QueryLog log = new QueryLog(7, new PrometheusRegistry());

  @Test
  void keepsFewerLargeStatementsThanSmallOnes() {
    addStatements("SELECT 1");
    assertThat(log.listRecentTraces(null)).hasSize(1000);
    addStatements("x".repeat(100_000));
    assertThat(log.listRecentTraces(null)).hasSizeBetween(500, 999);
    assertThat(log.listRecentTraces(new RoleIdentity("user", 2))).isEmpty();
    assertThat(log.listRecentTraces(OWNER).getFirst().toRecord(false).getNodeId()).isEqualTo(7);
  }

  private void addStatements(String sql) {
    IntStream.range(0, 1500).forEach(_ -> log.finishTrace(log.startTrace(1, OWNER, sql)));
  }
}
