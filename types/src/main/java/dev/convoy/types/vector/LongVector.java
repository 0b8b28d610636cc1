package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Booleans (0 and 1), integers, dates, timestamps, and numerics of at most 18 digits scaled by
 * their type.
 */
public final class LongVector extends FlatVector {
  private long[] values = new long[0];

  public LongVector(SqlType type) {
    super(type);
  }

  public long[] getValues() {
    return values;
  }

  public void appendLong(long value) {
    int row = extend(1);
    values[row] = value;
  }

  /** Returns the stored form of a non-NULL boxed value of {@code type}. */
  public static long toLong(SqlType type, Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case BigDecimal decimal -> decimal.movePointRight(type.scale()).longValueExact();
      default -> (Long) value;
    };
  }

  /** Returns the boxed value of a stored value of {@code type}. */
  public static Object toBoxed(SqlType type, long value) {
    if (type.kind() == TypeKind.BOOLEAN) {
      return value != 0;
    }
    if (type.kind() == TypeKind.NUMERIC) {
      return BigDecimal.valueOf(value, type.scale());
    }
    return value;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    return Long.compare(values[row], ((LongVector) other).values[otherRow]);
  }

  @Override
  Object box(int row) {
    return toBoxed(type, values[row]);
  }

  @Override
  void unbox(int row, Object value) {
    values[row] = toLong(type, value);
  }

  @Override
  void growValues(int newCapacity) {
    values = Arrays.copyOf(values, newCapacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    System.arraycopy(((LongVector) source).values, offset, values, start, count);
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    long[] input = ((LongVector) source).values;
    long[] output = values;
    for (int i = 0; i < count; i++) {
      output[start + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    return 8L * values.length;
  }
}
