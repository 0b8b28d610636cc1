package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowSorterTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 0xFF00, 0xF800_0300_000F_FFFFL, Long.MIN_VALUE, Long.MAX_VALUE, -1})
  void agreesWithAStableComparisonSort(long mask) {
    Random random = new Random(mask);
    for (int rowCount : new int[] {3, 40, 5000}) {
      for (long offset : new long[] {0, -77, Long.MAX_VALUE}) {
        List<Long> first =
            Stream.generate(
                    () -> random.nextInt(9) == 0 ? null : (random.nextLong() & mask) + offset)
                .limit(rowCount)
                .toList();
        List<String> second =
            Stream.generate(() -> "v" + random.nextInt(5)).limit(rowCount).toList();
        int[] expected =
            IntStream.concat(
                    IntStream.of(0),
                    IntStream.range(1, rowCount)
                        .boxed()
                        .sorted(
                            Comparator.<Integer, Long>comparing(
                                    first::get, Comparator.nullsLast(Long::compare))
                                .thenComparing(second::get))
                        .mapToInt(Integer::intValue))
                .toArray();
        int[] rows = IntStream.range(0, rowCount).toArray();
        RowSorter.sortRows(
            List.of(FlatVector.of(SqlType.BIGINT, first), FlatVector.of(SqlType.TEXT, second)),
            rows,
            1,
            rowCount);
        assertThat(rows).isEqualTo(expected);
      }
    }
  }
}
