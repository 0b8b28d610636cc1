package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WideRowTest {
  @TempDir Path directory;

  @Test
  void limitsBatchesAndSamplesByBytes() {
    TableDescriptor table =
        TestShard.createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.TEXT);
    List<List<Object>> rows =
        createRows(0, 1000, id -> createRow((long) id, id + "x".repeat(10_000)));
    try (TestShard shard = new TestShard(directory)) {
      shard.write(table, rows);
      assertSameRows(shard.scan(requestAll(table)), rows);
      try (BatchSource scan = shard.startScan(requestAll(table), shard.version)) {
        for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
          assertThat(batch.getRetainedBytes()).isLessThan(2L * BatchSizes.TARGET_BYTES);
        }
      }
      assertThat(shard.store.summarizeTable(table, SummaryScope.WHOLE_TABLE).sample().length)
          .isBetween(1 << 19, 1 << 21);
    }
  }

  @Test
  void rewritesASegmentWithoutTheColumnsAddedSince() throws IOException {
    TableDescriptor original = TestShard.createTable(List.of(0), List.of(), SqlType.BIGINT);
    List<Long> initialValue = Collections.nCopies(100, 7L);
    SqlType addedType = SqlType.createArray(SqlType.BIGINT);
    TableDescriptor altered =
        new TableDescriptor(
            original.tableId(),
            "public",
            "t",
            List.of(
                original.columns().getFirst(),
                new ColumnDescriptor("added", addedType, true, null)),
            TableDistribution.SHARDED,
            0,
            List.of(0),
            List.of(),
            original.getHistory().addColumn(addedType, initialValue));
    try (TestShard shard = new TestShard(directory.resolve("store"))) {
      shard.write(original, createRows(0, 4000, id -> createRow((long) id)));
      Map<Object, Long> rowIds = shard.readRowIds(original);
      shard.write(
          altered,
          List.of(createRow(4000L, initialValue)),
          LongStream.range(0, 1000).map(rowIds::get).toArray());
      shard.setHorizon(shard.version);
      assertThat(shard.logCompaction()).isTrue();
      shard.compactFully();

      assertSameRows(
          shard.scan(requestAll(altered)),
          createRows(1000, 4001, id -> createRow((long) id, initialValue)));
      shard.writeCheckpoint(directory.resolve("checkpoint"));
      try (Stream<Path> files = Files.walk(directory.resolve("checkpoint"))) {
        assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(100_000);
      }
    }
  }

  @Test
  void countsTheConstantsOfAFilterInItsCacheKey() {
    List<Constant> values = Collections.nCopies(1000, new Constant(SqlType.TEXT, "x".repeat(100)));
    var key =
        new SplittableScan.PartKey(
            1,
            1,
            PositionSet.EMPTY,
            Map.of(),
            List.of(new InList(new Column(0, "note", SqlType.TEXT), values)));
    assertThat(key.estimateBytes()).isGreaterThan(100_000);
  }
}
