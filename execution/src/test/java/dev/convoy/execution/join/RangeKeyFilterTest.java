package dev.convoy.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class RangeKeyFilterTest {
  private static final FlatVector BOUNDS =
      FlatVector.of(SqlType.BIGINT, Arrays.asList(20L, null, 10L));

  @Test
  void usesLoosestBound() {
    assertThat(RangeKeyFilter.create(ComparisonOperator.GREATER, BOUNDS, 3))
        .isEqualTo(new RangeKeyFilter(10, Long.MAX_VALUE));
    assertThat(RangeKeyFilter.create(ComparisonOperator.LESS_OR_EQUAL, BOUNDS, 3))
        .isEqualTo(new RangeKeyFilter(Long.MIN_VALUE, 20));
  }

  @Test
  void selectsNonNullRowsAndBlocksInRange() {
    RangeKeyFilter filter = new RangeKeyFilter(0, 10);
    int[] rows = new int[4];
    assertThat(
            filter.selectRows(
                FlatVector.of(SqlType.BIGINT, Arrays.asList(11L, 10L, null, 0L)), rows))
        .isEqualTo(2);
    assertThat(rows).startsWith(1, 3);
    assertThat(filter.mayOverlap(10, 30)).isTrue();
    assertThat(filter.mayOverlap(11, 30)).isFalse();
  }
}
