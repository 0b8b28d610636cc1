package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.SqlType;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/**
 * Measures the CPU time of upserts of uniformly drawn keys on one replica, without compaction.
 * Arguments: an empty directory, a {@link KeyLookupTest.KeyKind} and the day count.
 */
public final class KeyedChangeBenchmark {
  private static final int ROWS_PER_DAY = 83_000;
  private static final int BATCH_SIZE = 35;
  private static final int BATCH_COUNT = 1000;

  private KeyedChangeBenchmark() {}

  public static void main(String[] arguments) {
    KeyLookupTest.KeyKind kind = KeyLookupTest.KeyKind.valueOf(arguments[1]);
    int rowCount = ROWS_PER_DAY * Integer.parseInt(arguments[2]);
    TableDescriptor table =
        TestShard.createTable(
            List.of(0), List.of(1), kind.getType(), SqlType.DATE, SqlType.INTEGER);
    ScanRequest all =
        ScanRequest.createUnfiltered(table, List.of(0, 2, TableDescriptor.ROW_ID_ORDINAL));
    Random random = new Random(1);
    try (TestShard shard = new TestShard(Path.of(arguments[0]))) {
      for (int start = 0; start < rowCount; start += ROWS_PER_DAY) {
        shard.write(
            table,
            TestShard.createRows(start, start + ROWS_PER_DAY, number -> createRow(kind, number)));
        shard.log.clear();
      }
      double rowBytes = (double) shard.store.getStoredBytes() / rowCount;
      long lookupNanos = 0;
      long applyNanos = 0;
      // Negative batches are the warm-up.
      for (int batch = -BATCH_COUNT; batch < BATCH_COUNT; batch++) {
        List<List<Object>> rows =
            random
                .ints(0, rowCount)
                .distinct()
                .limit(BATCH_SIZE)
                .mapToObj(number -> createRow(kind, number))
                .toList();
        InList keys =
            new InList(
                all.columns().getFirst(),
                rows.stream().map(row -> new Constant(kind.getType(), row.getFirst())).toList());
        long start = getCpuNanos();
        List<List<Object>> found =
            shard.scan(
                new ScanRequest(
                    table,
                    all.columns(),
                    all.ordinals(),
                    all.outputCount(),
                    keys,
                    List.of(),
                    all.context()));
        long lookupEnd = getCpuNanos();
        TransactionId transaction = shard.begin();
        long[] rowIds = found.stream().mapToLong(row -> (Long) row.getLast()).toArray();
        if (!shard.prepare(transaction, table, rows, rowIds).equals(CommandResult.ACCEPTED)) {
          throw new IllegalStateException("batch " + batch + " was rejected");
        }
        lookupNanos += batch < 0 ? 0 : lookupEnd - start;
        applyNanos += batch < 0 ? 0 : getCpuNanos() - lookupEnd;
        // An abort keeps the table equal for all batches.
        shard.abort(transaction);
      }
      double changeCount = (double) BATCH_SIZE * BATCH_COUNT;
      System.out.printf(
          Locale.ROOT,
          "%s, %d rows of %.1f bytes: lookup %.1f us/row, apply %.1f us/row%n",
          kind,
          rowCount,
          rowBytes,
          lookupNanos / changeCount / 1000,
          applyNanos / changeCount / 1000);
    }
  }

  private static List<Object> createRow(KeyLookupTest.KeyKind kind, long number) {
    // Ascending keys are 12 apart, as on one of 12 shards.
    return TestShard.createRow(
        kind.createKey(4 * number), number / ROWS_PER_DAY, number * number % 2003);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
