package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A logged merge completes, whatever its inputs are. */
final class MergeInputTest {
  private static final int NUMERIC_COLUMN_COUNT = 20;
  private static final int NUMERIC_SEGMENT_COUNT = 16;
  private static final TableDescriptor NUMERICS =
      createTable(
          List.of(),
          List.of(),
          Collections.nCopies(NUMERIC_COLUMN_COUNT, SqlType.NUMERIC).toArray(SqlType[]::new));

  @TempDir Path directory;

  @Test
  void ignoresMergeOfDroppedTableThatLatePrepareHasCreatedAgain() {
    TableDescriptor table = createTable(List.of(), List.of(), SqlType.BIGINT);
    List<List<Object>> rows = createRows(0, 600, id -> createRow((long) id));
    try (TestShard shard = new TestShard(directory)) {
      for (int segment = 0; segment < 4; segment++) {
        shard.write(table, rows);
      }
      List<ShardCommand.Compact> merges = shard.store.planCompactions(Duration.ZERO, Duration.ZERO);
      assertThat(merges).hasSize(1);
      shard.apply(new ShardCommand.DropTable(table.tableId(), shard.version));
      shard.setHorizon(shard.version);
      shard.write(table, rows);
      merges.forEach(shard::apply);
      shard.runBackgroundTasks();
      assertThat(shard.corruptions).isEmpty();
      assertSameRows(shard.scan(requestAll(table)), rows);
    }
  }

  /** Loads values that take about 70 MB as vectors, and 5 MB at 8 bytes each. */
  private static void loadTinyNumerics(TestShard shard) {
    List<Object> row = Collections.nCopies(NUMERIC_COLUMN_COUNT, new BigDecimal("7e-200"));
    for (int segment = 0; segment < NUMERIC_SEGMENT_COUNT; segment++) {
      shard.write(NUMERICS, Collections.nCopies(2000, row));
    }
  }

  @Test
  void countsBoxedNumericsWhenItPlansMerge() {
    try (TestShard shard = new TestShard(directory)) {
      loadTinyNumerics(shard);
      assertThat(shard.store.planCompactions(Duration.ZERO, Duration.ZERO).getFirst().segmentIds())
          .hasSizeLessThan(NUMERIC_SEGMENT_COUNT / 2);
    }
  }

  @Test
  void mergesOnlyLeadingInputsOfOversizedJob() throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("work"))) {
      loadTinyNumerics(shard);
      long[] segmentIds = LongStream.range(0, NUMERIC_SEGMENT_COUNT).toArray();
      shard.apply(new ShardCommand.Compact(0, NUMERICS.tableId(), segmentIds, 0, RowLayout.NONE));
      shard.runBackgroundTasks();
      assertThat(shard.writeCheckpoint(directory.resolve("checkpoint")))
          .filteredOn(file -> file.name().endsWith(".segment"))
          .hasSizeBetween(6, 10);
      assertThat(shard.store.estimateRowCount(NUMERICS.tableId()))
          .isEqualTo(2000L * NUMERIC_SEGMENT_COUNT);
    }
  }
}
