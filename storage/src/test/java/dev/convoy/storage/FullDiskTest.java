package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Within the disk's reserve of 256 MiB, a leader plans only the merges that free space. A logged
 * merge waits if it would take over half of the free space and leave under 64 MiB.
 */
final class FullDiskTest {
  private static final TableDescriptor TABLE = createTable(List.of(), List.of(), SqlType.BIGINT);
  private static final int SEGMENT_ROW_COUNT = 600;

  private TestShard shard;

  @BeforeEach
  void loadSegments(@TempDir Path directory) {
    shard = new TestShard(directory);
    for (int segment = 0; segment < 5; segment++) {
      shard.write(TABLE, createRows(0, SEGMENT_ROW_COUNT, id -> createRow((long) id * id)));
    }
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  private void deleteFirstRows(int rowCount) {
    shard.write(TABLE, List.of(), LongStream.rangeClosed(1, rowCount).toArray());
    shard.setHorizon(shard.version);
  }

  @Test
  void plansOnlyJobsThatFreeSpaceWithinTheReserve() {
    shard.usableDiskBytes = 200 << 20;
    assertThat(shard.logCompaction()).isFalse();
    long initialBytes = shard.store.getStoredBytes();
    deleteFirstRows(SEGMENT_ROW_COUNT / 2);
    shard.compactFully();
    assertThat(shard.store.getStoredBytes()).isLessThan(initialBytes);
    assertThat(shard.store.getDeletedBytes()).isLessThan(initialBytes / 4);
  }

  @Test
  void dropsDeadSegmentWithoutFreeSpace() {
    shard.usableDiskBytes = 0;
    long initialBytes = shard.store.getStoredBytes();
    deleteFirstRows(SEGMENT_ROW_COUNT * 3 / 2);
    shard.compactFully();
    assertThat(shard.store.getStoredBytes())
        .isEqualTo(initialBytes - shard.store.getDeletedBytes())
        .isLessThan(initialBytes);
  }

  @Test
  void defersLoggedMergeUntilThereIsSpace() {
    assertThat(shard.logCompaction()).isTrue();
    shard.usableDiskBytes = shard.store.getStoredBytes();
    shard.runBackgroundTasks();
    assertThat(shard.store.getDeletedBytes()).isZero();
    shard.usableDiskBytes = 55 << 20;
    shard.store.scheduleCompaction();
    shard.runBackgroundTasks();
    assertThat(shard.store.getDeletedBytes()).isPositive();
  }

  /** Under steady updates, a flush is due whenever the leader plans. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsDeadSegmentBesideDueFlush(boolean isPeerFull) {
    shard.store.setFullPeer(isPeerFull);
    shard.usableDiskBytes = isPeerFull ? 1L << 30 : 55 << 20;
    deleteFirstRows(SEGMENT_ROW_COUNT);
    insertRecentRows();

    assertThat(shard.logCompaction()).isTrue();
    shard.runBackgroundTasks();

    assertThat(shard.store.getDeletedBytes()).isPositive();
    assertThat(shard.store.estimateWriteHeapBytes()).isZero();
  }

  @Test
  void runsOnlyIndependentJobsBeforeDeferredMerge(@TempDir Path directory) throws IOException {
    logJob(0, 1, 2, 3, 4);
    // Rewrites the output of the first job.
    logJob(1, 5);
    deleteFirstRows(SEGMENT_ROW_COUNT);
    logJob(2, 0);
    insertRecentRows();
    assertThat(shard.logCompaction()).isTrue();

    shard.usableDiskBytes = 0;
    shard.runBackgroundTasks();
    assertThat(shard.store.getDeletedBytes()).isPositive();
    assertThat(shard.store.estimateWriteHeapBytes()).isZero();

    shard.usableDiskBytes = 1L << 30;
    shard.store.scheduleCompaction();
    shard.runBackgroundTasks();
    try (TestShard peer = new TestShard(directory.resolve("work"))) {
      shard.log.forEach(peer::apply);
      peer.runBackgroundTasks();
      assertThat(shard.writeCheckpoint(directory.resolve("deferred")))
          .isEqualTo(peer.writeCheckpoint(directory.resolve("ordered")));
    }
  }

  private void logJob(long compactionNumber, long... segmentIds) {
    shard.apply(new ShardCommand.Compact(compactionNumber, TABLE.tableId(), segmentIds, 0, -1));
  }

  private void insertRecentRows() {
    for (int write = 0; write < 21; write++) {
      shard.write(TABLE, createRows(0, 100, id -> createRow((long) id)));
    }
  }
}
