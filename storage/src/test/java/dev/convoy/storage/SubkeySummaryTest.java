package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestMatches;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.SummaryScan;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.SqlType;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the summaries of an index by key and subkey with a scan of its rows. */
final class SubkeySummaryTest {
  private static final int KEY = 0;
  private static final int DAY = 1;
  private static final int LABEL = 2;
  private static final int CATEGORY = 3;
  private static final int AMOUNT = 4;
  private static final TableDescriptor INDEX =
      TestShard.createTable(
              List.of(),
              List.of(DAY),
              SqlType.INTEGER,
              SqlType.DATE,
              SqlType.TEXT,
              SqlType.INTEGER,
              SqlType.createNumeric(12, 2))
          .withSchema(IndexDescriptor.STORAGE_SCHEMA);
  private static final int ROWS_PER_DAY = 12_000;
  private static final int ROWS_PER_WRITE = 9_000;

  private TestShard shard;

  private static List<Object> createRandomRow(int id) {
    SplittableRandom random = new SplittableRandom(id);
    long day = id / ROWS_PER_DAY;
    long key = random.nextBoolean() ? 1 : random.nextInt(60);
    return createRow(
        key == 2 && day == 0 ? null : key,
        day,
        // Each day has another dictionary.
        id % 41 == 0 ? null : "label " + (day + random.nextInt(3)),
        id % 43 == 0 ? null : 7 * key - random.nextInt(20),
        key == 3 || id % 50 == 0 ? null : BigDecimal.valueOf(random.nextInt(-500, 500), 2));
  }

  @BeforeEach
  void writeRows(@TempDir Path directory) {
    shard = new TestShard(directory);
    for (int start = 0; start < 3 * ROWS_PER_DAY; start += ROWS_PER_WRITE) {
      shard.write(
          INDEX, createRows(start, start + ROWS_PER_WRITE, SubkeySummaryTest::createRandomRow));
      if (shard.version == 3) {
        shard.compactFully();
      }
    }
    long[] deletedRowIds =
        shard
            .scan(
                ScanRequest.createUnfiltered(
                    INDEX,
                    List.of(KEY, DAY, LABEL, CATEGORY, AMOUNT, TableDescriptor.ROW_ID_ORDINAL)))
            .stream()
            .filter(SubkeySummaryTest::isDeleted)
            .mapToLong(row -> (Long) row.getLast())
            .toArray();
    shard.write(INDEX, createRows(0, 100, SubkeySummaryTest::createRandomRow), deletedRowIds);
  }

  /** Deletes scattered rows, whole runs, extremes, and much of one block. */
  private static boolean isDeleted(List<Object> row) {
    long key = row.get(KEY) instanceof Long value ? value : -1;
    return (Long) row.getLast() % 197 == 0
        || (key % 5 == 0 && (row.get(LABEL) == null || row.get(CATEGORY) == null))
        || (row.get(AMOUNT) instanceof BigDecimal amount && amount.abs().doubleValue() > 4.96)
        || (key == 31 && row.get(DAY).equals(1L));
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void summarizesMeasuresByTextSubkey() {
    for (List<Integer> keys : List.of(List.of(KEY, LABEL), List.of(DAY, LABEL), List.of(KEY))) {
      List<Statistic> statistics = createCounts(keys);
      EnumSet.range(Statistic.Kind.VALUE_COUNT, Statistic.Kind.MAXIMUM)
          .forEach(kind -> statistics.add(new Statistic(kind, AMOUNT)));
      checkRuns(statistics, _ -> Constant.TRUE);
      checkRuns(statistics, columns -> new IsNull(columns.get(LABEL)));
      checkRuns(
          statistics,
          columns ->
              new Comparison(
                  ComparisonOperator.EQUAL,
                  columns.get(LABEL),
                  new Constant(SqlType.TEXT, "label 1")));
    }
  }

  @Test
  void countsRowsByIntegerSubkey() {
    for (List<Integer> keys : List.of(List.of(KEY, CATEGORY), List.of(CATEGORY), List.of(KEY))) {
      List<Statistic> statistics = createCounts(keys);
      checkRuns(statistics, _ -> Constant.TRUE);
      checkRuns(statistics, columns -> new IsNull(columns.get(CATEGORY)));
      checkRuns(
          statistics,
          columns ->
              new Comparison(
                  ComparisonOperator.GREATER,
                  columns.get(CATEGORY),
                  new Constant(SqlType.INTEGER, 300L)));
      checkRuns(
          statistics,
          columns ->
              new Comparison(ComparisonOperator.LESS, columns.get(CATEGORY), columns.get(KEY)));
    }
  }

  private static List<Statistic> createCounts(List<Integer> keys) {
    List<Statistic> statistics = new ArrayList<>();
    keys.forEach(key -> statistics.add(new Statistic(Statistic.Kind.KEY, key)));
    statistics.add(Statistic.ROW_COUNT);
    return statistics;
  }

  private void checkRuns(List<Statistic> statistics, Function<List<Column>, Expression> filter) {
    ScanRequest request = requestMatches(INDEX, filter);
    for (long version : new long[] {2, shard.version - 1, shard.version}) {
      List<List<Object>> singleRowRuns =
          readRows(shard.startScan(request, version)).stream()
              .map(
                  row ->
                      statistics.stream()
                          .map(statistic -> computeStatistic(statistic, row))
                          .toList())
              .toList();
      SplittableScan scan = (SplittableScan) shard.startScan(request, version);
      assertThat(scan.estimateRowsPerRun(statistics)).isGreaterThan(4);
      assertThat(mergeRuns(readRows(SummaryScan.open(scan, statistics)), statistics))
          .isNotEmpty()
          .isEqualTo(mergeRuns(singleRowRuns, statistics));
    }
  }

  private static Object computeStatistic(Statistic statistic, List<Object> row) {
    return switch (statistic.kind()) {
      case ROW_COUNT -> 1L;
      case VALUE_COUNT -> row.get(statistic.column()) == null ? 0L : 1L;
      case KEY, SUM, MINIMUM, MAXIMUM -> row.get(statistic.column());
    };
  }

  private static Map<List<Object>, BigDecimal> mergeRuns(
      List<List<Object>> runs, List<Statistic> statistics) {
    int keyCount = statistics.indexOf(Statistic.ROW_COUNT);
    Map<List<Object>, BigDecimal> merged = new HashMap<>();
    for (List<Object> run : runs) {
      for (int index = keyCount; index < run.size(); index++) {
        if (run.get(index) != null) {
          merged.merge(
              List.of(run.subList(0, keyCount), index),
              new BigDecimal(run.get(index).toString()),
              switch (statistics.get(index).kind()) {
                case MINIMUM -> BigDecimal::min;
                case MAXIMUM -> BigDecimal::max;
                default -> BigDecimal::add;
              });
        }
      }
    }
    return merged;
  }
}
