package dev.convoy.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.TestContexts;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.range.RangeJoins;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Values;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the sorting operators with naive evaluation, in memory and spilling. */
class OrderedOperatorsTest {
  private static final Column KEY = new Column(0, "key", SqlType.INTEGER);
  private static final Column TEXT = new Column(1, "text", SqlType.TEXT);
  private static final Column AMOUNT = new Column(2, "amount", SqlType.BIGINT);
  private static final List<Column> LAYOUT = List.of(KEY, TEXT, AMOUNT);
  private static final List<SortKey> ORDER =
      List.of(
          new SortKey(TEXT, true, true),
          new SortKey(AMOUNT, false, false),
          new SortKey(KEY, false, false));
  private static final Comparator<List<Object>> COMPARATOR =
      compareColumn(1).reversed().thenComparing(compareColumn(2)).thenComparing(compareColumn(0));

  @TempDir Path directory;

  private static Comparator<List<Object>> compareColumn(int index) {
    return (left, right) -> BoxedValues.compare(left.get(index), right.get(index));
  }

  private static List<List<Object>> createRows(int count, long seed) {
    Random random = new Random(seed);
    return Stream.generate(
            () -> {
              List<Object> row =
                  Arrays.asList(
                      (long) random.nextInt(50),
                      "prefix-é".repeat(random.nextInt(10)) + random.nextInt(20),
                      (long) (random.nextInt() >> random.nextInt(32)));
              if (random.nextInt(10) == 0) {
                row.set(random.nextInt(3), null);
              }
              return row;
            })
        .limit(count)
        .toList();
  }

  private static BatchSource createSource(List<List<Object>> rows) {
    BatchBuilder builder = new BatchBuilder(ColumnLayout.getTypes(LAYOUT));
    rows.forEach(builder::appendValues);
    return new BatchSlicer(builder.toBatch());
  }

  private static List<List<Object>> readRows(BatchSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          rows.add(batch.getRow(row));
        }
      }
    }
    return rows;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 7, 64})
  void mergeMatchesComparator(int inputCount) {
    List<List<List<Object>>> inputs = new ArrayList<>();
    for (int i = 0; i < inputCount; i++) {
      inputs.add(
          createRows(i % 3 == 2 ? 0 : 5000 / (i + 1), i).stream().sorted(COMPARATOR).toList());
    }

    assertMerged(inputs, ORDER, COMPARATOR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeOrdersNullsAndExtremeLongs(boolean isDescending) {
    List<Long> amounts = Arrays.asList(null, Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE);
    Comparator<List<Object>> comparator =
        (isDescending ? compareColumn(2).reversed() : compareColumn(2))
            .thenComparing(compareColumn(0))
            .thenComparing(compareColumn(1));
    Random random = new Random(1);
    List<List<List<Object>>> inputs = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      inputs.add(
          createRows(1500 * i + 1, i).stream()
              .map(
                  row ->
                      Arrays.asList(
                          row.get(0), row.get(1), amounts.get(random.nextInt(amounts.size()))))
              .sorted(comparator)
              .toList());
    }
    List<SortKey> order =
        List.of(
            new SortKey(AMOUNT, isDescending, isDescending),
            new SortKey(KEY, false, false),
            new SortKey(TEXT, false, false));
    assertMerged(inputs, order, comparator);
  }

  private static void assertMerged(
      List<List<List<Object>>> inputs, List<SortKey> order, Comparator<List<Object>> comparator) {
    BatchSource merged =
        new MergeOperator(
            inputs.stream().map(OrderedOperatorsTest::createSource).toList(),
            ColumnLayout.getTypes(LAYOUT),
            new RowOrder(LAYOUT, order));

    assertThat(readRows(merged))
        .isEqualTo(inputs.stream().flatMap(List::stream).sorted(comparator).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 10, 1 << 30})
  void sortMatchesComparator(long memoryLimit) {
    List<List<Object>> rows = createRows(80_000, 1);
    assertThat(
            readRows(
                SortOperator.create(
                    createSource(rows),
                    LAYOUT,
                    ORDER,
                    TestContexts.createStandalone(memoryLimit, directory))))
        .isEqualTo(rows.stream().sorted(COMPARATOR).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 10, 1 << 30})
  void topRowsAreKeptPerKey(long memoryLimit) {
    List<List<Object>> rows = createRows(20_000, 2);
    List<SortKey> order = List.of(new SortKey(AMOUNT, true, true), new SortKey(TEXT, false, false));
    List<List<Object>> expected =
        rows.stream()
            .collect(Collectors.groupingBy(row -> Optional.ofNullable(row.getFirst())))
            .values()
            .stream()
            .flatMap(
                group ->
                    group.stream()
                        .sorted(compareColumn(2).reversed().thenComparing(compareColumn(1)))
                        .limit(45))
            .toList();
    assertThat(
            readRows(
                TopRowsOperator.create(
                    createSource(rows),
                    LAYOUT,
                    List.of(KEY),
                    order,
                    45,
                    TestContexts.createStandalone(memoryLimit, directory))))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 10, 1 << 30})
  void topRowOfReversedInputIsKept(long memoryLimit) {
    Random random = new Random(11);
    List<List<Object>> rows =
        LongStream.range(0, 20_000)
            .mapToObj(
                index ->
                    List.<Object>of(
                        (long) Math.pow(1e7, random.nextDouble()), "row " + index, index / 3))
            .toList();
    List<SortKey> order = List.of(new SortKey(AMOUNT, true, true), new SortKey(TEXT, false, false));
    List<List<Object>> reduced =
        readRows(
            TopRowsOperator.create(
                createSource(rows),
                LAYOUT,
                List.of(KEY),
                order,
                1,
                TestContexts.createStandalone(memoryLimit, directory)));
    Collection<List<Object>> expected =
        rows.stream()
            .collect(
                Collectors.toMap(
                    List::getFirst,
                    row -> row,
                    BinaryOperator.minBy(
                        compareColumn(2).reversed().thenComparing(compareColumn(1)))))
            .values();
    assertThat(reduced.stream().sorted(COMPARATOR).toList())
        .isEqualTo(expected.stream().sorted(COMPARATOR).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 10, 1 << 30})
  void rangeGroupJoinMatchesNestedLoop(long memoryLimit) {
    List<List<Object>> leftRows = createRows(500, 3);
    List<List<Object>> rightRows = createRows(RangeGroupJoin.MIN_MERGED_ROW_COUNT + 5000, 4);
    List<Column> right =
        LAYOUT.stream()
            .map(column -> new Column(column.id() + 3, column.name(), column.type()))
            .toList();
    RangeGroupJoin join =
        new RangeGroupJoin(
            new Values(LAYOUT, List.of()),
            new Values(right, List.of()),
            List.of(new JoinKey(KEY, right.get(0), false)),
            right.get(2),
            new RangeBound(KEY, true),
            new RangeBound(AMOUNT, false),
            List.of(
                new AggregateCall(new Column(6, "count", SqlType.BIGINT), "count", List.of()),
                new AggregateCall(
                    new Column(7, "max", SqlType.TEXT), "max", List.of(right.get(1)))));
    List<List<Object>> expected =
        leftRows.stream()
            .map(
                left -> {
                  List<List<Object>> matches =
                      rightRows.stream()
                          .filter(
                              row ->
                                  left.get(0) instanceof Long key
                                      && left.get(2) instanceof Long bound
                                      && key.equals(row.get(0))
                                      && row.get(2) instanceof Long position
                                      && position >= key
                                      && position < bound)
                          .toList();
                  return Arrays.asList(
                      left.get(0),
                      left.get(1),
                      left.get(2),
                      (long) matches.size(),
                      matches.stream()
                          .map(row -> row.get(1))
                          .filter(Objects::nonNull)
                          .max(BoxedValues::compare)
                          .orElse(null));
                })
            .toList();
    assertThat(
            readRows(
                RangeJoins.createGroupJoin(
                    join,
                    createSource(leftRows),
                    createSource(rightRows),
                    TestContexts.createStandalone(memoryLimit, directory))))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static final List<Column> RIGHT =
      LAYOUT.stream()
          .map(column -> new Column(column.id() + 10, column.name(), column.type()))
          .toList();

  private static List<List<Object>> selectBelow(List<List<Object>> rows, Object bound) {
    return rows.stream()
        .filter(
            row ->
                bound instanceof Long limit && row.get(2) instanceof Long amount && amount < limit)
        .toList();
  }

  private List<List<Object>> runGroupJoin(
      List<List<Object>> leftRows,
      List<List<Object>> rightRows,
      RangeCondition secondRange,
      AggregateCall... calls) {
    RangeGroupJoin join =
        new RangeGroupJoin(
            new Values(LAYOUT, List.of()),
            new Values(RIGHT, List.of()),
            List.of(),
            RIGHT.get(2),
            null,
            new RangeBound(AMOUNT, false),
            secondRange,
            List.of(calls));
    return readRows(
        RangeJoins.createGroupJoin(
            join,
            createSource(leftRows),
            createSource(rightRows),
            TestContexts.createStandalone(1 << 30, directory)));
  }

  @Test
  void secondRangeMatchesNestedLoop() {
    List<List<Object>> rightRows = createRows(1000, 6);
    List<List<Object>> actual =
        runGroupJoin(
            createRows(3000, 5),
            rightRows,
            new RangeCondition(
                RIGHT.get(0), new RangeBound(KEY, false), new RangeBound(AMOUNT, true)),
            new AggregateCall(new Column(20, "sum", SqlType.BIGINT), "sum", List.of(RIGHT.get(0))),
            new AggregateCall(new Column(21, "min", SqlType.TEXT), "min", List.of(RIGHT.get(1))));
    assertThat(actual)
        .hasSize(3000)
        .allSatisfy(
            left -> {
              List<List<Object>> matches =
                  selectBelow(rightRows, left.get(2)).stream()
                      .filter(
                          row ->
                              left.get(0) instanceof Long low
                                  && row.get(0) instanceof Long key
                                  && key > low
                                  && key <= (Long) left.get(2))
                      .toList();
              assertThat(left.get(3))
                  .isEqualTo(
                      matches.stream()
                          .map(row -> (Long) row.get(0))
                          .reduce(Long::sum)
                          .orElse(null));
              assertThat(left.get(4))
                  .isEqualTo(
                      matches.stream()
                          .map(row -> row.get(1))
                          .filter(Objects::nonNull)
                          .min(BoxedValues::compare)
                          .orElse(null));
            });
  }

  @Test
  void distinctCountMatchesNestedLoop() {
    List<List<Object>> rightRows = createRows(400, 8);
    List<List<Object>> actual =
        runGroupJoin(
            createRows(3000, 7),
            rightRows,
            null,
            new AggregateCall(
                new Column(20, "count", SqlType.BIGINT),
                "count",
                List.of(RIGHT.get(1)),
                true,
                null,
                List.of()));
    assertThat(actual)
        .hasSize(3000)
        .allSatisfy(
            left ->
                assertThat(left.get(3))
                    .isEqualTo(
                        selectBelow(rightRows, left.get(2)).stream()
                            .map(row -> row.get(1))
                            .filter(Objects::nonNull)
                            .distinct()
                            .count()));
  }

  @Test
  void asOfJoinOrdersByAnotherColumn() {
    List<List<Object>> leftRows = createRows(300, 9);
    List<List<Object>> rightRows = createRows(200, 10);
    List<SortKey> order =
        List.of(
            new SortKey(RIGHT.get(1), true, true),
            new SortKey(RIGHT.get(2), false, false),
            new SortKey(RIGHT.get(0), false, false));
    AsOfJoin join =
        new AsOfJoin(
            new Values(LAYOUT, List.of()),
            new Values(RIGHT, List.of()),
            List.of(),
            order,
            RIGHT.get(2),
            null,
            new RangeBound(AMOUNT, false),
            3);
    List<List<Object>> expected =
        leftRows.stream()
            .flatMap(
                left -> {
                  List<List<Object>> matches =
                      selectBelow(rightRows, left.get(2)).stream()
                          .sorted(COMPARATOR)
                          .limit(3)
                          .toList();
                  return (matches.isEmpty() ? List.of(Arrays.asList(new Object[3])) : matches)
                      .stream().map(right -> Stream.concat(left.stream(), right.stream()).toList());
                })
            .toList();
    assertThat(
            readRows(
                RangeJoins.createAsOfJoin(
                    join,
                    createSource(leftRows),
                    createSource(rightRows),
                    TestContexts.createStandalone(1 << 30, directory))))
        .isEqualTo(expected);
  }

  @Test
  void boundsTheOpenFilesOfASortWithShortRuns() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long maxFileCount = system.getOpenFileDescriptorCount() + 100;
    List<List<Object>> rows = createRows(500, 1);
    BatchSource input =
        new MapOperator(
            Concatenation.of(rows.stream().map(row -> createSource(List.of(row))).toList()),
            batch -> {
              assertThat(system.getOpenFileDescriptorCount()).isLessThan(maxFileCount);
              return batch;
            });
    assertThat(
            readRows(
                SortOperator.create(
                    input, LAYOUT, ORDER, TestContexts.createStandalone(1, directory))))
        .isEqualTo(rows.stream().sorted(COMPARATOR).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 45})
  void topRowsAcceptLargeBatchAfterSmallOne(int count) {
    List<List<Object>> rows = createRows(5000, 3);
    BatchSource input =
        Concatenation.of(
            List.of(createSource(rows.subList(0, 3)), createSource(rows.subList(3, rows.size()))));
    assertThat(
            readRows(
                TopRowsOperator.create(
                    input,
                    LAYOUT,
                    List.of(),
                    ORDER,
                    count,
                    TestContexts.createStandalone(1 << 30, directory))))
        .containsExactlyInAnyOrderElementsOf(
            rows.stream().sorted(COMPARATOR).limit(count).toList());
  }
}
