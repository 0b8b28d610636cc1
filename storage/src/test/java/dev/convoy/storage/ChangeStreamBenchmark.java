package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Measures one replica of a table and two indexes under a stream of changes by key. Arguments: an
 * empty directory, a {@link KeyLookupTest.KeyKind}, the number of key columns (1 or 2), the number
 * of columns (from 13), the day count and the number of planning rounds. With {@code
 * -Dsuccessors=false}, updated rows get original ids.
 */
public final class ChangeStreamBenchmark {
  private static final int ROWS_PER_DAY = 83_000;
  private static final int BATCH_SIZE = Integer.getInteger("batchSize", 35);
  private static final int BATCHES_PER_ROUND = Math.ceilDiv(5000, BATCH_SIZE);
  private static final int ROUNDS_PER_REPORT = 120;
  private static final int ROUNDS_PER_CHECKPOINT = 30;
  private static final int HORIZON_LAG_ROUNDS = Integer.getInteger("horizonLag", 3);
  private static final boolean USES_SUCCESSORS = !"false".equals(System.getProperty("successors"));
  private static final long SECOND_MICROS = 1_000_000;
  private static final int[][] INDEX_ORDINALS = {
    {1, 5, 0, 4, 2, 9, 11, 6, 7}, {3, 5, 0, 4, 1, 9, 11, 8, 6, 7}
  };

  private enum Phase {
    LOOKUP,
    ENCODE,
    APPLY,
    PLAN,
    COMPACT,
    CHECKPOINT
  }

  private final Random random = new Random(1);
  private final Map<Phase, Long> nanosByPhase = new EnumMap<>(Phase.class);
  private final List<TableDescriptor> relations = new ArrayList<>();
  private final TestShard shard;
  private final Path segmentDirectory;
  private final KeyLookupTest.KeyKind kind;
  private final TableDescriptor table;
  private final BitSet deletedNumbers = new BitSet();
  private int rowCount;
  private long nextRowId = 1L << 40;

  private ChangeStreamBenchmark(
      TestShard shard,
      Path segmentDirectory,
      KeyLookupTest.KeyKind kind,
      int keyColumnCount,
      int columnCount) {
    this.shard = shard;
    this.segmentDirectory = segmentDirectory;
    this.kind = kind;
    List<SqlType> types =
        new ArrayList<>(
            List.of(
                kind.getType(),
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
                SqlType.TEXT));
    types.addAll(Collections.nCopies(columnCount - types.size(), SqlType.BIGINT));
    table =
        TestShard.createTable(
            List.of(0, 2).subList(0, keyColumnCount).reversed(),
            List.of(5),
            types.toArray(SqlType[]::new));
    relations.add(table);
    for (int[] ordinals : INDEX_ORDINALS) {
      relations.add(
          TestShard.createIndexStorage(
              relations.size() + 1L,
              1,
              Arrays.stream(ordinals).mapToObj(types::get).toArray(SqlType[]::new)));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int[] counts = Arrays.stream(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
    try (TestShard shard = new TestShard(directory.resolve("segments"))) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      shard.store.setMarkByteLimit(Long.getLong("markLimitBytes", 5 << 20));
      new ChangeStreamBenchmark(
              shard,
              directory.resolve("segments"),
              KeyLookupTest.KeyKind.valueOf(arguments[1]),
              counts[0],
              counts[1])
          .runStream(counts[2], counts[3], directory.resolve("checkpoint"));
    }
  }

  private void runStream(int dayCount, int roundCount, Path checkpoint) throws IOException {
    for (; rowCount < dayCount * ROWS_PER_DAY; rowCount += ROWS_PER_DAY) {
      commitWrite(
          createRows(IntStream.range(rowCount, rowCount + ROWS_PER_DAY).toArray()), new long[0]);
    }
    printReport("load", rowCount, 0);
    long writtenBytes = shard.store.getStoredBytes();
    double rowBytes = (double) writtenBytes / rowCount;
    for (int round = 1; round <= roundCount; round++) {
      for (int batch = 0; batch < BATCHES_PER_ROUND; batch++) {
        changeRows();
      }
      shard.setHorizon(shard.version - (long) HORIZON_LAG_ROUNDS * BATCHES_PER_ROUND);
      long start = getCpuNanos();
      shard.store.scheduleCompaction();
      shard.logCompaction();
      start = finishPhase(Phase.PLAN, start);
      shard.runBackgroundTasks();
      start = finishPhase(Phase.COMPACT, start);
      if (round % ROUNDS_PER_CHECKPOINT == 0) {
        shard.writeCheckpoint(checkpoint);
        MoreFiles.deleteRecursively(checkpoint, RecursiveDeleteOption.ALLOW_INSECURE);
        finishPhase(Phase.CHECKPOINT, start);
      }
      if (round % ROUNDS_PER_REPORT == 0) {
        int changeCount = ROUNDS_PER_REPORT * BATCHES_PER_ROUND * BATCH_SIZE;
        long newBytes = shard.store.getStoredBytes() + shard.store.getDeletedBytes() - writtenBytes;
        printReport("round " + round, changeCount, (double) newBytes / rowBytes / changeCount);
        writtenBytes += newBytes;
      }
    }
  }

  private void printReport(String label, int changeCount, double amplification) {
    StringBuilder phases = new StringBuilder();
    nanosByPhase.forEach(
        (phase, nanos) ->
            phases.append(
                String.format(Locale.ROOT, " %s %.2f", phase, nanos / 1e3 / changeCount)));
    nanosByPhase.clear();
    System.out.printf(
        Locale.ROOT,
        "%s: us/row%s; amplification %.1f; %d segments; bytes/live row %.1f; customer scan %.0f us; write heap %.1f MB%n",
        label,
        phases,
        amplification,
        segmentDirectory.toFile().list().length,
        (double) shard.store.getStoredBytes() / (rowCount - deletedNumbers.cardinality()),
        measureCustomerScanMicros(),
        shard.store.estimateWriteHeapBytes() / 1e6);
  }

  /** Returns the median time to read 30 days of one key of the second index. */
  private double measureCustomerScanMicros() {
    long[] nanos = new long[101];
    for (int i = 0; i < nanos.length; i++) {
      ScanRequest all = ScanRequest.createUnfiltered(relations.getLast(), List.of(0, 3, 4, 6));
      Expression filter =
          Expressions.createConjunction(
              List.of(
                  new Comparison(
                      ComparisonOperator.EQUAL,
                      all.columns().get(0),
                      new Constant(SqlType.INTEGER, random.nextLong(4000))),
                  new Comparison(
                      ComparisonOperator.GREATER,
                      all.columns().get(1),
                      new Constant(SqlType.DATE, rowCount / ROWS_PER_DAY - 30L))));
      long start = getCpuNanos();
      try (BatchSource scan =
          shard.startScan(
              new ScanRequest(
                  all.table(),
                  all.columns(),
                  all.ordinals(),
                  all.outputCount(),
                  filter,
                  List.of(),
                  all.context()),
              shard.version)) {
        while (scan.readBatch() != null) {
          nanos[i] = getCpuNanos() - start;
        }
      }
    }
    Arrays.sort(nanos);
    return nanos[nanos.length / 2] / 1e3;
  }

  /** Updates 75% of a batch, inserts 20% and deletes 5%. */
  private void changeRows() {
    int[] stored =
        IntStream.generate(this::drawNumber)
            .filter(number -> !deletedNumbers.get(number))
            .distinct()
            .limit(BATCH_SIZE * 4 / 5)
            .toArray();
    int[] numbers =
        IntStream.concat(
                Arrays.stream(stored),
                IntStream.range(rowCount, rowCount + BATCH_SIZE - stored.length))
            .toArray();
    rowCount += BATCH_SIZE - stored.length;
    Batch keys = createRows(numbers).selectColumns(Ints.toArray(table.primaryKey()));
    long start = getCpuNanos();
    ScanRequest lookup =
        ScanRequest.createKeyLookup(
            table, List.of(0, TableDescriptor.ROW_ID_ORDINAL, 1, 3, 4, 5), keys);
    BatchBuilder found =
        new BatchBuilder(
            lookup.columns().stream().limit(lookup.outputCount()).map(Column::type).toList());
    try (BatchSource scan = shard.startScan(lookup, shard.version)) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        found.appendAll(batch);
      }
    }
    finishPhase(Phase.LOOKUP, start);
    assertThat(found.getRowCount()).isEqualTo(stored.length);
    Map<Object, Long> rowIdsByKey = new HashMap<>();
    for (int row = 0; row < stored.length; row++) {
      rowIdsByKey.put(found.getVector(0).getValue(row), (Long) found.getVector(1).getValue(row));
    }
    int deleteCount = Math.ceilDiv(BATCH_SIZE, 20);
    Arrays.stream(numbers, 0, deleteCount).forEach(deletedNumbers::set);
    Batch rows = createRows(Arrays.copyOfRange(numbers, deleteCount, BATCH_SIZE));
    LongVector replacedIds = new LongVector(SqlType.BIGINT);
    for (int row = 0; row < rows.getRowCount(); row++) {
      replacedIds.appendValue(
          USES_SUCCESSORS ? rowIdsByKey.get(rows.getVector(0).getValue(row)) : null);
    }
    commitWrite(
        PayloadEncoder.appendColumns(rows, replacedIds), Longs.toArray(rowIdsByKey.values()));
  }

  private int drawNumber() {
    int draw = random.nextInt(10);
    return random.nextInt(
        draw == 0 ? 0 : Math.max(0, rowCount - (draw < 4 ? 30 : 7) * ROWS_PER_DAY), rowCount);
  }

  private void commitWrite(Batch rows, long[] deletedIds) {
    long start = getCpuNanos();
    LongVector rowIds = new LongVector(SqlType.BIGINT);
    // Three gateways take turns.
    long firstRowId = nextRowId + (shard.version % 3 << 40);
    List<byte[]> payloads =
        new ArrayList<>(List.of(PayloadEncoder.encodeRows(table, rows, firstRowId, rowIds, false)));
    nextRowId += 12L * rows.getRowCount();
    for (int[] ordinals : INDEX_ORDINALS) {
      payloads.add(
          PayloadEncoder.encodeIndexRows(
              relations.get(payloads.size()),
              PayloadEncoder.appendColumns(rows.selectColumns(ordinals), rowIds),
              false));
    }
    start = finishPhase(Phase.ENCODE, start);
    TransactionId transaction = shard.begin();
    for (int i = 0; i < relations.size(); i++) {
      CommandResult result =
          shard.store.apply(
              new ShardCommand.Prepare(
                  transaction, 0, i, relations.get(i), deletedIds, 0, payloads.get(i)));
      if (!result.equals(CommandResult.ACCEPTED)) {
        throw new IllegalStateException(
            "the prepare of version " + shard.version + " returned " + result);
      }
    }
    shard.store.apply(
        new ShardCommand.Resolve(
            List.of(new Outcome(transaction, ++shard.version)), shard.version, 0));
    finishPhase(Phase.APPLY, start);
  }

  private Batch createRows(int[] numbers) {
    FlatVector[] vectors =
        table.getColumnTypes().stream().map(FlatVector::create).toArray(FlatVector[]::new);
    for (int number : numbers) {
      long time = number * 86_400L / ROWS_PER_DAY * SECOND_MICROS;
      for (int ordinal = 0; ordinal < vectors.length; ordinal++) {
        long hash = VectorHasher.hashLong(64L * number + ordinal) >>> 1;
        switch (ordinal) {
          // Ascending keys are 12 apart, as on one of 12 shards.
          case 0 -> vectors[0].appendValue(kind.createKey(4L * number + hash % 4));
          case 8, 9 -> vectors[ordinal].appendValue("category " + hash % 4);
          case 12 -> vectors[ordinal].appendValue("TR-" + (1_000_000_000 + hash % 1_000_000_000));
          default ->
              ((LongVector) vectors[ordinal])
                  .appendLong(
                      switch (ordinal) {
                        case 1 -> hash % 2000;
                        case 2 -> hash % 200;
                        case 3 -> hash % 4000;
                        case 4 -> number / ROWS_PER_DAY;
                        case 5 -> time;
                        case 6 -> time + (72 + hash % 48) * 3600 * SECOND_MICROS;
                        case 7 -> time + random.nextLong(90_000, 320_000) * SECOND_MICROS;
                        default -> hash % 200_000;
                      });
        }
      }
    }
    return new Batch(numbers.length, vectors);
  }

  private long finishPhase(Phase phase, long startNanos) {
    long now = getCpuNanos();
    nanosByPhase.merge(phase, now - startNanos, Long::sum);
    return now;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
