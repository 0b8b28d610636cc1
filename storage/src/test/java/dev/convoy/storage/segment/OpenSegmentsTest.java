package dev.convoy.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class OpenSegmentsTest {
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "numbers",
          List.of(new ColumnDescriptor("number", SqlType.BIGINT, false, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  @TempDir Path directory;

  @BeforeEach
  void writeSegment() throws IOException {
    byte[] payload =
        PayloadEncoder.encodeRows(
            TABLE,
            new Batch(
                1000, FlatVector.of(SqlType.BIGINT, LongStream.range(0, 1000).boxed().toList())),
            1);
    Files.write(Segment.getPath(directory, 0), Arrays.copyOf(payload, payload.length - 1));
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "reads /proc")
  void boundsMappingCount() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (int i = 0; i < OpenSegments.PROCESS_CAPACITY + 100; i++) {
      segments.add(new Segment(directory, 0, _ -> {}));
      assertThat(readMaximum(segments.getLast())).isEqualTo(999);
    }
    assertThat(readMaximum(segments.getFirst())).isEqualTo(999);
    assertThat(countMappings()).isBetween(1L, (long) OpenSegments.PROCESS_CAPACITY);
    segments.forEach(Segment::close);
    assertThat(countMappings()).isZero();
  }

  /** A release frees the decoded header together with the mapping. */
  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "reads /proc")
  void boundsColumnCountOfDecodedHeaders() throws IOException {
    OpenSegments open = new OpenSegments(100, 2);
    List<Segment> segments = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      segments.add(new Segment(directory, 0, _ -> {}));
      assertThat(readMaximum(segments.getLast())).isEqualTo(999);
      open.add(segments.getLast());
    }

    assertThat(countMappings()).isEqualTo(2);
    segments.forEach(Segment::close);
  }

  @Test
  void readsWhileAnotherThreadUnmaps() throws IOException {
    try (Segment segment = new Segment(directory, 0, _ -> {})) {
      CompletableFuture<Long> sum =
          CompletableFuture.supplyAsync(
              () ->
                  LongStream.range(0, 20_000)
                      .map(
                          _ -> {
                            segment.loadColumns(List.of(0));
                            return readMaximum(segment);
                          })
                      .sum());
      while (!sum.isDone()) {
        segment.tryRelease();
        LockSupport.parkNanos(10_000);
      }
      assertThat(sum.join()).isEqualTo(999L * 20_000);
    }
  }

  private long countMappings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(directory.toString()))
        .count();
  }

  private static long readMaximum(Segment segment) {
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, 0);
    reader.open(segment);
    return reader.getMaximum(0);
  }
}
