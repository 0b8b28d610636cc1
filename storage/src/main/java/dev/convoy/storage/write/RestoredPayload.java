package dev.convoy.storage.write;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.vector.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The payload for a segment of a backup: the file, a bitmap of the positions that are deleted at
 * once, the file's length, and the last byte of a {@linkplain PayloadEncoder payload}. Replicas do
 * not check its keys.
 */
public final class RestoredPayload {
  // The bits of a segment, and of this kind.
  private static final byte RESTORED = 2 | 64;
  private static final int TRAILER_BYTES = Integer.BYTES + 1;

  private RestoredPayload() {}

  /**
   * Returns a segment file with {@code rows}: the current columns of {@code table}, and the row
   * ids.
   */
  public static byte[] createSegmentFile(TableDescriptor table, Batch rows) {
    int columnCount = table.columns().size();
    TableDescriptor storedTable = StoredColumns.describe(table);
    Batch storedRows =
        PayloadEncoder.appendColumns(
            StoredColumns.insertDroppedColumns(
                table, rows.selectColumns(IntStream.range(0, columnCount).toArray())),
            rows.getVector(columnCount));
    byte[] payload =
        PayloadEncoder.convertToSegment(
            storedTable, PayloadEncoder.encodeIndexRows(storedTable, storedRows, false));
    return Arrays.copyOf(payload, getSegmentLength(payload));
  }

  /** {@code excludedPositions} is a serialized bitmap. */
  public static byte[] encodeSegment(byte[] segment, byte[] excludedPositions) {
    byte[] payload =
        ByteBuffer.allocate(segment.length + excludedPositions.length + TRAILER_BYTES)
            .put(segment)
            .put(excludedPositions)
            .putInt(segment.length)
            .put(RESTORED)
            .array();
    PayloadEncoder.markReinserted(payload);
    return payload;
  }

  public static RoaringBitmap decodePositions(ByteBuffer bytes) {
    RoaringBitmap positions = new RoaringBitmap();
    try {
      positions.deserialize(bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return positions;
  }

  /** Returns the length of the file at the start of any segment payload. */
  static int getSegmentLength(byte[] payload) {
    return isRestored(payload)
        ? ByteBuffer.wrap(payload).getInt(payload.length - TRAILER_BYTES)
        : payload.length - 1;
  }

  /** Returns the initial marks of any segment payload. */
  static DeleteMarks createMarks(byte[] payload, WriteStamp stamp) {
    RoaringBitmap positions =
        isRestored(payload)
            ? decodePositions(ByteBuffer.wrap(payload).position(getSegmentLength(payload)))
            : new RoaringBitmap();
    return positions.isEmpty()
        ? DeleteMarks.NONE
        : DeleteMarks.of(List.of(), List.of(new DeleteMarks.Layer(stamp, positions)));
  }

  private static boolean isRestored(byte[] payload) {
    return (payload[payload.length - 1] & RESTORED) == RESTORED;
  }
}
