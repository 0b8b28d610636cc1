package dev.convoy.types.vector;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import java.util.Arrays;

/** UUIDs, padded texts and arrays, as boxed values. */
public final class ObjectVector extends FlatVector {

  private Object[] values = new Object[0];
  // The size of the values in the first measuredRowCount rows.
  private long measuredBytes;
  private int measuredRowCount;

  public ObjectVector(SqlType type) {
    super(type);
  }

  public Object[] getValues() {
    return values;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    return BoxedValues.compare(values[row], ((ObjectVector) other).values[otherRow]);
  }

  @Override
  Object box(int row) {
    return values[row];
  }

  @Override
  void unbox(int row, Object value) {
    values[row] = value;
  }

  @Override
  void growValues(int newCapacity) {
    values = Arrays.copyOf(values, newCapacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    System.arraycopy(((ObjectVector) source).values, offset, values, start, count);
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    Object[] input = ((ObjectVector) source).values;
    for (int i = 0; i < count; i++) {
      values[start + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    for (; measuredRowCount < rowCount; measuredRowCount++) {
      measuredBytes += BoxedValues.estimateBytes(getValue(measuredRowCount));
    }
    return 4L * values.length + measuredBytes;
  }

  @Override
  void releaseValues() {
    measuredBytes = 0;
    measuredRowCount = 0;
  }
}
