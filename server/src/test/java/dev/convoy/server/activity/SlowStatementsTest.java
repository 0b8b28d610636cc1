package dev.convoy.server.activity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowStatementsTest {
  private final SlowStatements<Long> statements = new SlowStatements<>();

  @Test
  void keepsASlowStatementForAnHourUnderLoad() {
    statements.addStatement(-1L, 1000, 0);
    for (long second = 1; second <= 7200; second++) {
      long nowNanos = TimeUnit.SECONDS.toNanos(second);
      statements.addStatement(second, second % 100, nowNanos);
      List<Long> kept = statements.listStatements(nowNanos);
      assertThat(kept.contains(-1L)).isEqualTo(second <= 3600);
      assertThat(kept.size()).isLessThanOrEqualTo(13 * SlowStatements.MAX_COUNT_PER_INTERVAL);
    }
  }
}
