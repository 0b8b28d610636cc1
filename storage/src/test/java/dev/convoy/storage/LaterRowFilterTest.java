package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CastMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No filter sees a row that is later than its snapshot. */
final class LaterRowFilterTest {
  private static final int WRITE_COUNT = 16;
  private static final int ROW_COUNT = 4000;

  @Test
  void ignoresLaterEnumLabel(@TempDir Path directory) {
    SqlType stage =
        SqlType.createEnum(new EnumType(9, "public", "stage", List.of("new"), List.of(0L)));
    TableDescriptor table = TestShard.createTable(List.of(0), List.of(0), SqlType.BIGINT, stage);
    try (TestShard shard = new TestShard(directory)) {
      for (int write = 0; write < WRITE_COUNT; write++) {
        long offset = write;
        long sortKey = write == 0 ? 0 : 1;
        shard.write(
            table,
            createRows(0, ROW_COUNT, id -> createRow((long) id * WRITE_COUNT + offset, sortKey)));
      }
      shard.compactFully();
      ScanRequest request =
          TestShard.requestMatches(
              table,
              columns ->
                  new Comparison(
                      ComparisonOperator.NOT_EQUAL,
                      new Cast(columns.get(1), SqlType.TEXT, CastMode.EXPLICIT),
                      new Constant(SqlType.TEXT, "done")));
      assertThat(TestShard.readRows(shard.startScan(request, 1))).hasSize(ROW_COUNT);
    }
  }
}
