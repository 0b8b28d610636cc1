package dev.convoy.optimizer.cost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Estimates the runtime filter from the keys of one day on a scan of ten days. */
class PassFractionTest {
  private static final Column KEY = new Column(0, "key", SqlType.INTEGER);
  private static final double TABLE_ROW_COUNT = 1e8;

  @Test
  void skipsOtherDaysOnlyIfKeysDoNotRecur() {
    assertThat(estimatePassFraction(TABLE_ROW_COUNT)).isLessThan(0.2);
    assertThat(estimatePassFraction(1000)).isEqualTo(1);
  }

  private static double estimatePassFraction(double distinctCount) {
    ColumnEstimate key =
        ColumnEstimate.createFromStatistics(
                KEY.type(),
                new ColumnStatistics(distinctCount, 0, 4, List.of(), List.of(), true),
                TABLE_ROW_COUNT)
            .withDistinctCount(1000);
    return JoinEstimator.estimatePassFraction(
        new RelationEstimate(1000, Map.of(KEY, key.withBlockFraction(0.1))), KEY,
        new RelationEstimate(1000, Map.of(KEY, key.withBlockFraction(0.01))), KEY);
  }
}
