package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
