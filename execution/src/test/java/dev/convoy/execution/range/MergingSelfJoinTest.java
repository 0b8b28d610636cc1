package dev.convoy.execution.range;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.TestContexts;
import dev.convoy.execution.buffer.RowBuffer;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the join of ordered runs with nested loops. */
class MergingSelfJoinTest {
  private static final Column KEY = new Column(0, "key", SqlType.BIGINT);
  private static final Column POSITION = new Column(1, "position", SqlType.BIGINT);
  private static final Column LOWER = new Column(2, "lower", SqlType.BIGINT);
  private static final Column AMOUNT = new Column(3, "amount", SqlType.INTEGER);
  private static final Column ROLE = new Column(4, "role", SqlType.BIGINT);
  private static final List<Column> LAYOUT = List.of(KEY, POSITION, LOWER, AMOUNT, ROLE);

  private record Row(Long key, long position, Long lower, Long amount, long role) {}

  @Test
  void matchesNestedLoopsOnInterleavedRuns(@TempDir Path directory) {
    OperatorContext context = TestContexts.createStandalone(1 << 30, directory);
    for (int seed = 0; seed < 36; seed++) {
      RangeSelfJoin node =
          new RangeSelfJoin(
              new Values(LAYOUT, List.of()),
              ROLE,
              List.of(new JoinKey(KEY, KEY, false)),
              List.of(new SortKey(POSITION, false, false)),
              seed % 3 == 0 ? null : new RangeSelfJoin.Bound(LOWER, seed % 3 == 1),
              seed / 3 % 3 == 0 ? null : new RangeSelfJoin.Bound(POSITION, seed / 3 % 3 == 1),
              List.of(
                  new AggregateCall(new Column(5, "sum", SqlType.BIGINT), "sum", List.of(AMOUNT)),
                  new AggregateCall(
                      new Column(6, "count", SqlType.BIGINT), "count", List.of(AMOUNT))),
              List.of(KEY, POSITION));
      List<Row> rows = createRuns(new SplittableRandom(seed), seed >= 27);
      BatchBuilder input = new BatchBuilder(ColumnLayout.getTypes(LAYOUT));
      rows.forEach(
          row ->
              input.appendValues(
                  Arrays.asList(row.key, row.position, row.lower, row.amount, row.role)));
      RowBuffer buffer = new RowBuffer(ColumnLayout.getTypes(LAYOUT));
      readAll(new BatchSlicer(input.toBatch()), buffer::addBatch);

      List<List<Object>> actual = new ArrayList<>();
      readAll(
          MergingSelfJoin.tryCreate(node, buffer, context),
          batch ->
              IntStream.range(0, batch.getRowCount())
                  .forEach(row -> actual.add(batch.getRow(row))));

      assertThat(actual)
          .as("seed " + seed)
          .isEqualTo(
              rows.stream()
                  .filter(row -> row.role != RangeSelfJoin.RIGHT)
                  .map(row -> joinRow(node, row, rows))
                  .toList());
    }
  }

  /**
   * Returns a long run of each key, and shorter and sparser ones. Irregular runs have extreme
   * positions, and bounds that are NULL or unordered.
   */
  private static List<Row> createRuns(SplittableRandom random, boolean isIrregular) {
    List<Row> rows = new ArrayList<>();
    for (int length : new int[] {800, 1 + random.nextInt(200), 1 + random.nextInt(20), 2, 1, 1}) {
      for (long key = 0; key < 4; key++) {
        long position = random.nextInt(-900, 0);
        long role = key == 3 ? RangeSelfJoin.LEFT : Math.min(3, random.nextInt(1, 6));
        long distance = random.nextInt(-5, 300);
        for (int index = 0; index < length; index++) {
          position += random.nextInt(1 + 3200 / length);
          Long lower = position - distance;
          if (isIrregular && length < 800 && index % 50 == 7) {
            lower = random.nextBoolean() ? null : lower - 500;
          }
          boolean isExtreme = isIrregular && length == 1 && key == 1 && random.nextBoolean();
          rows.add(
              new Row(
                  key == 0 ? null : key,
                  isExtreme ? Long.MAX_VALUE + random.nextInt(2) : position,
                  lower,
                  index % 9 == 0 ? null : (long) random.nextInt(-3, 4),
                  role));
        }
      }
    }
    return rows;
  }

  private static List<Object> joinRow(RangeSelfJoin node, Row left, List<Row> rows) {
    long sum = 0;
    long count = 0;
    for (Row right : rows) {
      if (right.role != RangeSelfJoin.LEFT
          && right.amount != null
          && left.key != null
          && left.key.equals(right.key)
          && isOrdered(node.lower(), left.lower, right.position)
          && isOrdered(node.upper(), right.position, left.position)) {
        sum += right.amount;
        count++;
      }
    }
    return Arrays.asList(left.key, left.position, count == 0 ? null : sum, count);
  }

  private static boolean isOrdered(RangeSelfJoin.Bound bound, Long first, long second) {
    return bound == null
        || (first != null && (bound.isInclusive() ? first <= second : first < second));
  }

  private static void readAll(BatchSource source, Consumer<Batch> consumer) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      consumer.accept(batch);
    }
  }
}
