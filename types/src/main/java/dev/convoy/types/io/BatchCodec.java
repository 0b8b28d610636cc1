package dev.convoy.types.io;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ObjectVector;
import dev.convoy.types.vector.TextVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes batches for exchanges and spill files: integers are bit-packed against their minimum. Not
 * a stored format.
 */
public final class BatchCodec {
  // One unaligned 8-byte read covers a value of up to 56 bits at any bit offset.
  private static final int MAX_PACKED_WIDTH = 56;

  private BatchCodec() {}

  public static void write(Batch batch, ByteWriter output) {
    output.writeVarLong(batch.getRowCount());
    for (int i = 0; i < batch.getColumnCount(); i++) {
      writeVector(batch.getVector(i).flatten(), batch.getRowCount(), output);
    }
  }

  /** Returns a batch that the caller owns. */
  public static Batch read(ByteReader input, List<SqlType> types) {
    return readInto(input, types.stream().map(FlatVector::create).toArray(FlatVector[]::new));
  }

  /** Returns a batch over {@code vectors}, which are overwritten. */
  public static Batch readInto(ByteReader input, FlatVector[] vectors) {
    int rowCount = input.readVarInt();
    for (FlatVector vector : vectors) {
      readVector(input, vector, rowCount);
    }
    return new Batch(rowCount, vectors);
  }

  private static void writeVector(FlatVector vector, int rowCount, ByteWriter output) {
    boolean[] nulls = vector.getNulls();
    output.writeBoolean(nulls != null);
    if (nulls != null) {
      writeNulls(nulls, rowCount, output);
    }
    switch (vector) {
      case LongVector longs -> writeLongs(longs.getValues(), nulls, rowCount, output);
      case DoubleVector doubles -> {
        for (int row = 0; row < rowCount; row++) {
          output.writeLong(Double.doubleToRawLongBits(doubles.getValues()[row]));
        }
      }
      case TextVector text -> {
        int[] offsets = text.getOffsets();
        long[] lengths = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
          lengths[row] = (long) offsets[row + 1] - offsets[row];
        }
        writeLongs(lengths, null, rowCount, output);
        output.writeBytes(text.getBytes(), offsets[0], offsets[rowCount] - offsets[0]);
      }
      case NumericVector numerics -> writeNumerics(numerics, rowCount, output);
      case ObjectVector objects -> {
        for (int row = 0; row < rowCount; row++) {
          BoxedValueCodec.write(objects.getValue(row), output);
        }
      }
    }
  }

  private static void readVector(ByteReader input, FlatVector vector, int rowCount) {
    vector.reset(rowCount);
    if (input.readBoolean()) {
      boolean[] nulls = vector.getWritableNulls();
      byte[] bytes = input.getBuffer();
      int offset = input.skip((rowCount + 7) >>> 3);
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = ((bytes[offset + (row >>> 3)] >>> (row & 7)) & 1) != 0;
      }
    }
    switch (vector) {
      case LongVector longs -> readLongs(input, longs.getValues(), rowCount);
      case DoubleVector doubles -> {
        for (int row = 0; row < rowCount; row++) {
          doubles.getValues()[row] = Double.longBitsToDouble(input.readLong());
        }
      }
      case TextVector text -> {
        long[] lengths = new long[rowCount];
        readLongs(input, lengths, rowCount);
        int[] offsets = text.getOffsets();
        for (int row = 0; row < rowCount; row++) {
          offsets[row + 1] = offsets[row] + (int) lengths[row];
        }
        int byteCount = offsets[rowCount];
        System.arraycopy(
            input.getBuffer(), input.skip(byteCount), text.reserveBytes(byteCount), 0, byteCount);
      }
      case NumericVector numerics -> readNumerics(input, numerics, rowCount);
      case ObjectVector objects -> {
        for (int row = 0; row < rowCount; row++) {
          Object value = BoxedValueCodec.read(input);
          if (value != null) {
            objects.getValues()[row] = value;
          }
        }
      }
    }
  }

  private static void writeNulls(boolean[] nulls, int rowCount, ByteWriter output) {
    for (int start = 0; start < rowCount; start += 8) {
      int bits = 0;
      for (int row = start; row < Math.min(start + 8, rowCount); row++) {
        bits |= (nulls[row] ? 1 : 0) << (row & 7);
      }
      output.writeByte(bits);
    }
  }

  private static void writeNumerics(NumericVector numerics, int rowCount, ByteWriter output) {
    byte[] scales = numerics.getScales();
    long[] widenedScales = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      widenedScales[row] = scales[row];
    }
    writeLongs(widenedScales, numerics.getNulls(), rowCount, output);
    writeLongs(numerics.getUnscaled(), numerics.getNulls(), rowCount, output);
    for (int row = 0; row < rowCount; row++) {
      if (scales[row] == NumericVector.WIDE && !numerics.isNull(row)) {
        BoxedValueCodec.write(numerics.getDecimal(row), output);
      }
    }
  }

  private static void readNumerics(ByteReader input, NumericVector numerics, int rowCount) {
    byte[] scales = numerics.getScales();
    long[] unscaled = numerics.getUnscaled();
    readLongs(input, unscaled, rowCount);
    for (int row = 0; row < rowCount; row++) {
      scales[row] = numerics.isNull(row) ? 0 : (byte) unscaled[row];
    }
    readLongs(input, unscaled, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (scales[row] == NumericVector.WIDE) {
        numerics.setDecimal(row, (BigDecimal) requireNonNull(BoxedValueCodec.read(input)));
      }
    }
  }

  private static void writeLongs(
      long[] values, boolean @Nullable [] nulls, int count, ByteWriter output) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      if (nulls == null || !nulls[i]) {
        minimum = Math.min(minimum, values[i]);
        maximum = Math.max(maximum, values[i]);
      }
    }
    int width = minimum > maximum ? 0 : Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    output.writeByte(width);
    if (width > MAX_PACKED_WIDTH) {
      for (int i = 0; i < count; i++) {
        output.writeLong(values[i]);
      }
      return;
    }
    output.writeVarLong(minimum > maximum ? 0 : minimum);
    if (width == 0) {
      return;
    }
    int position = output.extend(getPackedByteCount(count, width));
    byte[] bytes = output.getBuffer();
    long mask = (1L << width) - 1;
    long pending = 0;
    int pendingBitCount = 0;
    for (int i = 0; i < count; i++) {
      pending |= ((values[i] - minimum) & mask) << pendingBitCount;
      pendingBitCount += width;
      ByteWriter.LONGS.set(bytes, position, pending);
      position += pendingBitCount >>> 3;
      pending >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  private static void readLongs(ByteReader input, long[] values, int count) {
    int width = input.readByte();
    if (width > MAX_PACKED_WIDTH) {
      for (int i = 0; i < count; i++) {
        values[i] = input.readLong();
      }
      return;
    }
    long minimum = input.readVarLong();
    if (width == 0) {
      Arrays.fill(values, 0, count, minimum);
      return;
    }
    byte[] bytes = input.getBuffer();
    long bitOffset = 8L * input.skip(getPackedByteCount(count, width));
    long mask = (1L << width) - 1;
    for (int i = 0; i < count; i++, bitOffset += width) {
      values[i] =
          minimum
              + (((long) ByteWriter.LONGS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7))
                  & mask);
    }
  }

  /** Includes the padding that lets the last value be read with one 8-byte load. */
  private static int getPackedByteCount(int count, int width) {
    return Math.toIntExact((((long) (count - 1) * width) >>> 3) + Long.BYTES);
  }
}
