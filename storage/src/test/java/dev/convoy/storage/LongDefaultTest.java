package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The default of an added column is not copied into each of many recent rows. */
final class LongDefaultTest {
  private static final String DEFAULT = "x".repeat(4000);
  private static final int ROW_COUNT = 30_000;
  private static final long DEFAULT_BYTES = (long) ROW_COUNT * DEFAULT.length();
  private static final TableDescriptor ORIGINAL =
      TestShard.createTable(List.of(0), List.of(), SqlType.BIGINT);
  private static final TableDescriptor ALTERED =
      TestShard.addColumn(ORIGINAL, SqlType.TEXT, DEFAULT);

  @TempDir Path directory;

  /** Half of the rows without the column precede the first commit with it, and half follow it. */
  private static void load(TestShard shard) {
    TransactionId load = shard.begin();
    for (int start = 0; start < ROW_COUNT; start += 500) {
      if (start == ROW_COUNT / 2) {
        shard.write(ALTERED, List.of(createRow(-1L, "first")));
        shard.write(ALTERED, List.of(createRow(-2L, "second")));
      }
      assertThat(
              shard.prepare(
                  load, ORIGINAL, createRows(start, start + 500, id -> createRow((long) id))))
          .isEqualTo(CommandResult.ACCEPTED);
    }
    shard.commit(load);
  }

  private static void checkRows(TestShard shard) {
    long rowCount = 0;
    try (BatchSource scan = shard.startScan(requestAll(ALTERED), shard.version)) {
      for (Batch batch; (batch = scan.readBatch()) != null; rowCount += batch.getRowCount()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          long id = (Long) batch.getVector(0).getValue(row);
          assertThat(batch.getVector(1).getValue(row))
              .isEqualTo(id == -1 ? "first" : id == -2 ? "second" : DEFAULT);
        }
      }
    }
    assertThat(rowCount).isEqualTo(ROW_COUNT + 2);
  }

  @Test
  void storesDefaultOnceOnTheHeapAndInCheckpoint() throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("work"))) {
      load(shard);
      assertThat(shard.store.estimateWriteHeapBytes()).isLessThan(DEFAULT_BYTES / 20);
      Path checkpoint = directory.resolve("checkpoint");
      assertThat(
              shard.writeCheckpoint(checkpoint).stream()
                  .mapToLong(file -> checkpoint.resolve(file.name()).toFile().length())
                  .sum())
          .isLessThan(DEFAULT_BYTES / 20);
      shard.store.restoreCheckpoint(checkpoint);
      assertThat(shard.store.estimateWriteHeapBytes()).isLessThan(DEFAULT_BYTES / 20);
      checkRows(shard);
    }
  }

  @Test
  void countsDigitsOfNumericDefaultInSample() {
    TableDescriptor altered =
        TestShard.addColumn(ORIGINAL, SqlType.NUMERIC, new BigDecimal("7".repeat(20_000)));
    try (TestShard shard = new TestShard(directory)) {
      shard.write(ORIGINAL, createRows(0, 3000, id -> createRow((long) id)));
      assertThat(RecordCodec.encode(shard.store.summarizeTable(altered, SummaryScope.WHOLE_TABLE)))
          .hasSizeLessThan(2 << 20);
    }
  }

  @Test
  void flushesInBoundedPartsAlikeOnAllReplicas() throws IOException {
    try (TestShard leader = new TestShard(directory.resolve("leader"));
        TestShard follower = new TestShard(directory.resolve("follower"))) {
      load(leader);
      leader.writeCheckpoint(directory.resolve("checkpoint"));
      leader.store.restoreCheckpoint(directory.resolve("checkpoint"));
      leader.compactFully();
      assertThat(leader.log)
          .filteredOn(
              command ->
                  command instanceof ShardCommand.Compact flush && flush.recentRowsVersion() > 0)
          .hasSizeGreaterThanOrEqualTo(3);
      checkRows(leader);
      leader.log.forEach(follower::apply);
      follower.runBackgroundTasks();
      assertThat(follower.writeCheckpoint(directory.resolve("followerFiles")))
          .isEqualTo(leader.writeCheckpoint(directory.resolve("leaderFiles")));
    }
  }
}
