package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestMatches;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.segment.KeyBank;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups, key checks and deletes find exactly their rows, for each kind of primary key. */
class KeyLookupTest {
  private static final int ROW_COUNT = 60_000;

  enum KeyKind {
    ASCENDING,
    SPARSE,
    RANDOM_BIGINT,
    RANDOM_UUID,
    TEXT;

    Object createKey(long number) {
      return switch (this) {
        case ASCENDING -> 3 * number - 1000;
        case SPARSE -> Long.MAX_VALUE - 1001 * number;
        case RANDOM_BIGINT -> VectorHasher.hashLong(number);
        case RANDOM_UUID -> new UUID(number % 2, VectorHasher.hashLong(number));
        case TEXT -> "shipment/" + Long.toHexString(VectorHasher.hashLong(number));
      };
    }

    SqlType getType() {
      return this == TEXT ? SqlType.TEXT : this == RANDOM_UUID ? SqlType.UUID : SqlType.BIGINT;
    }

    List<Object> createKeyedRow(int number, long revision) {
      return createRow(createKey(number), number / 20_000L, number * 7L % 101, revision);
    }
  }

  @ParameterizedTest
  @EnumSource
  void findsRowsBesideUpdatesAndCompactions(KeyKind kind, @TempDir Path directory) {
    TableDescriptor table =
        createTable(
            List.of(0), List.of(1), kind.getType(), SqlType.DATE, SqlType.INTEGER, SqlType.BIGINT);
    Random random = new Random(1);
    long[] revisions = new long[ROW_COUNT];
    try (TestShard shard = new TestShard(directory)) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      shard.write(table, createRows(0, 40_000, number -> kind.createKeyedRow(number, 0)));
      shard.write(table, createRows(40_000, ROW_COUNT, number -> kind.createKeyedRow(number, 0)));
      for (int keyCount : new int[] {1, 30, 500, 3000, 200, 20_000, 2, 500, 40}) {
        int[] numbers = random.ints(0, ROW_COUNT + 100).distinct().limit(keyCount).toArray();
        List<Integer> stored = IntStream.of(numbers).filter(n -> n < ROW_COUNT).boxed().toList();
        List<List<Object>> oldRows =
            stored.stream().map(n -> kind.createKeyedRow(n, revisions[n])).toList();
        List<List<Object>> newRows =
            stored.stream().map(n -> kind.createKeyedRow(n, ++revisions[n])).toList();
        List<Constant> keys =
            IntStream.of(numbers)
                .mapToObj(number -> new Constant(kind.getType(), kind.createKey(number)))
                .toList();
        ScanRequest lookup = requestMatches(table, columns -> new InList(columns.getFirst(), keys));
        Map<Object, Long> rowIdsByKey = shard.readRowIds(table);
        long[] rowIds = oldRows.stream().mapToLong(row -> rowIdsByKey.get(row.get(0))).toArray();

        TransactionId rejected = shard.begin();
        long[] allButLastId = Arrays.copyOf(rowIds, rowIds.length - 1);
        assertThat(shard.prepare(rejected, table, newRows, allButLastId).toString())
            .contains("(" + newRows.getLast().getFirst() + ") already exists");
        shard.abort(rejected);
        shard.setHorizon(shard.version);
        shard.write(table, newRows, rowIds);
        shard.compactFully();

        assertSameRows(readRows(shard.startScan(lookup, shard.version - 1)), oldRows);
        assertSameRows(shard.scan(lookup), newRows);
      }
      assertSameRows(
          shard.scan(TestShard.requestAll(table)),
          createRows(0, ROW_COUNT, number -> kind.createKeyedRow(number, revisions[number])));
    }
  }

  @ParameterizedTest
  @EnumSource
  void findsSingleRows(KeyKind kind, @TempDir Path directory) {
    TableDescriptor table =
        createTable(
            List.of(0), List.of(1), kind.getType(), SqlType.DATE, SqlType.INTEGER, SqlType.BIGINT);
    List<List<Object>> rows =
        createRows(0, ROW_COUNT, number -> kind.createKeyedRow(number, -number));
    try (TestShard shard = new TestShard(directory)) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      shard.write(table, rows);
      for (int number : new Random(1).ints(300, 0, ROW_COUNT).toArray()) {
        List<Constant> keys = List.of(new Constant(kind.getType(), kind.createKey(number)));
        assertSameRows(
            shard.scan(requestMatches(table, columns -> new InList(columns.getFirst(), keys))),
            List.of(rows.get(number)));
      }
      assertSameRows(shard.scan(TestShard.requestAll(table)), rows);
    }
  }

  @ParameterizedTest
  @EnumSource
  void visitsOnlyBlocksWithMatches(KeyKind kind, @TempDir Path directory) {
    // Each value of the first key column has three rows, so that some span two tree nodes.
    TableDescriptor table =
        createTable(
            List.of(0, 3),
            List.of(1),
            kind.getType(),
            SqlType.DATE,
            SqlType.INTEGER,
            SqlType.BIGINT);
    List<List<Object>> rows =
        createRows(0, ROW_COUNT, i -> createRow(kind.createKey(i / 3), 0L, i / 3 % 101L, i % 3L));
    List<List<Object>> expected = rows.stream().filter(row -> row.get(2).equals(0L)).toList();
    List<Constant> keys =
        expected.stream()
            .map(row -> new Constant(kind.getType(), row.getFirst()))
            .distinct()
            .toList();
    try (TestShard shard = new TestShard(directory)) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      shard.write(table, rows.subList(0, ROW_COUNT / 2));
      shard.write(table, rows.subList(ROW_COUNT / 2, ROW_COUNT));
      long loadedBytes = shard.store.getStoredBytes();
      for (int pass = 0; pass < 2; pass++) {
        AtomicInteger blockCount = new AtomicInteger();
        assertSameRows(
            readRows(
                shard
                    .store
                    .createReader(new ReadSnapshot(shard.version, List.of()))
                    .scan(
                        requestMatches(table, columns -> new InList(columns.getFirst(), keys)),
                        blockCount::incrementAndGet)),
            expected);
        // The table has 30 blocks. Hashed keys have a few false positives.
        assertThat(blockCount).hasValueBetween(1, 5);
        shard.apply(new ShardCommand.Compact(0, table.tableId(), new long[] {0, 1}, 0, 2));
        shard.compactFully();
      }
      assertThat(shard.store.getStoredBytes()).as("size after a merge").isNotEqualTo(loadedBytes);
    }
  }

  @Test
  void findsRandomKeysThroughBanksWhoseSlotsAreReused(@TempDir Path directory) {
    KeyKind kind = KeyKind.RANDOM_UUID;
    TableDescriptor table =
        createTable(
            List.of(0), List.of(1), kind.getType(), SqlType.DATE, SqlType.INTEGER, SqlType.BIGINT);
    long initialBytes = KeyBank.getTotalBytes();
    Random random = new Random(1);
    try (TestShard shard = new TestShard(directory)) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      for (int start = 0; start < ROW_COUNT; start += 600) {
        shard.write(
            table, createRows(start, start + 600, number -> kind.createKeyedRow(number, 0)));
      }
      long loadedBytes = KeyBank.getTotalBytes();
      assertThat(loadedBytes).isGreaterThan(initialBytes);
      for (int segmentId = 0; segmentId < 100; segmentId++) {
        shard.apply(
            new ShardCommand.Compact(segmentId, table.tableId(), new long[] {segmentId}, 0, 2));
        shard.runBackgroundTasks();
        List<List<Object>> rows =
            random
                .ints(0, ROW_COUNT)
                .distinct()
                .limit(100)
                .mapToObj(number -> kind.createKeyedRow(number, 0))
                .toList();
        Batch keys =
            new Batch(
                rows.size(),
                FlatVector.of(kind.getType(), rows.stream().map(List::getFirst).toList()));
        assertSameRows(
            shard.scan(ScanRequest.createKeyLookup(table, List.of(0, 1, 2, 3), keys)), rows);
        assertThat(shard.prepare(shard.begin(), table, rows.subList(0, 1)).toString())
            .contains("already exists");
      }
      assertThat(KeyBank.getTotalBytes()).isEqualTo(loadedBytes);
    }
    assertThat(KeyBank.getTotalBytes()).isEqualTo(initialBytes);
  }
}
