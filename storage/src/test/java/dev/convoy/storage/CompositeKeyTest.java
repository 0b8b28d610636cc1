package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createBatch;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestMatches;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.KeyLookupTest.KeyKind;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.segment.KeyBank;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys of two columns, neither of which is selective, are searched as a whole. */
class CompositeKeyTest {
  private static final int TENANT_COUNT = 200;
  private static final int ROW_COUNT = 60_000;
  private static final List<Integer> ALL_ORDINALS = List.of(0, 1, 2, 3);

  @TempDir Path directory;

  /** The columns are the row's number, its number within its tenant, the tenant and a revision. */
  private static TableDescriptor describeTable(KeyKind kind) {
    return createTable(
        List.of(2, 1),
        List.of(3, 0),
        SqlType.BIGINT,
        SqlType.INTEGER,
        kind.getType(),
        SqlType.BIGINT);
  }

  /** The stored order follows neither key column. */
  private static List<Object> createKeyedRow(KeyKind kind, int number, long revision) {
    long keyNumber = number * 7919L % ROW_COUNT;
    return createRow(
        (long) number,
        keyNumber / TENANT_COUNT,
        kind.createKey(keyNumber % TENANT_COUNT),
        revision);
  }

  private static ScanRequest createLookup(TableDescriptor table, List<List<Object>> rows) {
    return ScanRequest.createKeyLookup(
        table,
        ALL_ORDINALS,
        createBatch(table.getColumnTypes(), rows).selectColumns(new int[] {2, 1}));
  }

  private TestShard createShard(ClusterVersion version) {
    TestShard shard = new TestShard(directory);
    shard.store.raiseClusterVersion(version);
    return shard;
  }

  @ParameterizedTest
  @EnumSource
  void findsRowsAndDuplicatesBesideUpdatesAndCompactions(KeyKind kind) {
    TableDescriptor table = describeTable(kind);
    Random random = new Random(1);
    long[] revisions = new long[ROW_COUNT];
    try (TestShard shard = createShard(ClusterVersion.V5)) {
      // The merged segment has the earlier format, without an index on the whole key.
      shard.write(table, createRows(0, 20_000, number -> createKeyedRow(kind, number, 0)));
      shard.apply(new ShardCommand.Compact(0, table.tableId(), new long[] {0}, 0, -1));
      shard.runBackgroundTasks();
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      shard.write(table, createRows(20_000, ROW_COUNT, number -> createKeyedRow(kind, number, 0)));
      for (int keyCount : new int[] {1, 400, 30, 500, 3, 3000, 200, 20_000, 2, 500, 40}) {
        int[] numbers = random.ints(0, ROW_COUNT).distinct().limit(keyCount).toArray();
        List<List<Object>> oldRows =
            IntStream.of(numbers).mapToObj(n -> createKeyedRow(kind, n, revisions[n])).toList();
        List<List<Object>> newRows =
            IntStream.of(numbers).mapToObj(n -> createKeyedRow(kind, n, ++revisions[n])).toList();
        Map<Object, Long> rowIdsByNumber = shard.readRowIds(table);
        long[] rowIds =
            IntStream.of(numbers).mapToLong(n -> rowIdsByNumber.get((long) n)).toArray();

        TransactionId rejected = shard.begin();
        List<Object> duplicate = newRows.getLast();
        assertThat(
                shard
                    .prepare(rejected, table, newRows, Arrays.copyOf(rowIds, keyCount - 1))
                    .toString())
            .contains("(" + duplicate.get(2) + ", " + duplicate.get(1) + ") already exists");
        shard.abort(rejected);
        shard.setHorizon(shard.version);
        shard.write(table, newRows, rowIds);
        shard.compactFully();

        ScanRequest lookup = createLookup(table, newRows);
        assertIncludesRows(readRows(shard.startScan(lookup, shard.version - 1)), oldRows);
        assertIncludesRows(shard.scan(lookup), newRows);
      }
    }
  }

  /** A lookup may return further rows, but not another version of a requested one. */
  private static void assertIncludesRows(List<List<Object>> actual, List<List<Object>> expected) {
    Set<Object> numbers = expected.stream().map(List::getFirst).collect(Collectors.toSet());
    assertSameRows(
        actual.stream().filter(row -> numbers.contains(row.getFirst())).toList(), expected);
  }

  @ParameterizedTest
  @EnumSource
  void returnsFewOtherCombinationsFromSegmentsAndRecentRows(KeyKind kind) {
    TableDescriptor table = describeTable(kind);
    List<List<Object>> rows = createRows(0, ROW_COUNT, number -> createKeyedRow(kind, number, 0));
    try (TestShard shard = createShard(ClusterVersion.LATEST)) {
      shard.write(table, rows.subList(0, ROW_COUNT - 4000));
      for (int start = ROW_COUNT - 4000; start < ROW_COUNT; start += 400) {
        shard.write(table, rows.subList(start, start + 400));
      }
      List<List<Object>> expected =
          new Random(1).ints(0, ROW_COUNT).distinct().limit(200).mapToObj(rows::get).toList();
      List<List<Object>> actual = shard.scan(createLookup(table, expected));
      assertIncludesRows(actual, expected);
      // The values of the two columns have about 18,000 combinations.
      assertThat(actual.size()).isLessThan(210);
    }
  }

  @ParameterizedTest
  @EnumSource
  void visitsOnlyTheBlocksOfFilteredKeys(KeyKind kind) {
    TableDescriptor table = describeTable(kind);
    List<List<Object>> rows = createRows(0, ROW_COUNT, number -> createKeyedRow(kind, number, 0));
    List<Object> tenants = List.of(kind.createKey(3), kind.createKey(150), kind.createKey(999));
    List<Object> numbers = List.of(7L, 250L);
    try (TestShard shard = createShard(ClusterVersion.LATEST)) {
      shard.write(table, rows);
      ScanRequest request =
          requestMatches(
              table,
              columns ->
                  Expressions.createConjunction(
                      List.of(
                          createInList(columns.get(1), numbers),
                          createInList(columns.get(2), tenants))));
      AtomicInteger blockCount = new AtomicInteger();
      assertSameRows(
          readRows(
              shard
                  .store
                  .createReader(new ReadSnapshot(shard.version, List.of()))
                  .scan(request, blockCount::incrementAndGet)),
          rows.stream()
              .filter(row -> numbers.contains(row.get(1)) && tenants.contains(row.get(2)))
              .toList());
      // The table has 30 blocks.
      assertThat(blockCount).hasValueBetween(1, 6);
    }
  }

  private static Expression createInList(Column column, List<Object> values) {
    return new InList(
        column, values.stream().map(value -> new Constant(column.type(), value)).toList());
  }

  @Test
  void findsKeysThroughBanks() {
    KeyKind kind = KeyKind.TEXT;
    TableDescriptor table = describeTable(kind);
    List<List<Object>> rows = createRows(0, ROW_COUNT, number -> createKeyedRow(kind, number, 0));
    long initialBytes = KeyBank.getTotalBytes();
    try (TestShard shard = createShard(ClusterVersion.LATEST)) {
      for (int start = 0; start < ROW_COUNT; start += 1200) {
        shard.write(table, rows.subList(start, start + 1200));
      }
      Random random = new Random(1);
      for (int round = 0; round < 50; round++) {
        List<List<Object>> expected =
            random.ints(0, ROW_COUNT).distinct().limit(100).mapToObj(rows::get).toList();
        assertIncludesRows(shard.scan(createLookup(table, expected)), expected);
        assertThat(shard.prepare(shard.begin(), table, expected.subList(0, 1)).toString())
            .contains("already exists");
      }
      assertThat(KeyBank.getTotalBytes()).isGreaterThan(initialBytes);
    }
  }
}
