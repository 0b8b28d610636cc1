package dev.convoy.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BuildKeyFilterTest {
  @Test
  void acceptsEveryKeyAndFewOthers() {
    for (long range : new long[] {10, 100_000, 1L << 40, Long.MAX_VALUE}) {
      Random random = new Random(range);
      List<Long> keys = random.longs(1000, -range, range).boxed().toList();
      KeyFilter filter = BuildKeyFilter.create(FlatVector.of(SqlType.BIGINT, keys));
      int[] rows = new int[2000];
      assertThat(filter.selectRows(FlatVector.of(SqlType.BIGINT, keys), rows))
          .isEqualTo(keys.size());
      assertThat(keys)
          .allMatch(key -> filter.mayOverlap(key, key) && filter.mayOverlap(Long.MIN_VALUE, key));
      assertThat(filter.mayOverlap(Collections.max(keys) + 1, Long.MAX_VALUE)).isFalse();
      List<Long> others =
          random.longs(2000, -range, range).boxed().filter(key -> !keys.contains(key)).toList();
      assertThat(filter.selectRows(FlatVector.of(SqlType.BIGINT, others), rows))
          .isLessThanOrEqualTo(range <= 100_000 ? 0 : 40);
    }
  }

  @Test
  void rejectsNull() {
    for (List<Object> keys :
        List.<List<Object>>of(Arrays.asList(null, 0L), Arrays.asList(null, ""))) {
      FlatVector vector =
          FlatVector.of(keys.get(1) instanceof Long ? SqlType.BIGINT : SqlType.TEXT, keys);
      int[] rows = new int[2];
      assertThat(BuildKeyFilter.create(vector).selectRows(vector, rows)).isEqualTo(1);
      assertThat(rows[0]).isEqualTo(1);
    }
  }
}
