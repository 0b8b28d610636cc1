package dev.convoy.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.TestContexts;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ConstantVector;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SortMemoryTest {
  private static final int RUN_COUNT = 40;
  private static final int ROW_BYTES = 1 << 20;

  @Test
  void finishedRunsRetainNoWriteBuffer(@TempDir Path directory) {
    Column column = new Column(0, "note", SqlType.TEXT);
    Batch row = new Batch(1, ConstantVector.of(SqlType.TEXT, "x".repeat(ROW_BYTES), 1));
    AtomicLong heapBytesAtEnd = new AtomicLong();
    BatchSource end =
        Concatenation.defer(
            () -> {
              heapBytesAtEnd.set(measureLiveHeapBytes());
              return BatchSource.of(List.of());
            },
            () -> {});
    BatchSource input =
        Concatenation.of(List.of(BatchSource.of(Collections.nCopies(RUN_COUNT, row)), end));
    long heapBytesAtStart = measureLiveHeapBytes();
    try (BatchSource sorted =
        SortOperator.create(
            input,
            List.of(column),
            List.of(new SortKey(column, true, true)),
            TestContexts.createStandalone(1, directory))) {
      assertThat(sorted.readBatch()).isNotNull();
    }
    assertThat(heapBytesAtEnd.get()).isBetween(1L, heapBytesAtStart + RUN_COUNT * ROW_BYTES / 2);
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
