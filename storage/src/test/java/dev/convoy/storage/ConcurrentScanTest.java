package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Scans on several threads while transfers commit, the horizon advances and compactions replace
 * segments.
 */
class ConcurrentScanTest {
  private static final TableDescriptor TABLE =
      createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.BIGINT);
  private static final int ROW_COUNT = 8000;
  private static final int UPDATED_ROW_COUNT = 200;

  @Test
  void seesEveryRowOnceAndAConstantSum(@TempDir Path directory) {
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (TestShard shard = new TestShard(directory);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      shard.write(TABLE, createRows(0, ROW_COUNT, i -> createRow((long) i, 0L)));
      List<CompletableFuture<Integer>> readers =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> scanRepeatedly(shard, isWriting), threads))
              .limit(3)
              .toList();
      List<CompletableFuture<Void>> compactions = new ArrayList<>();
      Random random = new Random(1);
      try {
        for (long round = 1; round <= 600; round++) {
          long amount = round;
          int start = 2 * random.nextInt((ROW_COUNT - UPDATED_ROW_COUNT) / 2);
          Map<Object, Long> rowIds = shard.readRowIds(TABLE);
          shard.write(
              TABLE,
              createRows(
                  start,
                  start + UPDATED_ROW_COUNT,
                  i -> createRow((long) i, i % 2 == 0 ? amount : -amount)),
              LongStream.range(start, start + UPDATED_ROW_COUNT).map(rowIds::get).toArray());
          shard.setHorizon(shard.version - 1);
          shard.logCompaction();
          for (Runnable task = shard.backgroundTasks.poll();
              task != null;
              task = shard.backgroundTasks.poll()) {
            compactions.add(CompletableFuture.runAsync(task, threads));
          }
        }
      } finally {
        isWriting.set(false);
      }
      compactions.forEach(CompletableFuture::join);
      assertThat(compactions).hasSizeGreaterThan(10);
      assertThat(readers.stream().mapToInt(CompletableFuture::join).sum()).isPositive();
      assertThat(shard.corruptions).isEmpty();
    }
  }

  private static int scanRepeatedly(TestShard shard, AtomicBoolean isWriting) {
    int scanCount = 0;
    while (isWriting.get()) {
      try {
        List<List<Object>> rows =
            readRows(shard.startScan(requestAll(TABLE), shard.store.getResolvedVersion()));
        assertThat(rows).hasSize(ROW_COUNT);
        assertThat(rows.stream().map(List::getFirst).distinct().count()).isEqualTo(ROW_COUNT);
        assertThat(rows.stream().mapToLong(row -> (Long) row.getLast()).sum()).isZero();
        scanCount++;
      } catch (SqlException e) {
        assertThat(e.getState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
      }
    }
    return scanCount;
  }
}
