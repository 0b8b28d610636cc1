package dev.convoy.types.vector;

import com.google.common.primitives.Longs;
import dev.convoy.types.ByteString;
import dev.convoy.types.Interval;
import dev.convoy.types.Jsonb;
import dev.convoy.types.JsonbCursor;
import dev.convoy.types.PaddedText;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.numeric.Decimals;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit hash that agrees with SQL equality between values of one representation. It places rows
 * on shards, so it is part of the stored format. Shards and exchanges consume its high bits; hash
 * tables should index by the low bits.
 */
public final class VectorHasher {
  /** The hash of NULL. */
  public static final long NULL_HASH = 0x5BD1E9955BD1E995L;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private long[] scratch = new long[0];

  /**
   * Writes the hash of each row over the columns {@code keyIndexes}, of which there is at least
   * one.
   */
  public void hashRows(Batch batch, int[] keyIndexes, long[] hashes) {
    int rowCount = batch.getRowCount();
    hashVector(batch.getVector(keyIndexes[0]), hashes);
    for (int key = 1; key < keyIndexes.length; key++) {
      if (scratch.length < rowCount) {
        scratch = new long[rowCount];
      }
      long[] next = scratch;
      hashVector(batch.getVector(keyIndexes[key]), next);
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = combineHashes(hashes[row], next[row]);
      }
    }
  }

  public static long combineHashes(long first, long second) {
    return Long.rotateLeft(first, 23) * MULTIPLIER + second;
  }

  /** Writes the hash of each row of {@code vector}. */
  public static void hashVector(Vector vector, long[] hashes) {
    int rowCount = vector.getRowCount();
    switch (vector) {
      case ConstantVector constant ->
          Arrays.fill(hashes, 0, rowCount, hashRow(constant.getSingleRow(), 0));
      case DictionaryVector encoded -> hashDictionary(encoded, hashes);
      case LongVector longs -> {
        long[] values = longs.getValues();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = hashLong(values[row]);
        }
        boolean[] nulls = longs.getNulls();
        for (int row = 0; nulls != null && row < rowCount; row++) {
          hashes[row] = nulls[row] ? NULL_HASH : hashes[row];
        }
      }
      case TextVector text -> {
        byte[] bytes = text.getBytes();
        int[] offsets = text.getOffsets();
        for (int row = 0; row < rowCount; row++) {
          hashes[row] =
              text.isNull(row) ? NULL_HASH : hashBytes(bytes, offsets[row], offsets[row + 1]);
        }
      }
      case FlatVector flat -> {
        for (int row = 0; row < rowCount; row++) {
          hashes[row] = hashRow(flat, row);
        }
      }
    }
  }

  private static void hashDictionary(DictionaryVector encoded, long[] hashes) {
    FlatVector dictionary = encoded.getDictionary();
    int[] indexes = encoded.getIndexes();
    if (dictionary.getRowCount() > encoded.getRowCount()) {
      for (int row = 0; row < encoded.getRowCount(); row++) {
        hashes[row] = hashRow(dictionary, indexes[row]);
      }
      return;
    }
    long[] entryHashes = new long[dictionary.getRowCount()];
    hashVector(dictionary, entryHashes);
    for (int row = 0; row < encoded.getRowCount(); row++) {
      hashes[row] = entryHashes[indexes[row]];
    }
  }

  public static long hashRow(FlatVector vector, int row) {
    if (vector.isNull(row)) {
      return NULL_HASH;
    }
    return switch (vector) {
      case LongVector longs -> hashLong(longs.getValues()[row]);
      case DoubleVector doubles -> hashDouble(doubles.getValues()[row]);
      case TextVector text ->
          hashBytes(text.getBytes(), text.getOffsets()[row], text.getOffsets()[row + 1]);
      case NumericVector numerics ->
          numerics.getScales()[row] == NumericVector.WIDE
              ? hashDecimal(numerics.getDecimal(row))
              : hashScaled(numerics.getUnscaled()[row], numerics.getScales()[row]);
      case BinaryVector binary ->
          binary.getType().kind() == TypeKind.JSONB
              ? hashJsonb(binary.borrowJsonb(row))
              : hashBytes(
                  binary.getBytes(), binary.getOffsets()[row], binary.getOffsets()[row + 1]);
      case IntervalVector intervals -> hashLong(intervals.getSpan(row));
      case ObjectVector objects -> hashObject(objects.getValues()[row]);
    };
  }

  /** Returns the hash that a vector of {@code type} gives the boxed {@code value}. */
  public static long hashValue(SqlType type, @Nullable Object value) {
    return hashRow(ConstantVector.of(type, value, 1).getSingleRow(), 0);
  }

  /** A bijection, so two longs are equal if their hashes are. */
  public static long hashLong(long value) {
    long hash = (value ^ (value >>> 32)) * MULTIPLIER;
    hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
    return hash ^ (hash >>> 32);
  }

  public static long hashBytes(byte[] bytes, int start, int end) {
    long hash = (end - start) * MULTIPLIER;
    long last = 0;
    if (end - start >= Long.BYTES) {
      for (int position = start; position < end - Long.BYTES; position += Long.BYTES) {
        hash = (hash ^ (long) LONGS.get(bytes, position)) * MULTIPLIER;
        hash ^= hash >>> 29;
      }
      last = (long) LONGS.get(bytes, end - Long.BYTES);
    } else if (end > start && start <= bytes.length - Long.BYTES) {
      // The same value as the loop below, whose varying length is mispredicted.
      last =
          Long.reverseBytes((long) LONGS.get(bytes, start))
              >>> (Long.SIZE - Byte.SIZE * (end - start));
    } else {
      for (int position = start; position < end; position++) {
        last = (last << 8) | (bytes[position] & 0xFF);
      }
    }
    return hashLong(hash ^ last);
  }

  private static long hashDouble(double value) {
    return hashLong(Double.doubleToLongBits(value + 0.0));
  }

  private static long hashScaled(long unscaled, int scale) {
    long digits = unscaled;
    int exponent = unscaled == 0 ? 0 : scale;
    while (exponent > 0 && digits % 10 == 0) {
      digits /= 10;
      exponent--;
    }
    return hashLong(digits + exponent * MULTIPLIER);
  }

  private static long hashDecimal(BigDecimal value) {
    BigDecimal canonical = Decimals.trimScale(value);
    return hashLong(canonical.unscaledValue().longValue() + canonical.scale() * MULTIPLIER);
  }

  private static long hashJsonb(Jsonb document) {
    if (document.getKind().isScalar()) {
      return hashJsonbScalar(document);
    }
    // The hashes of the open containers so far, by depth.
    long[] hashes = new long[8];
    JsonbCursor cursor = new JsonbCursor(document);
    do {
      Jsonb value = cursor.getValue();
      int depth = cursor.getDepth();
      if (cursor.isMemberStart()) {
        hashes[depth - 1] = combineHashes(hashes[depth - 1], hashObject(cursor.getKey()));
      }
      if (!cursor.isValueComplete()) {
        hashes = Longs.ensureCapacity(hashes, depth + 1, depth);
        hashes[depth] = value.getKind().ordinal();
      } else if (depth > 0) {
        hashes[depth - 1] =
            combineHashes(
                hashes[depth - 1],
                cursor.isContainerEnd() ? hashLong(hashes[depth]) : hashJsonbScalar(value));
      }
    } while (cursor.advance());
    return hashLong(hashes[0]);
  }

  private static long hashJsonbScalar(Jsonb value) {
    return value.getKind() == Jsonb.Kind.NUMBER
        ? hashDecimal(new BigDecimal(value.getText()))
        : hashBytes(value.getBuffer(), value.getOffset(), value.getOffset() + value.getByteCount());
  }

  private static long hashObject(@Nullable Object value) {
    return switch (value) {
      case null -> NULL_HASH;
      case Boolean flag -> hashLong(flag ? 1 : 0);
      case Long number -> hashLong(number);
      case Double number -> hashDouble(number);
      case BigDecimal decimal -> hashDecimal(decimal);
      case String text -> hashLong(text.hashCode());
      case PaddedText padded -> hashObject(padded.text());
      case Interval interval ->
          hashLong(
              interval.getSpanDays() * Interval.MICROSECONDS_PER_DAY
                  + interval.getSpanMicroseconds());
      case Jsonb jsonb -> hashJsonb(jsonb);
      case ByteString bytes -> hashBytes(bytes.getBytes(), 0, bytes.getBytes().length);
      case UUID uuid ->
          combineHashes(
              hashLong(uuid.getMostSignificantBits()), hashLong(uuid.getLeastSignificantBits()));
      case List<?> elements -> {
        long hash = 0;
        for (Object element : elements) {
          hash = combineHashes(hash, hashObject(element));
        }
        yield hash;
      }
      default -> throw new IllegalArgumentException("not a boxed value: " + value.getClass());
    };
  }
}
