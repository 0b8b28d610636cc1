package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestMatches;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManySegmentsTest {
  private static final TableDescriptor TABLE =
      createTable(List.of(0), List.of(1), SqlType.BIGINT, SqlType.DATE, SqlType.INTEGER);
  @TempDir Path directory;

  private static List<List<Object>> createDay(int day, int rowCount) {
    return createRows(
        day * rowCount,
        (day + 1) * rowCount,
        i -> createRow((long) i, (long) day, day == 7 ? null : (long) day));
  }

  private static ScanRequest requestDay(long day) {
    return requestMatches(
        TABLE,
        columns ->
            new Comparison(
                ComparisonOperator.EQUAL, columns.get(1), new Constant(SqlType.DATE, day)));
  }

  @Test
  void mergesWholeDays() {
    try (TestShard shard = new TestShard(directory)) {
      for (int day = 0; day < 5; day++) {
        List<List<Object>> rows = createDay(day, 78_000);
        for (int start = 0; start < rows.size(); start += 19_500) {
          shard.write(TABLE, rows.subList(start, start + 19_500));
        }
      }
      shard.compactFully();
      try (SplittableScan scan =
          (SplittableScan) shard.startScan(TestShard.requestAll(TABLE), shard.version)) {
        assertThat(scan.detachParts(1))
            .extracting(SplittableScan.Part::getStoredRowCount)
            .containsExactly(78_000, 156_000, 156_000);
      }
    }
  }

  @Test
  void findsRowsAndKeysOfSegmentsLoadedInAnyOrder() {
    List<Integer> days = new ArrayList<>(IntStream.range(0, 600).boxed().toList());
    Collections.shuffle(days, new Random(1));
    try (TestShard shard = new TestShard(directory)) {
      days.forEach(day -> shard.write(TABLE, createDay(day, 512)));
      Map<Object, Long> rowIds = shard.readRowIds(TABLE);
      shard.write(
          TABLE, List.of(), days.stream().mapToLong(day -> rowIds.get(day * 512L)).toArray());
      for (int pass = 0; pass < 2; pass++) {
        for (int day : days) {
          assertSameRows(shard.scan(requestDay(day)), createDay(day, 512).subList(1, 512));
          assertThat(shard.prepare(shard.begin(), TABLE, createDay(day, 512).subList(5, 6)))
              .isInstanceOf(CommandResult.Failed.class);
        }
        assertThat(shard.scan(requestMatches(TABLE, columns -> new IsNull(columns.get(2)))))
            .hasSize(511);
        shard.compactFully();
      }
    }
  }
}
