package dev.convoy.execution.hash;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs all columns of a key into one non-negative long, so that equal longs mean equal keys. */
final class KeyPacker {
  /** The packed form of a key that the layout cannot hold, and so equals no stored key. */
  static final long ABSENT = -1;

  private static final int MAX_BIT_COUNT = 63;
  private static final int MAX_ADDED_BITS = 6;
  // Past this many values, numbering a column costs more than hashing the whole key.
  private static final int MAX_CODE_COUNT = 1 << 14;

  private final KeyField[] fields;
  private final @Nullable ValueCodes[] codes;
  private final List<SqlType> types;
  private final @Nullable LongVector[] unpacked;
  private boolean hasLayout;

  KeyPacker(List<SqlType> types) {
    this.types = types;
    unpacked = new LongVector[types.size()];
    fields = new KeyField[types.size()];
    codes = new ValueCodes[types.size()];
    for (int key = 0; key < fields.length; key++) {
      fields[key] = new KeyField();
      codes[key] =
          types.get(key).getPhysicalType() == PhysicalType.LONG
              ? null
              : new ValueCodes(types.get(key));
    }
  }

  int getBitCount() {
    int bitCount = 0;
    for (KeyField field : fields) {
      bitCount += field.getBitCount();
    }
    return bitCount;
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (ValueCodes columnCodes : codes) {
      byteCount += columnCodes == null ? 0 : columnCodes.getRetainedBytes();
    }
    return byteCount;
  }

  /**
   * Writes the packed keys to the words of {@code scratch}. Returns whether none is {@link
   * #ABSENT}.
   */
  boolean packKeys(Batch keys, KeyScratch scratch, boolean isInsert) {
    int rowCount = keys.getRowCount();
    if (!hasLayout) {
      return rowCount == 0;
    }
    long[] packed = scratch.getWords(rowCount);
    Arrays.fill(packed, 0, rowCount, 0);
    boolean isComplete = true;
    int shift = 0;
    for (int key = 0; key < fields.length; key++) {
      ValueCodes columnCodes = codes[key];
      if (columnCodes == null && keys.getVector(key) instanceof ConstantVector constant) {
        isComplete &=
            fields[key].packConstant((LongVector) constant.getSingleRow(), rowCount, shift, packed);
      } else if (columnCodes == null) {
        LongVector vector = (LongVector) keys.getVector(key).flatten();
        isComplete &=
            fields[key].packValues(vector.getValues(), vector.getNulls(), rowCount, shift, packed);
      } else {
        long[] rowCodes =
            columnCodes.encodeValues(keys.getVector(key), scratch.getCache(key), isInsert);
        isComplete &= fields[key].packValues(rowCodes, null, rowCount, shift, packed);
      }
      shift += fields[key].getBitCount();
    }
    return isComplete;
  }

  /**
   * Widens the layout to hold {@code keys}, which changes all packed keys. Returns false if it
   * cannot.
   */
  boolean widenLayout(Batch keys, KeyScratch scratch, boolean isSparse) {
    hasLayout = true;
    // A hash table does not grow with the layout, so large steps only save rebuilding it. A single
    // column keeps small steps, because its range often becomes dense later.
    int minAddedBits =
        isSparse && fields.length > 1
            ? Math.clamp(SparseKeyIndex.MAX_SHORT_KEY_BITS - getBitCount(), 1, MAX_ADDED_BITS)
            : 1;
    for (int key = 0; key < fields.length; key++) {
      ValueCodes columnCodes = codes[key];
      if (columnCodes == null) {
        LongVector vector = (LongVector) keys.getVector(key).flatten();
        fields[key].includeValues(
            vector.getValues(), vector.getNulls(), keys.getRowCount(), minAddedBits);
      } else {
        columnCodes.encodeValues(keys.getVector(key), scratch.getCache(key), true);
        if (columnCodes.getCodeCount() > MAX_CODE_COUNT) {
          return false;
        }
        fields[key].includeValues(new long[] {0, columnCodes.getCodeCount() - 1}, null, 2, 1);
      }
    }
    return getBitCount() <= MAX_BIT_COUNT;
  }

  /**
   * Returns the keys that {@code packed[0, rowCount)} stand for, valid until the next call. No key
   * may be inserted afterwards.
   */
  Batch unpackKeys(long[] packed, int rowCount) {
    Vector[] vectors = new Vector[fields.length];
    int shift = 0;
    for (int key = 0; key < fields.length; key++) {
      ValueCodes columnCodes = codes[key];
      LongVector values = unpacked[key];
      if (values == null) {
        values = new LongVector(columnCodes == null ? types.get(key) : SqlType.BIGINT);
        unpacked[key] = values;
      }
      fields[key].unpackValues(packed, rowCount, shift, values);
      vectors[key] =
          columnCodes == null ? values : columnCodes.decodeValues(values.getValues(), rowCount);
      shift += fields[key].getBitCount();
    }
    return new Batch(rowCount, vectors);
  }
}
