package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createBatch;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.BatchSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the horizon stays behind, the versions of delete marks move to disk. */
class OldSnapshotTest {
  private static final TableDescriptor TABLE =
      createTable(List.of(0), List.of(1), SqlType.BIGINT, SqlType.DATE, SqlType.BIGINT);
  private static final String MARK_FILE_NAME = "0.marks.segment";
  private static final int ROW_COUNT = 60_000;
  private static final int DELETED_ROW_COUNT = 50_000;
  private static final int ROWS_PER_DELETE = 50;
  private static final long MIDDLE_VERSION = 400;
  private static final long LIMIT_BYTES = 16 << 10;
  private static final long UNLIMITED_BYTES = 1L << 40;

  @TempDir Path directory;

  private final List<Long> deletedKeys = new ArrayList<>();

  private TestShard createShard(String name, long markLimitBytes) {
    TestShard shard = new TestShard(directory.resolve(name));
    shard.store.raiseClusterVersion(ClusterVersion.LATEST);
    shard.store.setMarkByteLimit(markLimitBytes);
    return shard;
  }

  private static List<Object> createKeyedRow(long key, long revision) {
    return createRow(key, key / 2000, revision);
  }

  /** Loads one segment at version 1, and deletes random rows. It runs no background task. */
  private void deleteRandomRows(TestShard shard) {
    shard.write(TABLE, createRows(0, ROW_COUNT, key -> createKeyedRow(key, 0)));
    shard.setHorizon(1);
    Map<Object, Long> rowIds = shard.readRowIds(TABLE);
    LongStream.range(0, ROW_COUNT).forEach(deletedKeys::add);
    Collections.shuffle(deletedKeys, new Random(1));
    for (int start = 0; start < DELETED_ROW_COUNT; start += ROWS_PER_DELETE) {
      shard.write(
          TABLE,
          List.of(),
          deletedKeys.subList(start, start + ROWS_PER_DELETE).stream()
              .mapToLong(rowIds::get)
              .toArray());
    }
  }

  private List<List<Object>> listExpectedRows(long version) {
    return deletedKeys.stream()
        .skip((version - 1) * ROWS_PER_DELETE)
        .map(key -> createKeyedRow(key, 0))
        .toList();
  }

  private void assertReadable(TestShard shard, long... versions) {
    for (long version : versions) {
      assertSameRows(
          readRows(shard.startScan(requestAll(TABLE), version)), listExpectedRows(version));
    }
  }

  private long countFiles(String name) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(name))) {
      return files.count();
    }
  }

  private static void assertCorrupt(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
  }

  @Test
  void boundsHeapAndDeletesFileAfterHorizonAndScans() throws IOException {
    try (TestShard shard = createShard("live", LIMIT_BYTES)) {
      deleteRandomRows(shard);
      assertThat(shard.store.estimateWriteHeapBytes()).isLessThan(5 * LIMIT_BYTES);
      assertThat(countFiles("live")).isEqualTo(2);
      assertReadable(shard, 1, 2, MIDDLE_VERSION, shard.version);

      BatchSource scan = shard.startScan(requestAll(TABLE), MIDDLE_VERSION / 2);
      shard.setHorizon(shard.version);
      shard.store.scheduleCompaction();
      shard.runBackgroundTasks();
      assertSameRows(readRows(scan), listExpectedRows(MIDDLE_VERSION / 2));
      assertThat(countFiles("live")).isEqualTo(1);
      assertReadable(shard, shard.version);
    }
    assertThat(countFiles("live")).isZero();
  }

  @Test
  void loadsCheckpointOfLargerHeapWithinLimit() throws IOException {
    try (TestShard writer = createShard("writer", UNLIMITED_BYTES);
        TestShard reader = createShard("reader", LIMIT_BYTES)) {
      deleteRandomRows(writer);
      assertThat(writer.store.estimateWriteHeapBytes()).isGreaterThan(12L * DELETED_ROW_COUNT);
      writer.writeCheckpoint(directory.resolve("checkpoint"));
      reader.store.restoreCheckpoint(directory.resolve("checkpoint"));
      assertThat(reader.store.estimateWriteHeapBytes()).isLessThan(LIMIT_BYTES);
      assertReadable(reader, 1, MIDDLE_VERSION, writer.version);

      reader.version = writer.version;
      reader.setHorizon(reader.version);
      reader.store.scheduleCompaction();
      reader.runBackgroundTasks();
      assertThat(countFiles("reader")).isEqualTo(1);
    }
  }

  @Test
  void deletesFileWithItsSegmentAndKeepsVersionsInMerge() throws IOException {
    try (TestShard shard = createShard("live", LIMIT_BYTES)) {
      deleteRandomRows(shard);
      shard.setHorizon(MIDDLE_VERSION);
      shard.apply(new ShardCommand.Compact(0, TABLE.tableId(), new long[] {0}, 0, -1));
      shard.runBackgroundTasks();
      assertThat(shard.store.estimateWriteHeapBytes()).isLessThan(LIMIT_BYTES);
      assertThat(countFiles("live")).isEqualTo(2);
      assertReadable(shard, MIDDLE_VERSION, MIDDLE_VERSION + 1, 2 * MIDDLE_VERSION, shard.version);
      shard.apply(new ShardCommand.DropTable(TABLE.tableId(), shard.version));
      shard.setHorizon(shard.version);
      assertThat(countFiles("live")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOnlyTheReadsThatNeedCorruptFile(boolean isHeaderCorrupt) throws IOException {
    try (TestShard shard = createShard("live", LIMIT_BYTES)) {
      deleteRandomRows(shard);
      Path checkpoint = directory.resolve("checkpoint");
      Checkpoint.File file =
          shard.writeCheckpoint(checkpoint).stream()
              .filter(candidate -> candidate.name().equals(MARK_FILE_NAME))
              .findFirst()
              .orElseThrow();
      assertThat(Checkpoint.isIntact(checkpoint, file)).isTrue();
      byte[] bytes = Files.readAllBytes(checkpoint.resolve(MARK_FILE_NAME));
      bytes[isHeaderCorrupt ? bytes.length - 20 : bytes.length / 2] ^= 1;
      Files.delete(checkpoint.resolve(MARK_FILE_NAME));
      Files.write(checkpoint.resolve(MARK_FILE_NAME), bytes);
      assertThat(Checkpoint.isIntact(checkpoint, file)).isFalse();
      if (isHeaderCorrupt) {
        assertCorrupt(() -> shard.store.restoreCheckpoint(checkpoint));
        assertThat(countFiles("live")).isEqualTo(2);
      }

      shard.hasPeers = false;
      shard.store.restoreCheckpoint(checkpoint);
      assertCorrupt(() -> assertReadable(shard, MIDDLE_VERSION));
      assertThat(shard.corruptions).isNotEmpty();
      shard.apply(new ShardCommand.Compact(0, TABLE.tableId(), new long[] {0}, 0, -1));
      shard.compactFully();
      shard.writeCheckpoint(directory.resolve("later"));
      shard.store.restoreCheckpoint(directory.resolve("later"));
      assertReadable(shard, 1, shard.version);

      shard.setHorizon(shard.version);
      shard.store.scheduleCompaction();
      shard.compactFully();
      assertThat(shard.writeCheckpoint(directory.resolve("last")))
          .extracting(Checkpoint.File::name)
          .containsExactly("2.segment", "manifest");
      assertReadable(shard, shard.version);
    }
  }

  @Test
  void replaysRangeDeleteWithoutReadingOlderMarkFile() throws IOException {
    try (TestShard shard = createShard("live", LIMIT_BYTES)) {
      deleteRandomRows(shard);
      Path checkpoint = directory.resolve("checkpoint");
      shard.writeCheckpoint(checkpoint);
      Files.delete(checkpoint.resolve(MARK_FILE_NAME));
      Files.createFile(checkpoint.resolve(MARK_FILE_NAME));
      shard.hasPeers = false;
      shard.store.restoreCheckpoint(checkpoint);
      List<List<Object>> expectedRows =
          listExpectedRows(shard.version).stream().filter(row -> (long) row.get(1) > 3).toList();

      TransactionId transaction = shard.begin();
      DeletedRange range = new DeletedRange(1, 0, 3, shard.version);
      shard.apply(
          new ShardCommand.Prepare(
              transaction, 0, 0, TABLE, new long[0], 0, new byte[0], new long[0], false, range));
      shard.commit(transaction);

      assertThat(shard.store.hasDamagedTable()).isFalse();
      assertSameRows(readRows(shard.startScan(requestAll(TABLE), shard.version)), expectedRows);
    }
  }

  /** The follower keeps all marks on its heap, and must give the same results and segments. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesModelAndReplicaWithoutFiles(long seed) throws IOException {
    Random random = new Random(seed);
    int keyCount = 8000;
    try (TestShard leader = createShard("leader", 1);
        TestShard follower = createShard("follower", UNLIMITED_BYTES)) {
      List<Map<Object, List<Object>>> versions = new ArrayList<>(List.of(Map.of()));
      List<CommandResult> results = new ArrayList<>();
      Map<Object, Long> staleRowIds = Map.of();
      int markFileCount = 0;
      for (int step = 0; step < 700; step++) {
        long oldVersion = random.nextLong(leader.store.getHorizon(), leader.version + 1);
        List<Long> keys =
            random
                .longs(step == 0 ? 4 * keyCount : random.nextInt(1, 120), 0, keyCount)
                .distinct()
                .boxed()
                .toList();
        switch (step == 0 ? Integer.MAX_VALUE : random.nextInt(20)) {
          case 0 -> leader.setHorizon(random.nextInt(8) == 0 ? oldVersion : 0);
          case 1 -> leader.logCompaction();
          case 2 -> {
            leader.store.scheduleCompaction();
            leader.runBackgroundTasks();
          }
          case 3 -> {
            Path checkpoint = directory.resolve("checkpoint" + step);
            markFileCount +=
                (int)
                    leader.writeCheckpoint(checkpoint).stream()
                        .filter(OldSnapshotTest::isMarkFile)
                        .count();
            leader.store.restoreCheckpoint(checkpoint);
          }
          case 4, 5 -> assertSnapshot(leader, versions, oldVersion, keys, random);
          case 6 -> {
            TransactionId transaction = leader.begin();
            results.add(
                leader.prepare(transaction, TABLE, List.of(), findRowIds(staleRowIds, keys)));
            leader.abort(transaction);
            staleRowIds = random.nextInt(4) == 0 ? leader.readRowIds(TABLE) : staleRowIds;
          }
          default -> {
            List<List<Object>> rows =
                keys.stream().map(key -> createKeyedRow(key, versions.size())).toList();
            TransactionId transaction = leader.begin();
            results.add(
                leader.prepare(
                    transaction, TABLE, rows, findRowIds(leader.readRowIds(TABLE), keys)));
            // A round meets the pending marks.
            leader.runBackgroundTasks();
            leader.commit(transaction);
            versions.add(new HashMap<>(versions.getLast()));
            rows.forEach(row -> versions.getLast().put(row.getFirst(), row));
          }
        }
      }
      leader.runBackgroundTasks();
      assertThat(markFileCount).isGreaterThan(10);
      assertThat(results).contains(new CommandResult.Conflict());

      List<CommandResult> replayedResults = new ArrayList<>();
      for (ShardCommand command : leader.log) {
        CommandResult result = follower.apply(command);
        if (command instanceof ShardCommand.Prepare) {
          replayedResults.add(result);
        }
      }
      follower.runBackgroundTasks();
      assertThat(replayedResults).isEqualTo(results);
      assertThat(listSegments(follower, "followerFiles"))
          .containsExactlyInAnyOrderElementsOf(listSegments(leader, "leaderFiles"));
    }
    assertThat(countFiles("leader")).isZero();
  }

  private static long[] findRowIds(Map<Object, Long> rowIds, List<Long> keys) {
    return keys.stream().filter(rowIds::containsKey).mapToLong(rowIds::get).toArray();
  }

  private static boolean isMarkFile(Checkpoint.File file) {
    return file.name().contains(".marks.");
  }

  private List<Checkpoint.File> listSegments(TestShard shard, String name) throws IOException {
    return shard.writeCheckpoint(directory.resolve(name)).stream()
        .filter(file -> Checkpoint.isSegmentFile(file.name()) && !isMarkFile(file))
        .toList();
  }

  /** Checks a scan, a lookup, and the changes that a resharding would copy. */
  private static void assertSnapshot(
      TestShard shard,
      List<Map<Object, List<Object>>> versions,
      long version,
      List<Long> keys,
      Random random) {
    Map<Object, List<Object>> rows = versions.get((int) version);
    assertSameRows(readRows(shard.startScan(requestAll(TABLE), version)), rows.values());
    ScanRequest lookup =
        ScanRequest.createKeyLookup(
            TABLE,
            List.of(0, 1, 2),
            createBatch(List.of(SqlType.BIGINT), keys.stream().map(List::<Object>of).toList()));
    assertSameRows(
        readRows(shard.startScan(lookup, version)),
        keys.stream().filter(rows::containsKey).map(rows::get).toList());
    long baseVersion = random.nextLong(shard.store.getHorizon(), version + 1);
    ReadSnapshot removals =
        new ReadSnapshot(version, List.of(), null, 0, 0, new RowChanges.RemovedSince(baseVersion));
    assertSameRows(
        readRows(shard.store.createReader(removals).scan(requestAll(TABLE))),
        versions.get((int) baseVersion).values().stream()
            .filter(row -> !row.equals(rows.get(row.getFirst())))
            .toList());
  }
}
