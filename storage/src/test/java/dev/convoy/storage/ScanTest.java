package dev.convoy.storage;

import static dev.convoy.plan.expression.ComparisonOperator.EQUAL;
import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static dev.convoy.storage.TestShard.requestMatches;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Cast;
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
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanTest {
  private static final long DAY = Interval.MICROSECONDS_PER_DAY;
  @TempDir Path directory;
  private TestShard shard;
  private final Random random = new Random(1);

  @BeforeEach
  void createShard() {
    shard = new TestShard(directory);
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void returnsIntegersOfEveryWidthAndPattern() {
    SqlType[] types = new SqlType[6];
    Arrays.fill(types, SqlType.BIGINT);
    TableDescriptor table = createTable(List.of(), List.of(), types);
    List<List<Object>> expected = new ArrayList<>();
    for (int width = 1; width <= 64; width++) {
      int shift = 64 - width;
      long base = random.nextLong();
      List<List<Object>> rows =
          createRows(
              0,
              2100 + width,
              i ->
                  createRow(
                      random.nextLong() >> shift,
                      base + (random.nextLong() >>> shift),
                      (random.nextLong() >>> shift) * 6000,
                      base + i * 1000L * shift + random.nextInt(9),
                      base * (i / 100),
                      i % 7 == 0 ? null : random.nextLong() >> shift));
      shard.write(table, rows);
      expected.addAll(rows);
    }
    assertThat(shard.scan(requestAll(table))).isEqualTo(expected);
  }

  static TableDescriptor createTableOfAllTypes() {
    return createTable(
        List.of(0),
        List.of(1),
        SqlType.BIGINT,
        SqlType.TIMESTAMP,
        SqlType.INTEGER,
        SqlType.BOOLEAN,
        SqlType.createNumeric(12, 2),
        SqlType.NUMERIC,
        SqlType.DOUBLE,
        SqlType.TEXT,
        SqlType.TEXT,
        SqlType.TEXT,
        SqlType.TEXT,
        SqlType.TEXT,
        SqlType.UUID,
        SqlType.INTERVAL,
        SqlType.createArray(SqlType.INTEGER),
        SqlType.TEXT,
        SqlType.DATE);
  }

  static List<Object> createRowOfAllTypes(int id) {
    Random values = new Random(VectorHasher.hashLong(id));
    List<Object> row =
        createRow(
            (long) id,
            id * (DAY / 2500),
            (long) values.nextInt(200),
            values.nextBoolean(),
            BigDecimal.valueOf(values.nextInt(20000) - 5000L, 2),
            values.nextInt(9) == 0
                ? new BigDecimal("1234567890123456789012." + id)
                : BigDecimal.valueOf(values.nextInt(999), values.nextInt(4)),
            values.nextInt(9) == 0
                ? (values.nextBoolean() ? Double.NaN : -0.0)
                : values.nextGaussian(),
            List.of("", "open", "paid", "ü").get(values.nextInt(4)),
            String.format(Locale.ROOT, "VF%012d", values.nextLong(1_000_000_000_000L)),
            "Long prefix " + (values.nextLong(999_999_999_999_999_999L) >> values.nextInt(60)),
            Long.toHexString(values.nextLong() >>> values.nextInt(64)),
            "k" + values.nextInt(100) + "x",
            new UUID(values.nextLong(), id),
            new Interval(values.nextInt(3), values.nextInt(40), id),
            Arrays.asList((long) id, null),
            null,
            id / 2500L);
    for (int i = 2; i < row.size(); i++) {
      row.set(i, values.nextInt(10) == 0 ? null : row.get(i));
    }
    return row;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesRowByRowEvaluationOfRandomFilters(boolean isCompacted) {
    TableDescriptor table = createTableOfAllTypes();
    List<List<Object>> rows = new ArrayList<>(createRows(0, 12_300, ScanTest::createRowOfAllTypes));
    for (int start = 0; start < rows.size(); start += 3000) {
      shard.write(table, rows.subList(start, Math.min(rows.size(), start + 3000)));
    }
    Map<Object, Long> rowIds = shard.readRowIds(table);
    shard.write(
        table,
        List.of(),
        LongStream.range(0, 12_300).filter(id -> id % 97 == 0).map(rowIds::get).toArray());
    rows.removeIf(row -> (Long) row.getFirst() % 97 == 0);
    if (isCompacted) {
      shard.compactFully();
    }
    assertSameRows(shard.scan(requestAll(table)), rows);
    for (int i = 0; i < 400; i++) {
      ScanRequest request =
          requestMatches(
              table,
              columns ->
                  new And(
                      IntStream.rangeClosed(0, random.nextInt(3))
                          .mapToObj(
                              _ ->
                                  createPredicate(
                                      columns.get(random.nextInt(columns.size())), rows, 2))
                          .toList()));
      CompiledFilter reference =
          ExpressionCompiler.compileFilter(request.filter(), request.columns(), request.context());
      BatchBuilder builder = new BatchBuilder(table.getColumnTypes());
      List<List<Object>> expected = new ArrayList<>();
      int[] selected = new int[1000];
      for (int start = 0; start < rows.size(); start += selected.length) {
        List<List<Object>> slice =
            rows.subList(start, Math.min(rows.size(), start + selected.length));
        builder.clear();
        slice.forEach(builder::appendValues);
        Arrays.stream(selected, 0, reference.selectRows(builder.toBatch(), selected))
            .forEach(row -> expected.add(slice.get(row)));
      }
      List<List<Object>> actual = shard.scan(request);
      actual.sort(Comparator.comparing(row -> (Long) row.getFirst()));
      assertThat(actual).as(request.filter().toString()).isEqualTo(expected);
    }
  }

  private Expression createPredicate(Column column, List<List<Object>> rows, int depth) {
    Supplier<Constant> constant =
        () -> new Constant(column.type(), rows.get(random.nextInt(rows.size())).get(column.id()));
    ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(7)];
    return switch (random.nextInt(depth == 0 ? 5 : 8)) {
      case 0 -> new Comparison(operator, column, constant.get());
      case 1 -> new Comparison(operator, constant.get(), column);
      case 2 -> new Comparison(EQUAL, column, constant.get());
      case 3 ->
          new InList(
              column,
              Stream.generate(constant)
                  .limit(1 + random.nextInt(random.nextBoolean() ? 5 : 300))
                  .toList());
      case 4 -> column.type().equals(SqlType.BOOLEAN) ? column : new IsNull(column);
      case 5 -> new Not(createPredicate(column, rows, depth - 1));
      case 6 ->
          new Or(
              List.of(
                  createPredicate(column, rows, depth - 1),
                  createPredicate(column, rows, depth - 1)));
      default ->
          new And(
              List.of(
                  createPredicate(column, rows, depth - 1),
                  createPredicate(column, rows, depth - 1)));
    };
  }

  private int countVisitedBlocks(ScanRequest request, int expectedRowCount) {
    AtomicInteger blockCount = new AtomicInteger();
    assertThat(
            readRows(
                shard
                    .store
                    .createReader(new ReadSnapshot(shard.version, List.of()))
                    .scan(request, blockCount::incrementAndGet)))
        .hasSize(expectedRowCount);
    return blockCount.get();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clustersEachDayByAJoinKey(boolean hasSortKey) {
    TableDescriptor table =
        createTable(
            List.of(0),
            hasSortKey ? List.of(1) : List.of(),
            SqlType.BIGINT,
            SqlType.TIMESTAMP,
            SqlType.DATE,
            SqlType.INTEGER,
            SqlType.INTEGER);
    shard.write(
        table,
        createRows(
            0,
            50_000,
            i ->
                createRow(
                    (long) i,
                    i * (DAY / 10_000),
                    i / 10_000L,
                    (long) random.nextInt(5),
                    (long) random.nextInt(1000))));
    ScanRequest day =
        requestMatches(
            table,
            columns -> new Comparison(EQUAL, columns.get(2), new Constant(SqlType.DATE, 3L)));
    assertThat(countVisitedBlocks(day, 10_000)).isEqualTo(5);
    assertThat(shard.scan(day).stream().map(row -> (Long) row.get(4)).toList()).isSorted();
    try (BatchSource scan = shard.startScan(day, shard.version)) {
      assertThat(scan.readBatch().getVector(2)).isInstanceOf(ConstantVector.class);
    }
  }

  @Test
  void skipsSegmentsByRandomKeys() {
    TableDescriptor table = createTable(List.of(), List.of(), SqlType.TEXT, SqlType.BIGINT);
    List<List<Object>> rows =
        createRows(
            0, 40_000, _ -> createRow(Long.toHexString(random.nextLong()), random.nextLong()));
    for (int start = 0; start < rows.size(); start += 2000) {
      shard.write(table, rows.subList(start, start + 2000));
    }
    for (int ordinal : List.of(0, 1)) {
      Constant key =
          new Constant(table.columns().get(ordinal).type(), rows.get(12_345).get(ordinal));
      assertThat(
              countVisitedBlocks(
                  requestMatches(
                      table, columns -> new Comparison(EQUAL, columns.get(ordinal), key)),
                  1))
          .isLessThan(4);
    }
  }

  @Test
  void prunesAndSelectsWithKeyFiltersAndFillsBatches() {
    TableDescriptor table = createTable(List.of(0), List.of(), SqlType.BIGINT);
    shard.write(table, createRows(0, 100_000, i -> createRow((long) i)));
    KeyFilter keys =
        new KeyFilter() {
          @Override
          public boolean mayOverlap(long minimum, long maximum) {
            return minimum < 20_000;
          }

          @Override
          public int selectRows(Vector vector, int[] rows) {
            int[] matches =
                IntStream.range(0, vector.getRowCount())
                    .filter(
                        row ->
                            vector.getValue(row) instanceof Long key
                                && key < 20_000
                                && key % 100 == 0)
                    .toArray();
            System.arraycopy(matches, 0, rows, 0, matches.length);
            return matches.length;
          }
        };
    ScanRequest all = requestAll(table);
    ScanRequest request =
        new ScanRequest(
            table,
            all.columns(),
            all.ordinals(),
            1,
            Constant.TRUE,
            List.of(new ScanRequest.ColumnKeyFilter(all.columns().getFirst(), keys)),
            all.context());
    assertThat(countVisitedBlocks(request, 200)).isEqualTo(10);
    try (BatchSource scan = shard.startScan(request, shard.version)) {
      assertThat(scan.readBatch().getRowCount()).isEqualTo(200);
    }
  }

  @Test
  void evaluatesNoFallibleFilterOnDeletedRows() {
    TableDescriptor table = createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.TEXT);
    shard.write(
        table, createRows(0, 1000, i -> createRow((long) i, i == 7 ? "not a number" : "5")));
    shard.write(table, List.of(), shard.readRowIds(table).get(7L));
    assertThat(
            shard.scan(
                requestMatches(
                    table,
                    columns ->
                        new Comparison(
                            EQUAL,
                            new Cast(columns.get(1), SqlType.BIGINT, true),
                            new Constant(SqlType.BIGINT, 5L)))))
        .hasSize(999);
  }

  @Test
  void mergesStatisticsAcrossShards(@TempDir Path otherDirectory) {
    TableDescriptor table =
        createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.INTEGER, SqlType.TEXT);
    IntFunction<List<Object>> factory =
        i ->
            createRow(
                (long) i,
                random.nextInt(10) < 4 ? 1 : 2L + random.nextInt(5000),
                i % 4 == 0 ? null : "abc");
    try (TestShard other = new TestShard(otherDirectory)) {
      shard.write(table, createRows(0, 60_000, factory));
      other.write(table, createRows(60_000, 99_900, factory));
      other.write(table, createRows(99_900, 100_000, factory));
      TableStatistics statistics =
          TableSummary.merge(
              table,
              List.of(
                  shard.store.summarizeTable(table, SummaryScope.WHOLE_TABLE),
                  other.store.summarizeTable(table, SummaryScope.WHOLE_TABLE)));
      assertThat(statistics.rowCount()).isEqualTo(100_000);
      ColumnStatistics key = statistics.columns().getFirst();
      assertThat(key.histogramBounds()).startsWith(0L).endsWith(99_999L);
      assertThat((Long) key.histogramBounds().get(50)).isBetween(48_000L, 52_000L);
      assertThat(key.isClustered()).isTrue();
      ColumnStatistics skewed = statistics.columns().get(1);
      assertThat(skewed.distinctCount()).isBetween(4500.0, 5500.0);
      assertThat(skewed.frequentValues().getFirst().value()).isEqualTo(1L);
      assertThat(skewed.frequentValues().getFirst().fraction()).isBetween(0.37, 0.43);
      assertThat(skewed.isClustered()).isFalse();
      assertThat(statistics.columns().get(2).nullFraction()).isBetween(0.22, 0.28);
      assertThat(statistics.columns().get(2).distinctCount()).isEqualTo(1);
    }
  }

  @Test
  void summarizesAnEmptyTable() {
    TableDescriptor table = createTableOfAllTypes();
    assertThat(
            TableSummary.merge(
                table, List.of(shard.store.summarizeTable(table, SummaryScope.WHOLE_TABLE))))
        .isEqualTo(new TableStatistics(0, List.of()));
  }
}
