package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableScan;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.RowSelection;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Compares {@link ColumnPatches} with deletes and inserts, for the same updates of one column in
 * ten. Arguments: an empty directory and the number of rounds.
 */
public final class ColumnPatchBenchmark {
  private static final int DAY_COUNT = 30;
  private static final int ROWS_PER_DAY = 83_000;
  private static final int UPDATED_ORDINAL = 9;
  private static final int FOLDED_PATCH_COUNT = ROWS_PER_DAY / 4;
  private static final TableDescriptor TABLE =
      TestShard.createTable(
          List.of(0),
          List.of(1),
          IntStream.range(0, 10)
              .mapToObj(i -> i == 1 ? SqlType.DATE : SqlType.BIGINT)
              .toArray(SqlType[]::new));

  private final Map<String, Long> nanosByPhase = new TreeMap<>();
  private final Random random = new Random(1);
  private final long[] rowIds = new long[DAY_COUNT * ROWS_PER_DAY];
  private final Map<Long, ColumnPatches> patchesById = new HashMap<>();
  private final TestShard shard;
  private final ReplicaState patched;

  private ColumnPatchBenchmark(Path directory) {
    shard = new TestShard(directory.resolve("replaced"));
    shard.store.raiseClusterVersion(ClusterVersion.LATEST);
    patched = new ReplicaState(new SegmentFiles(directory.resolve("patched"), _ -> {}, () -> true));
  }

  public static void main(String[] arguments) {
    new ColumnPatchBenchmark(Path.of(arguments[0])).runRounds(Integer.parseInt(arguments[1]));
  }

  private void runRounds(int roundCount) {
    for (int start = 0; start < rowIds.length; start += ROWS_PER_DAY) {
      LongVector ids = new LongVector(SqlType.BIGINT);
      byte[] payload =
          PayloadEncoder.encodeRows(
              TABLE,
              createRows(IntStream.range(start, start + ROWS_PER_DAY).toArray()),
              start,
              ids,
              false);
      System.arraycopy(ids.getValues(), 0, rowIds, start, ROWS_PER_DAY);
      List<ShardCommand> commands = createCommit(new long[0], payload);
      commands.forEach(shard.store::apply);
      commands.forEach(patched::apply);
    }
    for (int round = 1; round <= roundCount; round++) {
      for (int batch = 0; batch < 125; batch++) {
        updateRows(
            IntStream.generate(
                    () ->
                        random.nextInt(
                            random.nextInt(3) == 0 ? 0 : rowIds.length - 7 * ROWS_PER_DAY,
                            rowIds.length))
                .distinct()
                .limit(32)
                .toArray());
      }
      shard.setHorizon(shard.version - 375);
      measurePhase(
          "compact replaced",
          () -> {
            shard.logCompaction();
            shard.runBackgroundTasks();
            return 0;
          });
      measurePhase("compact patched", this::foldPatches);
      compareScans();
      if (round % 250 == 0) {
        System.out.println(
            "us per round of 4000 updates: "
                + Maps.transformValues(nanosByPhase, nanos -> nanos / 250_000));
        nanosByPhase.clear();
      }
    }
  }

  private List<ShardCommand> createCommit(long[] deletedIds, byte[] payload) {
    TransactionId transaction = shard.begin();
    return List.of(
        new ShardCommand.Prepare(transaction, 0, 0, TABLE, deletedIds, 0, payload),
        new ShardCommand.Resolve(
            List.of(new Outcome(transaction, ++shard.version)), shard.version, 0));
  }

  private Batch createRows(int[] keys) {
    LongVector[] vectors =
        TABLE.getColumnTypes().stream().map(LongVector::new).toArray(LongVector[]::new);
    for (int key : keys) {
      vectors[0].appendLong(key);
      vectors[1].appendLong(key / ROWS_PER_DAY);
      for (int ordinal = 2; ordinal < UPDATED_ORDINAL; ordinal++) {
        vectors[ordinal].appendLong(
            Math.floorMod(
                VectorHasher.hashLong(16L * key + ordinal), ordinal == 2 ? 2000 : 100_000));
      }
      vectors[UPDATED_ORDINAL].appendLong(random.nextInt(100_000));
    }
    return new Batch(keys.length, vectors);
  }

  private void updateRows(int[] keys) {
    Batch rows = createRows(keys);
    long[] oldIds = Arrays.stream(keys).mapToLong(key -> rowIds[key]).toArray();
    LongVector newIds = new LongVector(SqlType.BIGINT);
    // A row that has used all generations keeps the low bits of its id.
    for (int key : keys) {
      rowIds[key] =
          RowIds.hasSuccessor(rowIds[key])
              ? RowIds.getSuccessor(rowIds[key])
              : RowIds.getOriginal(rowIds[key]) + (1L << 40);
      newIds.appendLong(rowIds[key]);
    }
    List<ShardCommand> commands =
        createCommit(
            oldIds,
            PayloadEncoder.encodeIndexRows(
                TABLE, PayloadEncoder.appendColumns(rows, newIds), false));
    measurePhase(
        "apply replaced",
        () -> {
          commands.forEach(shard.store::apply);
          return 0;
        });
    NavigableMap<Long, Long> valuesById = new TreeMap<>();
    for (int row = 0; row < keys.length; row++) {
      valuesById.put(
          (long) (int) oldIds[row], (Long) rows.getVector(UPDATED_ORDINAL).getValue(row));
    }
    measurePhase("apply patched", () -> addPatches(valuesById));
  }

  private long addPatches(NavigableMap<Long, Long> valuesById) {
    long[] ids = Longs.toArray(valuesById.keySet());
    long[] probes = new long[ids.length];
    PositionIndexReader reader = new PositionIndexReader();
    for (StoredSegment stored : getPatchedTable().getSegments()) {
      int probeCount = stored.segment().getRowIdRanges().selectMembers(ids, probes);
      int matchCount =
          probeCount == 0 ? 0 : reader.findRowIds(stored.segment(), probes, probeCount);
      for (int match = 0; match < matchCount; match++) {
        Verify.verify(
            getPatches(stored)
                .tryAddPatch(
                    reader.getFoundPosition(match),
                    shard.version - 1,
                    shard.version,
                    valuesById.get(reader.getFoundKey(match))));
      }
    }
    return 0;
  }

  private StoredTable getPatchedTable() {
    return patched.tables.get(TABLE.tableId());
  }

  private ColumnPatches getPatches(StoredSegment stored) {
    return patchesById.computeIfAbsent(stored.id(), _ -> new ColumnPatches(stored.segment()));
  }

  /** Rewrites the segments with many patches. */
  private long foldPatches() {
    StoredTable table = getPatchedTable();
    for (StoredSegment stored : table.getSegments()) {
      if (getPatches(stored).getPatchCount() >= FOLDED_PATCH_COUNT) {
        Segment segment = stored.segment();
        Batch rows =
            TableScan.readSegment(
                segment, TABLE, List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, Segment.ROW_ID_ORDINAL));
        for (int block = 0; block < segment.getBlockCount(); block++) {
          getPatches(stored)
              .applyPatches(
                  block,
                  shard.version,
                  ((LongVector) rows.getVector(UPDATED_ORDINAL)).getValues(),
                  segment.getBlockStart(block));
        }
        byte[] bytes = PayloadEncoder.encodeIndexRows(TABLE, rows, true);
        table.replaceContents(
            List.of(stored),
            List.of(
                new StoredSegment(
                    patched.nextSegmentId++,
                    patched.files.create(bytes, bytes.length - 1),
                    SegmentFiles.computeChecksum(bytes, bytes.length - 1),
                    WriteStamp.MERGED,
                    DeleteMarks.NONE,
                    0)),
            table.getRecentRows());
        patchesById.remove(stored.id());
      }
    }
    return 0;
  }

  private void compareScans() {
    ScanRequest other = ScanRequest.createUnfiltered(TABLE, List.of(3));
    ScanRequest pair = ScanRequest.createUnfiltered(TABLE, List.of(3, 2));
    ScanRequest oneKey =
        new ScanRequest(
            TABLE,
            pair.columns(),
            pair.ordinals(),
            1,
            new Comparison(
                ComparisonOperator.EQUAL,
                pair.columns().getLast(),
                new Constant(SqlType.BIGINT, random.nextLong(2000))),
            List.of(),
            pair.context());
    Map.of("other column", other, "one key", oneKey)
        .forEach(
            (name, request) ->
                assertThat(
                        measurePhase(
                            name + " replaced",
                            () -> sumValues(shard.startScan(request, shard.version))))
                    .isEqualTo(
                        measurePhase(
                            name + " patched",
                            () ->
                                sumValues(
                                    patched.startScan(
                                        new ReadSnapshot(shard.version, List.of()),
                                        request,
                                        () -> {})))));
    assertThat(
            measurePhase(
                "updated column replaced",
                () ->
                    sumValues(
                        shard.startScan(
                            ScanRequest.createUnfiltered(TABLE, List.of(UPDATED_ORDINAL)),
                            shard.version))))
        .isEqualTo(measurePhase("updated column patched", this::sumPatchedColumn));
  }

  private long sumPatchedColumn() {
    long sum = 0;
    ColumnReader reader = ColumnReader.create(TABLE, UPDATED_ORDINAL);
    RowSelection selection = new RowSelection();
    for (StoredSegment stored : getPatchedTable().getSegments()) {
      reader.open(stored.segment());
      for (int block = 0; block < stored.segment().getBlockCount(); block++) {
        selection.selectBlock(block, stored.segment().getBlockRowCount(block));
        LongVector values = reader.readCodes(selection);
        getPatches(stored).applyPatches(block, shard.version, values.getValues(), 0);
        sum += sumVector(values);
      }
    }
    return sum;
  }

  private static long sumValues(BatchSource scan) {
    long sum = 0;
    try (scan) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        sum += sumVector((LongVector) batch.getVector(0).flatten());
      }
    }
    return sum;
  }

  private static long sumVector(LongVector vector) {
    long sum = 0;
    long[] values = vector.getValues();
    for (int row = 0; row < vector.getRowCount(); row++) {
      sum += values[row];
    }
    return sum;
  }

  private long measurePhase(String phase, LongSupplier action) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long result = action.getAsLong();
    nanosByPhase.merge(
        phase, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start, Long::sum);
    return result;
  }
}
