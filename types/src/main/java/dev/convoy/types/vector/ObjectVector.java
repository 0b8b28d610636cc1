package dev.convoy.types.vector;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    return compareValues(getType(), values[row], ((ObjectVector) other).values[otherRow]);
  }

  /** Unlike an array, an oidvector sorts by its length first. */
  private static int compareValues(SqlType type, @Nullable Object left, @Nullable Object right) {
    if (!(left instanceof List<?> leftElements
        && right instanceof List<?> rightElements
        && type.containsOidVector())) {
      return BoxedValues.compare(left, right);
    }
    return type.equals(SqlType.OIDVECTOR) && leftElements.size() != rightElements.size()
        ? Integer.compare(leftElements.size(), rightElements.size())
        : Arrays.compare(
            leftElements.toArray(),
            rightElements.toArray(),
            (first, second) -> compareValues(type.getScalarType(), first, second));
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
