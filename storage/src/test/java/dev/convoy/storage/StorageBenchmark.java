package dev.convoy.storage;

import static dev.convoy.plan.expression.ComparisonOperator.EQUAL;
import static dev.convoy.plan.expression.ComparisonOperator.GREATER;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SummaryScan;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.VectorHasher;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures one shard on one thread, with data shaped like the freight shipments. Arguments: an
 * empty directory, the shipments per day, the shard count and the rows per payload.
 */
public final class StorageBenchmark {
  private static final int DAY_COUNT = 32;
  private static final long MINUTE = 60_000_000L;
  private static final List<String> NAMES =
      List.of(
          "id",
          "lane",
          "carrier",
          "customer",
          "date",
          "shipped",
          "promised",
          "delivered",
          "status",
          "service",
          "weight",
          "cost",
          "tracking");
  private static final TableDescriptor TABLE =
      TestShard.createTable(
          List.of(0),
          List.of(5),
          SqlType.BIGINT,
          SqlType.INTEGER,
          SqlType.INTEGER,
          SqlType.INTEGER,
          SqlType.DATE,
          SqlType.TIMESTAMP,
          SqlType.TIMESTAMP,
          SqlType.TIMESTAMP,
          SqlType.TEXT,
          SqlType.TEXT,
          SqlType.createNumeric(9, 1),
          SqlType.createNumeric(12, 2),
          SqlType.TEXT);

  private final TestShard shard;
  private final int shipmentsPerDay;
  private final Random random = new Random(1);
  private long rowCount;

  private StorageBenchmark(TestShard shard, int shipmentsPerDay) {
    this.shard = shard;
    this.shipmentsPerDay = shipmentsPerDay;
  }

  public static void main(String[] arguments) {
    try (TestShard shard = new TestShard(Path.of(arguments[0]))) {
      StorageBenchmark benchmark = new StorageBenchmark(shard, Integer.parseInt(arguments[1]));
      benchmark.measureLoad(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      benchmark.measureScans();
      benchmark.measureRuns("runs of lane, cost");
      benchmark.measureSingleRows();
      benchmark.measureScan("lane, cost after updates", _ -> Constant.TRUE, 1, 11);
      benchmark.measureRuns("runs after updates");
    }
  }

  private long drawZipf(int limit) {
    return Math.min(limit, (long) Math.pow(limit + 1, random.nextDouble()));
  }

  private static String createTrackingCode(long id) {
    return "VF"
        + Long.toString(
                1_000_000_000_000L
                    + (id * 618_033 % 1_000_000 * 1_000_000 + id * 988_749) % 1_000_000_000_000L)
            .substring(1);
  }

  private List<Object> createShipment(long id) {
    long lane = random.nextInt(10) < 4 ? 1 : 1 + drawZipf(shipmentsPerDay / 105);
    long shippedAt = id * 86_400_000 / shipmentsPerDay * 1000;
    long laneHash = VectorHasher.hashLong(lane) >>> 1;
    long promisedAt = (shippedAt / (60 * MINUTE) + 24 + laneHash % 96) * 60 * MINUTE;
    boolean isCancelled = random.nextInt(100) == 0;
    return TestShard.createRow(
        id,
        lane,
        isCancelled ? null : 1 + (VectorHasher.hashLong(lane * 64 + drawZipf(40)) >>> 1) % 2000,
        drawZipf(shipmentsPerDay / 5),
        shippedAt / Interval.MICROSECONDS_PER_DAY,
        shippedAt,
        promisedAt,
        isCancelled
            ? null
            : promisedAt + (random.nextInt(28) == 0 ? 1 : -1) * random.nextLong(1, 1200) * MINUTE,
        isCancelled ? "cancelled" : "delivered",
        List.of("standard", "standard", "standard", "economy", "express").get(random.nextInt(5)),
        BigDecimal.valueOf((long) (10 * Math.pow(20_000, random.nextDouble())), 1),
        random.nextInt(50) == 0
            ? null
            : BigDecimal.valueOf((80 + laneHash % 900) * random.nextLong(5000, 15_000) / 100, 2),
        createTrackingCode(id));
  }

  private void measureLoad(int shardCount, int payloadRowCount) {
    BatchBuilder rows = new BatchBuilder(TABLE.getColumnTypes());
    long encodeNanos = 0;
    long applyNanos = 0;
    for (long id = 1; id <= (long) DAY_COUNT * shipmentsPerDay; id++) {
      if (random.nextInt(shardCount) == 0) {
        rows.appendValues(createShipment(id));
      }
      if (rows.getRowCount() == payloadRowCount) {
        long start = System.nanoTime();
        byte[] payload =
            PayloadEncoder.encodeRows(TABLE, rows.toBatch(), (1L << 40) + rowCount * shardCount);
        long encoded = System.nanoTime();
        TransactionId transaction = shard.begin();
        shard.store.apply(
            new ShardCommand.Prepare(transaction, 0, 0, TABLE, new long[0], 0, payload));
        shard.commit(transaction);
        encodeNanos += encoded - start;
        applyNanos += System.nanoTime() - encoded;
        rowCount += payloadRowCount;
        rows.clear();
      }
    }
    printResult("encode", encodeNanos, "ns/row");
    printResult("apply", applyNanos, "ns/row");
    printResult("size", shard.store.getStoredBytes(), "bytes/row");
    shard.setHorizon(shard.version);
    long start = System.nanoTime();
    shard.compactFully();
    printResult("compact", System.nanoTime() - start, "ns/row");
    printResult("compacted size", shard.store.getStoredBytes(), "bytes/row");
  }

  private void printResult(String name, long total, String unit) {
    System.out.printf(Locale.ROOT, "%-28s %8.2f %s%n", name, (double) total / rowCount, unit);
  }

  private static Expression compare(ComparisonOperator operator, Column column, Object value) {
    return new Comparison(operator, column, new Constant(column.type(), value));
  }

  private void measureScans() {
    for (int ordinal = 0; ordinal < NAMES.size(); ordinal++) {
      measureScan(NAMES.get(ordinal), _ -> Constant.TRUE, ordinal);
    }
    measureScan("lane, cost", _ -> Constant.TRUE, 1, 11);
    measureScan(
        "customer = 777: 3 columns", columns -> compare(EQUAL, columns.get(3), 777L), 0, 1, 11);
    measureScan(
        "cost > 500: 2 columns",
        columns -> compare(GREATER, columns.get(11), new BigDecimal("500.00")),
        0,
        1);
    measureScan(
        "status = x: 2 columns", columns -> compare(EQUAL, columns.get(8), "cancelled"), 3, 11);
    measureScan(
        "late: 2 columns",
        columns -> new Comparison(GREATER, columns.get(7), columns.get(6)),
        1,
        2);
  }

  private long runScan(Function<List<Column>, Expression> filter, int... outputOrdinals) {
    List<Column> all = TestShard.requestAll(TABLE).columns();
    Expression predicate = filter.apply(all);
    List<Column> columns =
        Stream.concat(
                Arrays.stream(outputOrdinals).mapToObj(all::get),
                Expressions.getColumns(predicate).stream())
            .distinct()
            .toList();
    return countRows(
        shard.startScan(
            new ScanRequest(
                TABLE,
                columns,
                columns.stream().map(Column::id).toList(),
                outputOrdinals.length,
                predicate,
                List.of(),
                EvaluationContext.DEFAULT),
            shard.version));
  }

  private void measureRuns(String name) {
    List<Statistic> statistics =
        List.of(
            new Statistic(Statistic.Kind.KEY, 0),
            new Statistic(Statistic.Kind.VALUE_COUNT, 1),
            new Statistic(Statistic.Kind.SUM, 1));
    ScanRequest request = ScanRequest.createUnfiltered(TABLE, List.of(1, 11));
    printResult(
        name,
        measureNanos(
            101,
            () -> countRows(SummaryScan.open(shard.startScan(request, shard.version), statistics)))[
            0],
        "ns/row");
  }

  private static long countRows(BatchSource scan) {
    long count = 0;
    try (scan) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        count += batch.getRowCount();
      }
    }
    return count;
  }

  /** Returns the durations in ascending order. */
  private static long[] measureNanos(int repeatCount, Runnable action) {
    long[] nanos = new long[repeatCount];
    for (int i = 0; i < repeatCount; i++) {
      long start = System.nanoTime();
      action.run();
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    return nanos;
  }

  private void measureScan(
      String name, Function<List<Column>, Expression> filter, int... outputOrdinals) {
    printResult(name, measureNanos(101, () -> runScan(filter, outputOrdinals))[0], "ns/row");
  }

  private void measureSingleRows() {
    List<List<Object>> keys =
        shard.scan(ScanRequest.createUnfiltered(TABLE, List.of(0, TableDescriptor.ROW_ID_ORDINAL)));
    Collections.shuffle(keys, random);
    Iterator<List<Object>> remaining = List.copyOf(keys.subList(0, 20_000)).iterator();
    int[] allOrdinals = IntStream.range(0, NAMES.size()).toArray();
    Map<String, Runnable> operations = new LinkedHashMap<>();
    operations.put(
        "lookup by primary key",
        () ->
            runScan(
                columns -> compare(EQUAL, columns.getFirst(), remaining.next().getFirst()),
                allOrdinals));
    operations.put(
        "lookup by tracking code",
        () ->
            runScan(
                columns ->
                    compare(
                        EQUAL,
                        columns.getLast(),
                        createTrackingCode((Long) remaining.next().getFirst())),
                allOrdinals));
    operations.put(
        "update",
        () -> {
          List<Object> key = remaining.next();
          shard.write(TABLE, List.of(createShipment((Long) key.getFirst())), (Long) key.getLast());
        });
    AtomicLong nextId = new AtomicLong((DAY_COUNT + 1L) * shipmentsPerDay);
    operations.put(
        "insert", () -> shard.write(TABLE, List.of(createShipment(nextId.incrementAndGet()))));
    operations.forEach(
        (name, operation) ->
            System.out.printf(
                Locale.ROOT,
                "%-28s %8.2f us%n",
                name,
                measureNanos(4001, operation)[2000] / 1000.0));
  }
}
