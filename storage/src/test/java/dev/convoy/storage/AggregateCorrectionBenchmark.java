package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SummaryScan;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares the ways to get sums by key over 30 days of one shard while its rows are deleted. The
 * argument is a scratch directory. See journal/decisions/storage/corrected_summaries.md.
 */
public final class AggregateCorrectionBenchmark {
  private static final int DAY_COUNT = 30;
  private static final int ROWS_PER_DAY = 83_000;
  private static final int KEY_COUNT = 800;
  private static final int KEY = 1;
  private static final int DAY = 2;
  private static final int AMOUNT = 3;
  private static final int QUERY_COUNT = 100;
  // An id, the key, the day and an amount. The table of stored sums has the same columns.
  private static final TableDescriptor TABLE =
      TestShard.createTable(
          List.of(0), List.of(DAY), SqlType.BIGINT, SqlType.INTEGER, SqlType.DATE, SqlType.INTEGER);
  private static final List<Statistic> STATISTICS =
      List.of(new Statistic(Statistic.Kind.KEY, 0), new Statistic(Statistic.Kind.SUM, 1));

  private final TestShard facts;
  private final TestShard storedSums;
  private final List<List<Object>> rows = new ArrayList<>();
  private final Map<Long, Long> sumsByGroup = new HashMap<>();
  private final Map<Object, Long> rowIds;
  private final Map<String, Long> nanosByName = new LinkedHashMap<>();
  private int changeCount;

  private AggregateCorrectionBenchmark(TestShard facts, TestShard storedSums) {
    this.facts = facts;
    this.storedSums = storedSums;
    Random random = new Random(1);
    for (long day = 0; day < DAY_COUNT; day++) {
      for (int i = 0; i < ROWS_PER_DAY; i++) {
        long key = random.nextInt(10) < 4 ? 0 : (long) Math.pow(KEY_COUNT, random.nextDouble());
        rows.add(createRow((long) rows.size(), key, day, (long) random.nextInt(50_000)));
        addToSum(rows.getLast(), 1);
      }
      facts.write(TABLE, rows.subList(rows.size() - ROWS_PER_DAY, rows.size()));
    }
    storedSums.write(TABLE, sumsByGroup.keySet().stream().map(this::createSumRow).toList());
    rowIds = facts.readRowIds(TABLE);
    Collections.shuffle(rows, random);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (TestShard facts = new TestShard(Files.createTempDirectory(directory, "facts"));
        TestShard storedSums = new TestShard(Files.createTempDirectory(directory, "sums"))) {
      AggregateCorrectionBenchmark benchmark = new AggregateCorrectionBenchmark(facts, storedSums);
      benchmark.deleteRows(DAY_COUNT * ROWS_PER_DAY / 10);
      benchmark.deleteRows(DAY_COUNT * ROWS_PER_DAY / 50);
      for (int deletesPerQuery : new int[] {30, 0, 30, 1000, 0, 30, 1000, 0, 30, 1000}) {
        benchmark.measureQueries(deletesPerQuery);
      }
    }
  }

  private long addToSum(List<Object> row, int sign) {
    long group = (Long) row.get(DAY) * KEY_COUNT + (Long) row.get(KEY);
    sumsByGroup.merge(group, sign * (Long) row.get(AMOUNT), Long::sum);
    return group;
  }

  private List<Object> createSumRow(long group) {
    return createRow(group, group % KEY_COUNT, group / KEY_COUNT, sumsByGroup.get(group));
  }

  private void deleteRows(int count) {
    List<List<Object>> deleted = Stream.generate(rows::removeLast).limit(count).toList();
    facts.write(
        TABLE, List.of(), deleted.stream().map(List::getFirst).mapToLong(rowIds::get).toArray());
    Set<Long> groups = new HashSet<>();
    deleted.forEach(row -> groups.add(addToSum(row, -1)));
    long[] replaced = groups.stream().mapToLong(storedSums.readRowIds(TABLE)::get).toArray();
    List<List<Object>> sums = groups.stream().map(this::createSumRow).toList();
    measureCpu(
        "updating stored sums",
        () -> {
          storedSums.write(TABLE, sums, replaced);
          storedSums.setHorizon(1 + changeCount);
          storedSums.compactFully();
        });
    changeCount++;
  }

  private void measureQueries(int deletesPerQuery) {
    nanosByName.clear();
    for (int i = 0; i < 2 * QUERY_COUNT; i++) {
      if (deletesPerQuery > 0) {
        deleteRows(deletesPerQuery);
      }
      boolean isSearch = i % 2 == 0;
      ScanRequest request = createRequest(isSearch);
      String prefix = isSearch ? "3 keys, " : "all keys, ";
      int version = DAY_COUNT + changeCount;
      Set<Long> answers = new HashSet<>();
      measureCpu(
          prefix + "corrected summaries",
          () ->
              answers.add(
                  sumByKey(SummaryScan.open(facts.startScan(request, version), STATISTICS))));
      measureCpu(
          prefix + "stored sums",
          () -> answers.add(sumByKey(storedSums.startScan(request, 1 + changeCount))));
      measureCpu(prefix + "rows", () -> answers.add(sumByKey(facts.startScan(request, version))));
      // A snapshot this old subtracts all its deleted rows from a copy of its own.
      measureCpu(
          prefix + "subtracting all deletes",
          () -> sumByKey(SummaryScan.open(facts.startScan(request, DAY_COUNT + 1), STATISTICS)));
      if (answers.size() != 1) {
        throw new AssertionError("the designs have different answers: " + answers);
      }
    }
    System.out.print(deletesPerQuery + " deletes per query, µs:");
    nanosByName.computeIfPresent("updating stored sums", (_, nanos) -> nanos / 2);
    nanosByName.forEach(
        (name, nanos) -> System.out.print(" " + name + " " + nanos / QUERY_COUNT / 1000 + ";"));
    System.out.println();
  }

  private static ScanRequest createRequest(boolean isSearch) {
    ScanRequest all = ScanRequest.createUnfiltered(TABLE, List.of(KEY, AMOUNT));
    Expression filter =
        new InList(
            all.columns().getFirst(),
            Stream.of(0L, 20L, 300L).map(key -> new Constant(SqlType.INTEGER, key)).toList());
    return isSearch
        ? new ScanRequest(TABLE, all.columns(), all.ordinals(), 2, filter, List.of(), all.context())
        : all;
  }

  /** Returns a checksum of the sums by key. */
  private static long sumByKey(BatchSource source) {
    long checksum = 0;
    try (source) {
      for (Batch batch; (batch = source.readBatch()) != null; ) {
        long[] keys = ((LongVector) batch.getVector(0).flatten()).getValues();
        long[] amounts = ((LongVector) batch.getVector(1).flatten()).getValues();
        for (int row = 0; row < batch.getRowCount(); row++) {
          checksum += (keys[row] + 1) * amounts[row];
        }
      }
    }
    return checksum;
  }

  private void measureCpu(String name, Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    nanosByName.merge(
        name,
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos,
        Long::sum);
  }
}
