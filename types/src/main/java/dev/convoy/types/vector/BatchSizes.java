package dev.convoy.types.vector;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;

/** The sizes that rows have without an encoding, by which operators limit their batches. */
public final class BatchSizes {
  /** An operator that builds a batch ends it at this size. */
  public static final int TARGET_BYTES = 2 << 20;

  /** A batch of several rows is divided past this size. */
  public static final int MAX_BYTES = 4 * TARGET_BYTES;

  private BatchSizes() {}

  /** Returns the size of the rows {@code [start, end)}. */
  public static long measureRows(Batch batch, int start, int end) {
    long byteCount = 0;
    for (int column = 0; column < batch.getColumnCount(); column++) {
      byteCount += measureRows(batch.getVector(column), start, end);
    }
    return byteCount;
  }

  public static long measureRows(Vector vector, int start, int end) {
    long byteCount = (long) Long.BYTES * (end - start);
    if (vector instanceof BytesVector text) {
      return byteCount + text.getOffsets()[end] - text.getOffsets()[start];
    }
    if (vector instanceof NumericVector numerics) {
      return byteCount + numerics.estimateBoxedBytes(start, end);
    }
    if (vector instanceof ConstantVector constant) {
      return (end - start) * measureRows(constant.getSingleRow(), 0, 1);
    }
    if (!hasVariableWidth(vector.getType())) {
      return byteCount;
    }
    if (vector instanceof DictionaryVector encoded
        && encoded.getDictionary() instanceof BytesVector entries) {
      int[] offsets = entries.getOffsets();
      int[] indexes = encoded.getIndexes();
      for (int row = start; row < end; row++) {
        byteCount += offsets[indexes[row] + 1] - offsets[indexes[row]];
      }
      return byteCount;
    }
    for (int row = start; row < end; row++) {
      byteCount +=
          vector instanceof DictionaryVector encoded
              ? measureRows(
                  encoded.getDictionary(), encoded.getIndexes()[row], encoded.getIndexes()[row] + 1)
              : BoxedValues.estimateBytes(vector.getValue(row));
    }
    return byteCount;
  }

  /** Returns a positive upper bound of the size of one row. */
  public static long measureWidestRow(Batch batch) {
    long byteCount = 1;
    for (int column = 0; column < batch.getColumnCount(); column++) {
      byteCount += measureWidestValue(batch.getVector(column), batch.getRowCount());
    }
    return byteCount;
  }

  /** Returns an upper bound of the bytes that the boxing of one row copies: strings and jsonb. */
  public static long measureBoxingBytes(Batch batch) {
    long byteCount = 0;
    for (int column = 0; column < batch.getColumnCount(); column++) {
      Vector vector = batch.getVector(column);
      PhysicalType type = vector.getType().getPhysicalType();
      if (type == PhysicalType.TEXT || type == PhysicalType.BINARY) {
        byteCount += measureWidestValue(vector, batch.getRowCount());
      }
    }
    return byteCount;
  }

  private static long measureWidestValue(Vector vector, int rowCount) {
    if (vector instanceof ConstantVector constant && rowCount > 0) {
      return measureRows(constant, 0, 1);
    }
    if (vector instanceof DictionaryVector encoded
        && encoded.getDictionary().getRowCount() < rowCount) {
      return measureWidestValue(encoded.getDictionary(), encoded.getDictionary().getRowCount());
    }
    if (vector instanceof BytesVector text) {
      int[] offsets = text.getOffsets();
      int maxLength = 0;
      for (int row = 0; row < rowCount; row++) {
        maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
      }
      return (long) Long.BYTES + maxLength;
    }
    long widest = Long.BYTES;
    for (int row = hasVariableWidth(vector.getType()) ? rowCount : 0; row > 0; row--) {
      widest = Math.max(widest, measureRows(vector, row - 1, row));
    }
    return widest;
  }

  /** Returns how many rows of {@code rowBytes} one batch may hold; at least 1. */
  public static int getMaxRowCount(long rowBytes) {
    return Math.clamp(MAX_BYTES / rowBytes, 1, Batch.MAX_ROW_COUNT);
  }

  /** Returns how many rows of {@code rowBytes} reach {@link #TARGET_BYTES}; at least 1. */
  public static int getTargetRowCount(long rowBytes) {
    return Math.clamp(TARGET_BYTES / Math.max(1, rowBytes), 1, Batch.MAX_ROW_COUNT);
  }

  public static boolean hasVariableWidth(SqlType type) {
    return type.getPhysicalType() == PhysicalType.TEXT
        || type.getPhysicalType() == PhysicalType.BINARY
        || type.elementType() != null
        || type.kind() == TypeKind.RECORD
        || type.kind() == TypeKind.CHAR;
  }
}
