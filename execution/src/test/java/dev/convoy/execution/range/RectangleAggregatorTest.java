package dev.convoy.execution.range;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.TestContexts;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RectangleAggregatorTest {
  private static final int ROW_COUNT = 5000;
  private static final Column VALUE = new Column(1, "value", SqlType.INTEGER);

  @TempDir Path spillDirectory;

  @ParameterizedTest
  @CsvSource({"3000, 40, true", "20, 5000, true", "1000, 5000, false"})
  void aggregatesRowsOfEachRectangle(int count, int maxLength, boolean testsEachRow) {
    Random random = new Random(count);
    int[] ranks = random.ints(ROW_COUNT, 0, 100).toArray();
    List<Long> values =
        random.longs(ROW_COUNT, -50, 50).mapToObj(value -> value % 7 == 0 ? null : value).toList();
    int[] starts = random.ints(count, 0, ROW_COUNT).toArray();
    int[] ends =
        Arrays.stream(starts)
            .map(start -> Math.min(ROW_COUNT, start + random.nextInt(maxLength)))
            .toArray();
    int[] lows = random.ints(count, 0, 100).toArray();
    int[] highs = Arrays.stream(lows).map(low -> random.nextInt(low, 101)).toArray();
    RectangleAggregator.Rectangles rectangles =
        new RectangleAggregator.Rectangles(starts, ends, lows, highs);
    assertThat(ShortRangeAggregator.isApplicable(rectangles, ROW_COUNT)).isEqualTo(testsEachRow);

    FlatVector[] results = {FlatVector.create(SqlType.BIGINT), FlatVector.create(SqlType.INTEGER)};
    RectangleAggregator.appendResults(
        List.of(
            new AggregateCall(new Column(2, "count", SqlType.BIGINT), "count", List.of(VALUE)),
            new AggregateCall(new Column(3, "max", SqlType.INTEGER), "max", List.of(VALUE))),
        List.of(VALUE),
        new Batch(ROW_COUNT, FlatVector.of(SqlType.INTEGER, values)),
        ranks,
        rectangles,
        results,
        TestContexts.createStandalone(100_000_000, spillDirectory));

    for (int i = 0; i < count; i++) {
      LongSummaryStatistics expected = new LongSummaryStatistics();
      for (int row = starts[i]; row < ends[i]; row++) {
        if (ranks[row] >= lows[i] && ranks[row] < highs[i] && values.get(row) != null) {
          expected.accept(values.get(row));
        }
      }
      assertThat(results[0].getValue(i)).isEqualTo(expected.getCount());
      assertThat(results[1].getValue(i))
          .isEqualTo(expected.getCount() == 0 ? null : expected.getMax());
    }
  }
}
