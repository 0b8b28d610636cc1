package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class DiskFailureTest {
  private static final TableDescriptor TABLE =
      TestShard.createTable(List.of(), List.of(), SqlType.BIGINT);

  private final List<SqlException> reports = new ArrayList<>();
  @TempDir Path directory;

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs an fsync of /dev/null to fail")
  void neverRetriesFailedSync() throws IOException {
    try (Segment segment = createSegment()) {
      Path moved = Files.move(segment.getPath(), directory.resolve("moved"));
      Files.createSymbolicLink(segment.getPath(), Path.of("/dev/null"));
      assertThatThrownBy(() -> segment.sync(_ -> true)).isInstanceOf(SyncFailedException.class);
      Files.move(moved, segment.getPath(), StandardCopyOption.REPLACE_EXISTING);
      assertThatThrownBy(() -> segment.sync(_ -> true)).isInstanceOf(SyncFailedException.class);
    }
  }

  @Test
  void reportsUnreadablePageInCompiledCode() throws IOException {
    try (Segment segment = createSegment()) {
      ColumnReader reader = new ColumnReader(SqlType.BIGINT, 0);
      long sum = 0;
      for (int i = 0; i < 2_000_000; i++) {
        reader.open(segment);
        sum += reader.getMaximum(0);
      }
      assertThat(sum).isEqualTo(999L * 2_000_000);
      Files.write(segment.getPath(), new byte[0]);
      for (int i = 1; i <= 3; i++) {
        reader.open(segment);
        assertThatThrownBy(() -> reader.getMaximum(0))
            .isInstanceOf(SqlException.class)
            .hasMessageContaining("is unreadable");
        assertThat(reports).hasSize(i);
      }
    }
  }

  private Segment createSegment() {
    LongVector numbers = new LongVector(SqlType.BIGINT);
    LongStream.range(0, 1000).forEach(numbers::appendLong);
    byte[] payload = PayloadEncoder.encodeRows(TABLE, new Batch(1000, numbers), 1);
    return new SegmentFiles(directory, reports::add, () -> true)
        .create(payload, payload.length - 1);
  }
}
