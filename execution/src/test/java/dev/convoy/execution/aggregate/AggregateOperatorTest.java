package dev.convoy.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.TestContexts;
import dev.convoy.execution.hash.TestRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.vector.BatchSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AggregateOperatorTest {
  private static final Column KEY = new Column(1, "key", SqlType.BIGINT);
  private static final Column VALUE = new Column(2, "value", SqlType.INTEGER);
  private static final Column IS_EVEN = new Column(3, "is_even", SqlType.BOOLEAN);
  private static final List<Column> INPUT = List.of(KEY, VALUE, IS_EVEN);

  @TempDir Path spillDirectory;

  @ParameterizedTest
  @CsvSource({
    "100000000, 3000, false",
    "100000000, 4, false",
    "1, 3000, true",
    "2000000, 1000000, true"
  })
  void aggregatesEachGroupOnce(long memoryLimit, int keyCount, boolean spills) {
    Random random = new Random(keyCount);
    List<List<Object>> rows = createRows(200_000, keyCount, random);
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(createOutput(10), "count", List.of(VALUE)),
            new AggregateCall(createOutput(11), "sum", List.of(VALUE)),
            new AggregateCall(createOutput(12), "count", List.of(VALUE), true, null, List.of()),
            new AggregateCall(createOutput(13), "count", List.of(), false, IS_EVEN, List.of()));
    OperatorContext context = TestContexts.createStandalone(memoryLimit, spillDirectory);
    List<List<Object>> actual =
        TestRows.readRows(
            AggregateOperator.create(
                new Aggregate(TestRows.createInput(INPUT), List.of(KEY), calls, false),
                TestRows.createSource(INPUT, rows, random),
                context));

    List<List<Object>> expected = new ArrayList<>();
    groupValues(rows)
        .forEach(
            (key, values) ->
                expected.add(
                    Arrays.asList(
                        key,
                        (long) values.size(),
                        values.stream().reduce(Long::sum).orElse(null),
                        values.stream().distinct().count(),
                        values.stream().filter(value -> value % 2 == 0).count())));
    assertThat(TestRows.countRows(actual).equals(TestRows.countRows(expected))).isTrue();
    assertThat(context.getTask().getQuery().getSpilledBytes() > 0).isEqualTo(spills);
  }

  @ParameterizedTest
  @CsvSource({"100000000, 50", "1, 50", "100000000, 1000000000"})
  void returnsPartialGroupsWithoutSpilling(long memoryLimit, int keyCount) {
    Random random = new Random(keyCount);
    List<List<Object>> rows = createRows(300_000, keyCount, random);
    Aggregate node = createSum(INPUT, List.of(KEY), true);
    OperatorContext context = TestContexts.createStandalone(memoryLimit, spillDirectory);
    List<List<Object>> actual =
        TestRows.readRows(
            AggregateOperator.create(node, TestRows.createSource(INPUT, rows, random), context));
    assertThat(sumValues(actual).equals(sumValues(rows))).isTrue();
    assertThat(context.getTask().getQuery().getSpilledBytes()).isZero();
  }

  @Test
  void keepsAggregatingFrequentKeysWhileOthersBypassTheTable() {
    Random random = new Random(1);
    List<List<Object>> rows = new ArrayList<>();
    for (long row = 0; row < 700_000; row++) {
      // The frequent key changes after the table is frozen.
      long frequentKey = row < 400_000 ? -1 : -2;
      rows.add(List.of(row % 3 == 0 ? frequentKey : row * 1009, random.nextLong(40), true));
    }
    Aggregate node = createSum(INPUT, List.of(KEY), true);
    List<List<Object>> actual =
        TestRows.readRows(
            AggregateOperator.create(
                node,
                TestRows.createSource(INPUT, rows, random),
                TestContexts.createStandalone(100_000_000, spillDirectory)));
    assertThat(sumValues(actual).equals(sumValues(rows))).isTrue();
    assertThat((Long) actual.getFirst().getFirst())
        .as("a bypassed row precedes the table")
        .isGreaterThan(100_000L * 1009);
    assertThat(actual.stream().filter(row -> row.getFirst().equals(-1L)).count()).isOne();
    assertThat(actual.stream().filter(row -> row.getFirst().equals(-2L)).count())
        .isLessThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000_000, 900_000})
  void addressesDenseKeysDirectlyAndStoresLaterOutliers(long memoryLimit) {
    Random random = new Random(1);
    Column name = new Column(4, "name", SqlType.TEXT);
    List<Column> input = List.of(KEY, VALUE, name);
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < 150_000; row++) {
      boolean isOutlier = row > 100_000 && random.nextInt(3) == 0;
      rows.add(
          Arrays.asList(
              random.nextInt(50) == 0
                  ? null
                  : Long.valueOf(random.nextInt(isOutlier ? 1_000_000 : 3000) - 1000),
              random.nextLong(40),
              random.nextInt(9) == 0 ? null : "name" + random.nextInt(isOutlier ? 9 : 2)));
    }
    Map<List<Object>, Long> sums = new HashMap<>();
    rows.forEach(
        row -> sums.merge(Arrays.asList(row.get(0), row.get(2)), (Long) row.get(1), Long::sum));
    Aggregate node = createSum(input, List.of(KEY, name), false);

    List<List<Object>> actual =
        TestRows.readRows(
            AggregateOperator.create(
                node,
                TestRows.createSource(input, rows, random),
                TestContexts.createStandalone(memoryLimit, spillDirectory)));

    assertThat(
            actual.stream()
                .collect(Collectors.toMap(row -> row.subList(0, 2), row -> (Long) row.get(2)))
                .equals(sums))
        .isTrue();
  }

  @Test
  void spillsTheDistinctValuesOfOneGroup() {
    Random random = new Random(1);
    List<List<Object>> rows = createRows(300_000, 200_000, random);
    AggregateCall call =
        new AggregateCall(createOutput(10), "count", List.of(KEY), true, null, List.of());
    OperatorContext context = TestContexts.createStandalone(100_000, spillDirectory);
    BatchSource operator =
        AggregateOperator.create(
            new Aggregate(TestRows.createInput(INPUT), List.of(), List.of(call), false),
            TestRows.createSource(INPUT, rows, random),
            context);
    assertThat(TestRows.readRows(operator))
        .containsExactly(
            List.of(rows.stream().map(List::getFirst).filter(Objects::nonNull).distinct().count()));
    assertThat(context.getTask().getQuery().getPeakMemoryBytes()).isLessThan(1_000_000);
  }

  @Test
  void spillsTheRowsOfHolisticAggregates() {
    Random random = new Random(1);
    List<List<Object>> rows = createRows(300_000, 500, random);
    AggregateCall call =
        new AggregateCall(
            new Column(10, "mode", SqlType.INTEGER),
            "mode",
            List.of(),
            false,
            null,
            List.of(new SortKey(VALUE, false, false)));
    Aggregate node = new Aggregate(TestRows.createInput(INPUT), List.of(KEY), List.of(call), false);
    OperatorContext context = TestContexts.createStandalone(2_000_000, spillDirectory);
    List<List<Object>> expected =
        TestRows.readRows(
            AggregateOperator.create(
                node,
                TestRows.createSource(INPUT, rows, random),
                TestContexts.createStandalone(Long.MAX_VALUE, spillDirectory)));
    assertThat(
            TestRows.readRows(
                AggregateOperator.create(
                    node, TestRows.createSource(INPUT, rows, random), context)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(context.getTask().getQuery().getPeakMemoryBytes()).isLessThan(3_000_000);
  }

  @Test
  void returnsOneRowForNoInputWithoutKeys() {
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(createOutput(10), "count", List.of()),
            new AggregateCall(createOutput(11), "sum", List.of(VALUE)),
            new AggregateCall(createOutput(12), AggregateRegistry.SUM_COUNTS, List.of(KEY)));
    BatchSource operator =
        AggregateOperator.create(
            new Aggregate(TestRows.createInput(INPUT), List.of(), calls, false),
            BatchSource.of(List.of()),
            TestContexts.createStandalone(1, spillDirectory));
    assertThat(TestRows.readRows(operator)).containsExactly(Arrays.asList(0L, null, 0L));
  }

  private static Column createOutput(int id) {
    return new Column(id, "output", SqlType.BIGINT);
  }

  /** Returns rows of which the first tenth has runs of equal keys. */
  private static List<List<Object>> createRows(int rowCount, int keyCount, Random random) {
    List<List<Object>> rows = new ArrayList<>();
    Long key = null;
    for (int row = 0; row < rowCount; row++) {
      if (row > rowCount / 10 || random.nextInt(row < rowCount / 20 ? 500 : 20) == 0) {
        key = random.nextInt(50) == 0 ? null : Long.valueOf(random.nextInt(keyCount));
      }
      Long value = random.nextInt(10) == 0 ? null : Long.valueOf(random.nextInt(40));
      rows.add(Arrays.asList(key, value, value == null ? null : value % 2 == 0));
    }
    return rows;
  }

  /** Returns the non-NULL values of column 1 by the value of column 0. */
  private static Map<Object, List<Long>> groupValues(List<List<Object>> rows) {
    Map<Object, List<Long>> groups = new HashMap<>();
    for (List<Object> row : rows) {
      List<Long> values = groups.computeIfAbsent(row.get(0), _ -> new ArrayList<>());
      if (row.get(1) != null) {
        values.add((Long) row.get(1));
      }
    }
    return groups;
  }

  private static Map<Object, Optional<Long>> sumValues(List<List<Object>> rows) {
    Map<Object, Optional<Long>> sums = new HashMap<>();
    groupValues(rows).forEach((key, values) -> sums.put(key, values.stream().reduce(Long::sum)));
    return sums;
  }

  private static Aggregate createSum(List<Column> input, List<Column> keys, boolean isPartial) {
    return new Aggregate(
        TestRows.createInput(input),
        keys,
        List.of(new AggregateCall(createOutput(10), "sum", List.of(VALUE))),
        isPartial);
  }
}
