package dev.convoy.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.io.BoxedValueCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ObjectVector;
import java.math.BigDecimal;
import java.util.UUID;
import java.util.function.IntToLongFunction;

/** Decodes the blocks of the formats that have no codes. See {@link ColumnFormat#hasCodes}. */
final class UncodedBlocks {
  private UncodedBlocks() {}

  /**
   * Decodes a block into {@code values}, which has the block's row count and NULLs.
   *
   * @param scratch has at least one element per row
   */
  static void decodeBlock(
      ColumnFormat format,
      LongBlockCodec codec,
      ByteReader input,
      FlatVector values,
      long[] scratch) {
    int rowCount = values.getRowCount();
    switch (values) {
      case BytesVector text -> decodeText(codec, input, text, scratch);
      case NumericVector numerics -> decodeNumerics(codec, input, numerics, scratch);
      case ObjectVector uuids when format == ColumnFormat.UUID ->
          decodeUuids(codec, input, uuids, scratch);
      case FlatVector boxed -> {
        boxed.clear();
        for (int row = 0; row < rowCount; row++) {
          boxed.appendValue(BoxedValueCodec.read(input));
        }
      }
    }
  }

  /**
   * Appends the UUIDs at {@code rows[start, start + count)} of a block without NULLs to {@code
   * uuids}.
   */
  static void appendUuids(
      LongBlockCodec codec,
      ByteReader input,
      int blockRowCount,
      int[] rows,
      int start,
      int count,
      FlatVector uuids) {
    IntToLongFunction highHalves = codec.readLazily(input, blockRowCount);
    IntToLongFunction lowHalves = codec.readLazily(input, blockRowCount);
    for (int i = start; i < start + count; i++) {
      uuids.appendValue(new UUID(highHalves.applyAsLong(rows[i]), lowHalves.applyAsLong(rows[i])));
    }
  }

  /** As {@link #appendUuids}, for text. {@code scratch} has the row count of the block. */
  static void appendTexts(
      LongBlockCodec codec,
      ByteReader input,
      LongVector scratch,
      int[] rows,
      int start,
      int count,
      BytesVector text) {
    long[] lengths = scratch.getValues();
    codec.read(input, lengths, scratch.getRowCount());
    long offset = input.getPosition();
    for (int i = start, row = 0; i < start + count; i++) {
      for (int end = rows[i]; row < end; row++) {
        offset += lengths[row];
      }
      text.appendBytes(input.getBuffer(), (int) offset, (int) lengths[row]);
    }
  }

  private static void decodeUuids(
      LongBlockCodec codec, ByteReader input, ObjectVector uuids, long[] highHalves) {
    long[] lowHalves = new long[uuids.getRowCount()];
    codec.read(input, highHalves, lowHalves.length);
    codec.read(input, lowHalves, lowHalves.length);
    for (int row = 0; row < lowHalves.length; row++) {
      uuids.getValues()[row] = new UUID(highHalves[row], lowHalves[row]);
    }
  }

  private static void decodeText(
      LongBlockCodec codec, ByteReader input, BytesVector text, long[] lengths) {
    int rowCount = text.getRowCount();
    codec.read(input, lengths, rowCount);
    int[] offsets = text.getOffsets();
    int byteCount = 0;
    for (int row = 0; row < rowCount; row++) {
      byteCount += (int) lengths[row];
      offsets[row + 1] = byteCount;
    }
    System.arraycopy(
        input.getBuffer(), input.skip(byteCount), text.reserveBytes(byteCount), 0, byteCount);
  }

  private static void decodeNumerics(
      LongBlockCodec codec, ByteReader input, NumericVector numerics, long[] scales) {
    int rowCount = numerics.getRowCount();
    codec.read(input, numerics.getUnscaled(), rowCount);
    codec.read(input, scales, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (scales[row] == NumericVector.WIDE) {
        numerics.setDecimal(row, (BigDecimal) requireNonNull(BoxedValueCodec.read(input)));
      } else {
        numerics.getScales()[row] = (byte) scales[row];
      }
    }
  }
}
