package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.scan.ExportedSegment;
import dev.convoy.storage.segment.Chunk;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.VectorHasher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class SegmentFormatTest {
  // The checksum and the length of the header, the format version and the magic number.
  private static final int TRAILER_BYTES = 16;
  private static final int SECTIONED_VERSION = 4;

  // Its segments have position indexes, inversions and a key summary.
  static final TableDescriptor TABLE =
      createTable(
          List.of(0, 3),
          List.of(1),
          SqlType.BIGINT,
          SqlType.DATE,
          SqlType.DATE,
          SqlType.INTEGER,
          SqlType.TEXT);
  static final List<List<Object>> ROWS =
      createRows(
          0,
          9000,
          i ->
              createRow(
                  VectorHasher.hashLong(i / 30),
                  i / 3000L,
                  i / 3000L + (i % 50 == 0 ? -1 : 2),
                  i * 7L % 300,
                  "note " + i % 11));

  @TempDir Path directory;

  /** The checksums are those of the files that release 0.3.1 writes. */
  @ParameterizedTest
  @CsvSource({"3, 2, de737159b6cd59e", "5, 3, 1c7543c99cc11e1c"})
  void keepsBytesOfEarlierJobsAndConvertsTheirOutputs(
      int clusterVersion, int expectedFormatVersion, String expectedChecksum) throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("live"))) {
      shard.store.raiseClusterVersion(new ClusterVersion(clusterVersion));
      shard.write(TABLE, ROWS);
      shard.apply(new ShardCommand.Compact(0, TABLE.tableId(), new long[] {0}, 0, -1));
      shard.store.raiseClusterVersion(ClusterVersion.V6);
      shard.runBackgroundTasks();
      assertThat(shard.writeCheckpoint(directory.resolve("old")))
          .contains(new Checkpoint.File("1.segment", expectedChecksum));
      assertThat(readFormatVersion("old/1.segment")).isEqualTo(expectedFormatVersion);
      assertSameRows(shard.scan(requestAll(TABLE)), ROWS);

      shard.apply(new ShardCommand.Compact(1, TABLE.tableId(), new long[] {1}, 0, -1));
      shard.runBackgroundTasks();
      shard.writeCheckpoint(directory.resolve("new"));
      assertThat(readFormatVersion("new/2.segment")).isEqualTo(SECTIONED_VERSION);
      assertSameRows(shard.scan(requestAll(TABLE)), ROWS);
    }
  }

  @Test
  void skipsUnknownOptionalSection() {
    assertSameRows(readRows(prependSection(createSegment(), 62)), ROWS);
  }

  @Test
  void refusesUnknownRequiredSection() {
    assertFailure(prependSection(createSegment(), 61), SqlState.FEATURE_NOT_SUPPORTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5})
  void detectsCorruptFormatVersion(int formatVersion) {
    byte[] segment = createSegment();
    wrapBytes(segment).putInt(segment.length - 8, formatVersion);
    assertFailure(segment, SqlState.DATA_CORRUPTED);
  }

  private int readFormatVersion(String name) throws IOException {
    byte[] segment = Files.readAllBytes(directory.resolve(name));
    return wrapBytes(segment).getInt(segment.length - 8);
  }

  private byte[] createSegment() {
    try (TestShard shard = new TestShard(directory.resolve("live"))) {
      byte[] payload = shard.encode(TABLE, ROWS);
      return Arrays.copyOf(payload, payload.length - 1);
    }
  }

  private static byte[] prependSection(byte[] segment, int tag) {
    int headerLength = wrapBytes(segment).getInt(segment.length - 12);
    int headerOffset = segment.length - TRAILER_BYTES - headerLength;
    ByteWriter output = new ByteWriter();
    output.writeBytes(segment, 0, headerOffset);
    output.writeVarLong(tag);
    output.writeVarLong(Long.BYTES);
    output.writeLong(-1);
    output.writeBytes(segment, headerOffset, headerLength);
    int newLength = output.getSize() - headerOffset;
    output.writeInt(
        Chunk.computeChecksum(output.getBuffer(), headerOffset, newLength) ^ SECTIONED_VERSION);
    output.writeInt(newLength);
    output.writeBytes(segment, segment.length - 8, 8);
    return output.toByteArray();
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  private List<List<Object>> readRows(byte[] segment) {
    List<List<Object>> rows = new ArrayList<>();
    ExportedSegment.readRows(
        segment,
        new RoaringBitmap(),
        TABLE,
        directory.resolve("read"),
        batch -> {
          for (int row = 0; row < batch.getRowCount(); row++) {
            rows.add(batch.getRow(row));
          }
        });
    return rows;
  }

  private void assertFailure(byte[] segment, SqlState expectedState) {
    assertThatThrownBy(() -> readRows(segment))
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.getState()).isEqualTo(expectedState));
  }
}
