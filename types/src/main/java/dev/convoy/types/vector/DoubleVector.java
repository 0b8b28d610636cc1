package dev.convoy.types.vector;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import java.util.Arrays;

/** Double precision values, and real values widened to double. */
public final class DoubleVector extends FlatVector {
  private double[] values = new double[0];

  public DoubleVector(SqlType type) {
    super(type);
  }

  public double[] getValues() {
    return values;
  }

  public void appendDouble(double value) {
    int row = extend(1);
    values[row] = value;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    return BoxedValues.compareDoubles(values[row], ((DoubleVector) other).values[otherRow]);
  }

  @Override
  Object box(int row) {
    return values[row];
  }

  @Override
  void unbox(int row, Object value) {
    values[row] = (Double) value;
  }

  @Override
  void growValues(int newCapacity) {
    values = Arrays.copyOf(values, newCapacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    System.arraycopy(((DoubleVector) source).values, offset, values, start, count);
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    double[] input = ((DoubleVector) source).values;
    for (int i = 0; i < count; i++) {
      values[start + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    return 8L * values.length;
  }

  /**
   * Returns a long with the order of {@link Double#compare}. Adding 0.0 first gives SQL's order, in
   * which -0 equals 0.
   */
  public static long toOrderedLong(double value) {
    return flipNegative(Double.doubleToLongBits(value));
  }

  public static double fromOrderedLong(long key) {
    return Double.longBitsToDouble(flipNegative(key));
  }

  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
