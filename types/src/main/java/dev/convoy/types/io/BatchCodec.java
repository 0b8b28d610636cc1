package dev.convoy.types.io;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ObjectVector;
import dev.convoy.types.vector.Vector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/** Encodes batches for exchanges, spill files and the row samples of statistics. */
public final class BatchCodec {
  /**
   * The code of a numeric is its scale if compact, this plus its scale if it has 128 bits, else -1.
   */
  private static final long FIRST_128_BIT_CODE = 128;

  /** Differs from every tag of {@link BoxedValueCodec}. */
  private static final int PACKED_INTERVALS_TAG = 127;

  private static final int FLAT = 0;
  private static final int CONSTANT = 1;
  private static final int DICTIONARY = 2;
  // An earlier column plus a constant, such as the two ends of a time window.
  private static final int SHIFTED = 3;
  private static final int MIN_ENCODED_ROW_COUNT = 16;

  private BatchCodec() {}

  public static void write(Batch batch, ByteWriter output) {
    int rowCount = batch.getRowCount();
    output.writeVarLong(rowCount);
    for (int column = 0; column < batch.getColumnCount(); column++) {
      Vector vector = batch.getVector(column);
      int baseColumn = findShiftBase(batch, column);
      if (vector instanceof ConstantVector constant && rowCount >= MIN_ENCODED_ROW_COUNT) {
        output.writeByte(CONSTANT);
        writeVector(constant.getSingleRow(), 1, output);
      } else if (vector instanceof DictionaryVector encoded
          && rowCount >= MIN_ENCODED_ROW_COUNT
          && encoded.getDictionary().getRowCount() <= rowCount / 4) {
        output.writeByte(DICTIONARY);
        writeDictionary(encoded, output);
      } else if (baseColumn >= 0) {
        output.writeByte(SHIFTED);
        output.writeVarLong(baseColumn);
        output.writeVarLong(
            ((LongVector) vector).getValues()[0]
                - ((LongVector) batch.getVector(baseColumn)).getValues()[0]);
      } else {
        output.writeByte(FLAT);
        writeVector(vector.flatten(), rowCount, output);
      }
    }
  }

  /** Returns a batch that the caller owns. */
  public static Batch read(ByteReader input, List<SqlType> types) {
    return readInto(input, types.stream().map(FlatVector::create).toArray(FlatVector[]::new));
  }

  /** Returns a batch that may use {@code vectors}, which are overwritten. */
  public static Batch readInto(ByteReader input, FlatVector[] vectors) {
    int rowCount = input.readVarInt();
    Vector[] decoded = new Vector[vectors.length];
    for (int column = 0; column < vectors.length; column++) {
      FlatVector vector = vectors[column];
      decoded[column] =
          switch (input.readByte()) {
            case CONSTANT ->
                new ConstantVector(readNewVector(input, vector.getType(), 1), rowCount);
            case DICTIONARY -> readDictionary(input, vector.getType(), rowCount);
            case SHIFTED -> {
              long[] base = ((LongVector) vectors[input.readVarInt()]).getValues();
              long shift = input.readVarLong();
              vector.reset(rowCount);
              long[] values = ((LongVector) vector).getValues();
              for (int row = 0; row < rowCount; row++) {
                values[row] = base[row] + shift;
              }
              yield vector;
            }
            default -> {
              readVector(input, vector, rowCount);
              yield vector;
            }
          };
    }
    return new Batch(rowCount, decoded);
  }

  /** Returns an earlier column from which {@code column} differs by a constant, or -1. */
  private static int findShiftBase(Batch batch, int column) {
    int rowCount = batch.getRowCount();
    if (rowCount < MIN_ENCODED_ROW_COUNT
        || !(batch.getVector(column) instanceof LongVector vector)
        || vector.mayHaveNulls()) {
      return -1;
    }
    long[] values = vector.getValues();
    for (int candidate = 0; candidate < column; candidate++) {
      if (batch.getVector(candidate) instanceof LongVector base && !base.mayHaveNulls()) {
        long[] baseValues = base.getValues();
        int row = 1;
        while (row < rowCount && values[row] - baseValues[row] == values[0] - baseValues[0]) {
          row++;
        }
        if (row == rowCount) {
          return candidate;
        }
      }
    }
    return -1;
  }

  private static void writeDictionary(DictionaryVector encoded, ByteWriter output) {
    FlatVector dictionary = encoded.getDictionary();
    output.writeVarLong(dictionary.getRowCount());
    writeVector(dictionary, dictionary.getRowCount(), output);
    long[] indexes = new long[encoded.getRowCount()];
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] = encoded.getIndexes()[row];
    }
    LongPacking.write(indexes, null, indexes.length, output);
  }

  private static DictionaryVector readDictionary(ByteReader input, SqlType type, int rowCount) {
    FlatVector dictionary = readNewVector(input, type, input.readVarInt());
    long[] widened = new long[rowCount];
    LongPacking.read(input, widened, rowCount);
    int[] indexes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = (int) widened[row];
    }
    return new DictionaryVector(dictionary, indexes, rowCount);
  }

  private static FlatVector readNewVector(ByteReader input, SqlType type, int rowCount) {
    FlatVector vector = FlatVector.create(type);
    readVector(input, vector, rowCount);
    return vector;
  }

  private static void writeVector(FlatVector vector, int rowCount, ByteWriter output) {
    boolean[] nulls = vector.getNulls();
    output.writeBoolean(nulls != null);
    if (nulls != null) {
      writeNulls(nulls, rowCount, output);
    }
    switch (vector) {
      case LongVector longs -> LongPacking.write(longs.getValues(), nulls, rowCount, output);
      case DoubleVector doubles -> {
        for (int row = 0; row < rowCount; row++) {
          output.writeLong(Double.doubleToRawLongBits(doubles.getValues()[row]));
        }
      }
      case BytesVector text -> {
        int[] offsets = text.getOffsets();
        long[] lengths = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
          lengths[row] = (long) offsets[row + 1] - offsets[row];
        }
        LongPacking.write(lengths, null, rowCount, output);
        output.writeBytes(text.getBytes(), offsets[0], offsets[rowCount] - offsets[0]);
      }
      case NumericVector numerics -> writeNumerics(numerics, rowCount, output);
      case IntervalVector intervals -> {
        if (rowCount > 0) {
          output.writeByte(PACKED_INTERVALS_TAG);
          for (long[] field : intervals.getFields()) {
            LongPacking.write(field, nulls, rowCount, output);
          }
        }
      }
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
      case LongVector longs -> LongPacking.read(input, longs.getValues(), rowCount);
      case DoubleVector doubles -> {
        for (int row = 0; row < rowCount; row++) {
          doubles.getValues()[row] = Double.longBitsToDouble(input.readLong());
        }
      }
      case BytesVector text -> {
        long[] lengths = new long[rowCount];
        LongPacking.read(input, lengths, rowCount);
        int[] offsets = text.getOffsets();
        for (int row = 0; row < rowCount; row++) {
          offsets[row + 1] = offsets[row] + (int) lengths[row];
        }
        int byteCount = offsets[rowCount];
        System.arraycopy(
            input.getBuffer(), input.skip(byteCount), text.reserveBytes(byteCount), 0, byteCount);
      }
      case NumericVector numerics -> readNumerics(input, numerics, rowCount);
      case IntervalVector intervals -> readIntervals(input, intervals, rowCount);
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
    long[] codes = new long[rowCount];
    long[] highHalves = new long[numerics.isCompact() ? 0 : rowCount];
    int highHalfCount = 0;
    Decimal128 value = new Decimal128();
    for (int row = 0; row < rowCount; row++) {
      codes[row] = numerics.getScales()[row];
      if (codes[row] == NumericVector.WIDE
          && !numerics.isNull(row)
          && numerics.tryLoad(row, value)) {
        codes[row] = FIRST_128_BIT_CODE + value.getScale();
        highHalves[highHalfCount++] = value.getHigh();
      }
    }
    LongPacking.write(codes, numerics.getNulls(), rowCount, output);
    LongPacking.write(numerics.getUnscaled(), numerics.getNulls(), rowCount, output);
    if (highHalfCount > 0) {
      LongPacking.write(highHalves, null, highHalfCount, output);
    }
    for (int row = 0; !numerics.isCompact() && row < rowCount; row++) {
      if (codes[row] == NumericVector.WIDE && !numerics.isNull(row)) {
        BoxedValueCodec.write(numerics.getDecimal(row), output);
      }
    }
  }

  private static void readNumerics(ByteReader input, NumericVector numerics, int rowCount) {
    byte[] scales = numerics.getScales();
    long[] unscaled = numerics.getUnscaled();
    LongPacking.read(input, unscaled, rowCount);
    long codeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      unscaled[row] = numerics.isNull(row) ? 0 : unscaled[row];
      scales[row] = (byte) unscaled[row];
      codeBits |= unscaled[row];
    }
    long[] codes = (codeBits & ~Byte.MAX_VALUE) == 0 ? null : Arrays.copyOf(unscaled, rowCount);
    LongPacking.read(input, unscaled, rowCount);
    if (codes != null) {
      readWideNumerics(input, numerics, codes);
    }
  }

  private static void readWideNumerics(ByteReader input, NumericVector numerics, long[] codes) {
    long[] highHalves =
        new long[(int) Arrays.stream(codes).filter(code -> code >= FIRST_128_BIT_CODE).count()];
    if (highHalves.length > 0) {
      LongPacking.read(input, highHalves, highHalves.length);
    }
    Decimal128 value = new Decimal128();
    for (int row = 0, index = 0; row < codes.length; row++) {
      if (codes[row] >= FIRST_128_BIT_CODE) {
        value.setValue(
            highHalves[index++],
            numerics.getUnscaled()[row],
            (int) (codes[row] - FIRST_128_BIT_CODE));
        numerics.setDecimal(row, value);
      } else if (codes[row] == NumericVector.WIDE) {
        numerics.setDecimal(row, (BigDecimal) requireNonNull(BoxedValueCodec.read(input)));
      }
    }
  }

  /** A stored row list has its intervals either packed or as boxed values. */
  private static void readIntervals(ByteReader input, IntervalVector intervals, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int tag = input.readByte();
      if (tag == PACKED_INTERVALS_TAG) {
        intervals.getFields().forEach(field -> LongPacking.read(input, field, rowCount));
        return;
      }
      if (BoxedValueCodec.readTagged(tag, input) instanceof Interval value) {
        intervals.setInterval(row, value.months(), value.days(), value.microseconds());
      }
    }
  }
}
