package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestMatches;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.SummaryScan;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.VectorHasher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares scans that use key summaries and inversions with the inserted rows. */
final class SummaryScanTest {
  private static final int KEY = 1;
  private static final int DAY = 2;
  private static final int AMOUNT = 3;
  private static final int DUE_DAY = 4;
  private static final TableDescriptor TABLE =
      TestShard.createTable(
          List.of(0),
          List.of(DAY),
          SqlType.BIGINT,
          SqlType.INTEGER,
          SqlType.DATE,
          SqlType.INTEGER,
          SqlType.DATE);
  private static final int ROWS_PER_DAY = 20_000;

  private final List<List<List<Object>>> rowsByVersion = new ArrayList<>(List.of(List.of()));
  private TestShard shard;

  private record Condition(
      Function<List<Column>, Expression> filter, Predicate<List<Object>> matches) {}

  private static List<Object> createRandomRow(int id) {
    Random random = new Random(VectorHasher.hashLong(id));
    long day = id / ROWS_PER_DAY;
    long key = random.nextBoolean() ? 1 : random.nextInt(1000);
    return createRow(
        (long) id,
        key == 2 ? null : key,
        day,
        key == 3 || id % 50 == 0 ? null : (long) random.nextInt(),
        id % 70 == 0 ? null : day + random.nextInt(-1, 30));
  }

  @BeforeEach
  void writeRows(@TempDir Path directory) {
    shard = new TestShard(directory);
    for (int part = 0; part < 4; part++) {
      write(
          createRows(part * 15_000, (part + 1) * 15_000, SummaryScanTest::createRandomRow),
          Set.of());
    }
    shard.compactFully();
    write(
        createRows(60_000, 60_100, SummaryScanTest::createRandomRow),
        rowsByVersion.getLast().stream()
            .filter(SummaryScanTest::isDeleted)
            .map(List::getFirst)
            .collect(Collectors.toSet()));
  }

  /**
   * Deletes scattered rows, whole runs, all values but the NULLs of runs, and much of some blocks.
   */
  private static boolean isDeleted(List<Object> row) {
    long id = (Long) row.getFirst();
    return id % 97 == 0
        || (id > 41_000 && id < 42_000)
        || (row.get(KEY) instanceof Long key && key % 70 == 0 && row.get(AMOUNT) != null);
  }

  private void write(List<List<Object>> rows, Set<Object> deletedIds) {
    Map<Object, Long> rowIds = shard.readRowIds(TABLE);
    shard.write(TABLE, rows, deletedIds.stream().mapToLong(rowIds::get).toArray());
    rowsByVersion.add(
        Stream.concat(rowsByVersion.getLast().stream(), rows.stream())
            .filter(row -> !deletedIds.contains(row.getFirst()))
            .toList());
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void returnsRunsThatMergeToStatisticsOfRows() {
    List<Condition> conditions =
        List.of(
            new Condition(_ -> Constant.TRUE, _ -> true),
            new Condition(
                columns ->
                    new Comparison(
                        ComparisonOperator.NOT_EQUAL,
                        columns.get(DAY),
                        new Constant(SqlType.DATE, 1L)),
                row -> !row.get(DAY).equals(1L)),
            new Condition(
                columns ->
                    new Not(
                        new InList(
                            columns.get(KEY),
                            LongStream.range(0, 200)
                                .mapToObj(i -> new Constant(SqlType.INTEGER, 4 * i))
                                .toList())),
                row -> row.get(KEY) instanceof Long key && (key % 4 != 0 || key >= 800)),
            new Condition(
                columns ->
                    new InList(
                        columns.get(KEY),
                        Stream.of(1L, 3L, 70L, 999L)
                            .map(key -> new Constant(SqlType.INTEGER, key))
                            .toList()),
                row -> Arrays.<Object>asList(1L, 3L, 70L, 999L).contains(row.get(KEY))),
            new Condition(columns -> new IsNull(columns.get(KEY)), row -> row.get(KEY) == null),
            new Condition(
                columns -> new IsNull(columns.get(DUE_DAY)), row -> row.get(DUE_DAY) == null));
    for (List<Integer> keys : List.of(List.<Integer>of(), List.of(KEY), List.of(DAY, KEY))) {
      List<Statistic> statistics = listStatistics(keys);
      for (Condition condition : conditions) {
        for (int version : List.of(2, 4, 5)) {
          List<List<Object>> runs =
              readRows(
                  SummaryScan.open(
                      shard.startScan(requestMatches(TABLE, condition.filter()), version),
                      statistics));
          Stream<List<Object>> expected =
              rowsByVersion.get(version).stream()
                  .filter(condition.matches())
                  .map(row -> convertToRun(row, keys));
          assertThat(mergeRuns(runs.stream(), keys.size()))
              .isEqualTo(mergeRuns(expected, keys.size()));
        }
      }
      try (SplittableScan scan = (SplittableScan) shard.startScan(TestShard.requestAll(TABLE), 5)) {
        assertThat(scan.estimateRowsPerRun(statistics)).isGreaterThan(16);
      }
    }
  }

  @Test
  void correctsSharedRunsForSnapshotsInAnyOrder() {
    Random random = new Random(1);
    for (int i = 0; i < 24; i++) {
      List<List<Object>> rows = rowsByVersion.getLast();
      write(
          List.of(),
          random
              .ints(1L << random.nextInt(13), 0, rows.size())
              .mapToObj(row -> rows.get(row).getFirst())
              .collect(Collectors.toSet()));
    }
    List<Integer> keys = List.of(DAY, KEY);
    List<Statistic> statistics = listStatistics(keys);
    List<Map<List<Object>, Long>> expected =
        rowsByVersion.stream()
            .map(rows -> mergeRuns(rows.stream().map(row -> convertToRun(row, keys)), keys.size()))
            .toList();
    Arrays.stream(random.ints(300, 4, rowsByVersion.size()).toArray())
        .parallel()
        .forEach(
            version -> {
              List<List<Object>> runs =
                  readRows(
                      SummaryScan.open(
                          shard.startScan(TestShard.requestAll(TABLE), version), statistics));
              assertThat(mergeRuns(runs.stream(), keys.size())).isEqualTo(expected.get(version));
            });
  }

  @Test
  void derivesUnstoredStatisticsOfFrequentlyScannedSegments() {
    // A summary has no statistics of its own key.
    List<Statistic> statistics = new ArrayList<>(List.of(Statistic.ROW_COUNT));
    EnumSet.range(Statistic.Kind.VALUE_COUNT, Statistic.Kind.MAXIMUM)
        .forEach(kind -> statistics.add(new Statistic(kind, KEY)));
    Map<List<Object>, Long> expected =
        mergeRuns(
            rowsByVersion.get(5).stream()
                .map(row -> convertToRun(Collections.nCopies(row.size(), row.get(KEY)), List.of())),
            0);
    List<Double> estimates = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      SplittableScan scan = (SplittableScan) shard.startScan(TestShard.requestAll(TABLE), 5);
      estimates.add(scan.estimateRowsPerRun(statistics));
      assertThat(mergeRuns(readRows(SummaryScan.open(scan, statistics)).stream(), 0))
          .isEqualTo(expected);
    }
    assertThat(estimates.getFirst()).isEqualTo(1);
    assertThat(estimates.getLast()).isGreaterThan(16);
  }

  private static List<Statistic> listStatistics(List<Integer> keys) {
    List<Statistic> statistics =
        new ArrayList<>(keys.stream().map(key -> new Statistic(Statistic.Kind.KEY, key)).toList());
    statistics.add(Statistic.ROW_COUNT);
    EnumSet.range(Statistic.Kind.VALUE_COUNT, Statistic.Kind.MAXIMUM)
        .forEach(kind -> statistics.add(new Statistic(kind, AMOUNT)));
    return statistics;
  }

  private static List<Object> convertToRun(List<Object> row, List<Integer> keys) {
    Object amount = row.get(AMOUNT);
    return Stream.concat(
            keys.stream().map(row::get),
            Stream.of(1L, amount == null ? 0L : 1L, amount, amount, amount))
        .toList();
  }

  private static Map<List<Object>, Long> mergeRuns(Stream<List<Object>> runs, int keyCount) {
    List<BinaryOperator<Long>> mergers =
        List.of(Long::sum, Long::sum, Long::sum, Long::min, Long::max);
    Map<List<Object>, Long> merged = new HashMap<>();
    runs.forEach(
        run -> {
          for (int i = 0; i < mergers.size(); i++) {
            if (run.get(keyCount + i) instanceof Long value) {
              merged.merge(List.of(run.subList(0, keyCount), i), value, mergers.get(i));
            }
          }
        });
    return merged;
  }

  @Test
  void returnsTheDeletedRowsAmongInversions() {
    List<List<Object>> deleted = new ArrayList<>();
    ScanRequest request =
        requestMatches(
            TABLE,
            columns ->
                new Comparison(ComparisonOperator.GREATER, columns.get(DAY), columns.get(DUE_DAY)));
    try (SplittableScan scan =
        (SplittableScan) shard.startScan(request, rowsByVersion.size() - 1)) {
      scan.detachParts(0)
          .forEach(
              part ->
                  deleted.addAll(
                      TestShard.readRows(
                          scan.openPositions(Map.of(part, part.getKey().deletedPositions())))));
    }
    assertThat(deleted).isNotEmpty();
    assertSameRows(
        deleted,
        rowsByVersion.get(rowsByVersion.size() - 2).stream()
            .filter(
                row ->
                    isDeleted(row)
                        && row.get(DUE_DAY) instanceof Long dueDay
                        && (Long) row.get(DAY) > dueDay)
            .toList());
  }

  @Test
  void comparesDatesByInversions() {
    Map<ComparisonOperator, IntPredicate> operators =
        Map.of(
            ComparisonOperator.GREATER,
            sign -> sign > 0,
            ComparisonOperator.GREATER_OR_EQUAL,
            sign -> sign >= 0,
            ComparisonOperator.EQUAL,
            sign -> sign == 0,
            ComparisonOperator.LESS,
            sign -> sign < 0);
    operators.forEach(
        (operator, matches) -> {
          List<List<Object>> expected =
              rowsByVersion.getLast().stream()
                  .filter(
                      row ->
                          row.get(DUE_DAY) instanceof Long dueDay
                              && matches.test(Long.compare((Long) row.get(DAY), dueDay)))
                  .toList();
          assertSameRows(
              shard.scan(
                  requestMatches(
                      TABLE,
                      columns -> new Comparison(operator, columns.get(DAY), columns.get(DUE_DAY)))),
              expected);
          // Both output columns have copies.
          ScanRequest all = ScanRequest.createUnfiltered(TABLE, List.of(KEY, AMOUNT, DAY, DUE_DAY));
          Column day = all.columns().get(2);
          Expression filter =
              new And(
                  List.of(
                      new Comparison(operator, day, all.columns().get(3)),
                      new Comparison(
                          ComparisonOperator.NOT_EQUAL, day, new Constant(SqlType.DATE, 1L))));
          assertSameRows(
              shard.scan(
                  new ScanRequest(
                      TABLE, all.columns(), all.ordinals(), 2, filter, List.of(), all.context())),
              expected.stream()
                  .filter(row -> !row.get(DAY).equals(1L))
                  .map(row -> createRow(row.get(KEY), row.get(AMOUNT)))
                  .toList());
          assertThat(
                  shard.scan(
                      requestMatches(
                          TABLE,
                          columns ->
                              new Comparison(
                                  operator.commute(), columns.get(DUE_DAY), columns.get(DAY)))))
              .hasSameSizeAs(expected);
          assertSameRows(
              shard.scan(
                  requestMatches(
                      TABLE,
                      columns ->
                          new And(
                              List.of(
                                  new Comparison(operator, columns.get(DAY), columns.get(DUE_DAY)),
                                  new Or(
                                      List.of(
                                          new IsNull(columns.get(AMOUNT)),
                                          new Comparison(
                                              ComparisonOperator.GREATER,
                                              columns.get(AMOUNT),
                                              new Constant(SqlType.INTEGER, 0L)))))))),
              expected.stream()
                  .filter(row -> !(row.get(AMOUNT) instanceof Long amount) || amount > 0)
                  .toList());
        });
  }
}
