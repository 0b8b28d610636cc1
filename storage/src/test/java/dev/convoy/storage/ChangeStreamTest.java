package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compaction under updates whose rows arrive with mixed days. */
class ChangeStreamTest {
  private static final TableDescriptor TABLE =
      createTable(
          List.of(), List.of(1), SqlType.BIGINT, SqlType.TIMESTAMP, SqlType.BIGINT, SqlType.BIGINT);
  private static final int DAY_COUNT = 8;
  private static final int ROWS_PER_DAY = 83_000;
  private static final int ROUND_COUNT = 120;
  private static final int ROWS_PER_ROUND = 4000;
  private static final int ROWS_PER_STATEMENT = 500;

  private final Random random = new Random(1);
  private final long[] rowIdsByKey = new long[DAY_COUNT * ROWS_PER_DAY];
  private long nextRowId = 1;

  @TempDir Path directory;

  @Test
  void returnsUpdatedRowsToTheirDaysWithBoundedWriteAmplification() throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("leader"));
        TestShard follower = new TestShard(directory.resolve("follower"))) {
      loadDays(shard);
      long loadedBytes = shard.store.getStoredBytes();
      long previousVersion = shard.version;
      long[] previousRowIds = rowIdsByKey.clone();
      for (int round = 0; round < ROUND_COUNT; round++) {
        shard.setHorizon(previousVersion);
        shard.logCompaction();
        previousVersion = shard.version;
        previousRowIds = rowIdsByKey.clone();
        // These deletes must move to the outputs of the logged jobs.
        updateRows(shard);
        shard.runBackgroundTasks();
      }
      assertRowIds(shard, shard.version, rowIdsByKey);
      assertRowIds(shard, previousVersion, previousRowIds);
      assertThat(shard.log)
          .anyMatch(
              command -> command instanceof ShardCommand.Compact job && job.splitValues() != null);
      long changedBytes = loadedBytes * ROUND_COUNT * ROWS_PER_ROUND / rowIdsByKey.length;
      assertThat(shard.store.getDeletedBytes()).isLessThan(15 * changedBytes);
      List<Checkpoint.File> files = listSegmentFiles(shard, "leaderFiles");
      assertThat(files).hasSizeLessThan(5 * DAY_COUNT);

      // The follower starts its jobs after the whole log and a restore.
      shard.log.forEach(follower::apply);
      follower.writeCheckpoint(directory.resolve("queued"));
      follower.store.restoreCheckpoint(directory.resolve("queued"));
      follower.runBackgroundTasks();
      assertThat(listSegmentFiles(follower, "followerFiles")).isEqualTo(files);
      assertRowIds(follower, shard.version, rowIdsByKey);
    }
  }

  @Test
  void delaysWritesWhileJobsAreOverdue() {
    try (TestShard shard = new TestShard(directory)) {
      loadDays(shard);
      for (int round = 0; round < 12; round++) {
        updateRows(shard);
        shard.store.updateWriteDelay();
        shard.logCompaction();
        assertThat(shard.store.computeWriteDelay(1 << 20).isZero()).isEqualTo(round < 4);
      }
      assertThat(shard.store.computeWriteDelay(1 << 20)).isEqualTo(Duration.ofSeconds(1));
      shard.compactFully();
      IntStream.range(0, 7).forEach(_ -> shard.store.updateWriteDelay());
      assertThat(shard.store.computeWriteDelay(1 << 20)).isZero();
    }
  }

  private void loadDays(TestShard shard) {
    for (int day = 0; day < DAY_COUNT; day++) {
      writeKeys(shard, IntStream.range(day * ROWS_PER_DAY, (day + 1) * ROWS_PER_DAY).toArray());
    }
  }

  /** Two thirds of the updates go to the last week. */
  private void updateRows(TestShard shard) {
    for (int count = 0; count < ROWS_PER_ROUND; count += ROWS_PER_STATEMENT) {
      writeKeys(
          shard,
          IntStream.generate(
                  () ->
                      random.nextInt(
                          random.nextInt(3) == 0 ? 0 : rowIdsByKey.length - 7 * ROWS_PER_DAY,
                          rowIdsByKey.length))
              .distinct()
              .limit(ROWS_PER_STATEMENT)
              .toArray());
    }
  }

  /** Row ids follow the sort order, so the last keys of a day have the NULL times. */
  private void writeKeys(TestShard shard, int[] keys) {
    shard.write(
        TABLE,
        Arrays.stream(keys)
            .mapToObj(
                key ->
                    createRow(
                        (long) key,
                        key % ROWS_PER_DAY >= ROWS_PER_DAY - 80
                            ? null
                            : key * Interval.MICROSECONDS_PER_DAY / ROWS_PER_DAY,
                        random.nextLong(),
                        random.nextLong()))
            .toList(),
        Arrays.stream(keys)
            .mapToLong(key -> rowIdsByKey[key])
            .filter(rowId -> rowId > 0)
            .toArray());
    Arrays.stream(keys).forEach(key -> rowIdsByKey[key] = nextRowId++);
  }

  private static void assertRowIds(TestShard shard, long version, long[] expected) {
    List<List<Object>> rows =
        readRows(
            shard.startScan(
                ScanRequest.createUnfiltered(TABLE, List.of(0, TableDescriptor.ROW_ID_ORDINAL)),
                version));
    assertThat(rows.size()).isEqualTo(expected.length);
    long[] actual = new long[expected.length];
    rows.forEach(row -> actual[Math.toIntExact((Long) row.getFirst())] = (Long) row.getLast());
    assertThat(Arrays.mismatch(actual, expected))
        .as("the first key with a wrong row id")
        .isEqualTo(-1);
  }

  private List<Checkpoint.File> listSegmentFiles(TestShard shard, String name) throws IOException {
    return shard.writeCheckpoint(directory.resolve(name)).stream()
        .filter(file -> file.name().matches("\\d+\\.segment"))
        .toList();
  }
}
