package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of longs, as ascending, disjoint, inclusive ranges, and possibly NULL. */
public final class ValueSet {
  public static final ValueSet EMPTY = new ValueSet(new long[0], false);
  public static final ValueSet NULL = new ValueSet(new long[0], true);
  public static final ValueSet NOT_NULL = ofRange(Long.MIN_VALUE, Long.MAX_VALUE);

  // The low and the high bound of each range. Ranges are never adjacent.
  private final long[] bounds;
  private final boolean containsNull;

  private ValueSet(long[] bounds, boolean containsNull) {
    this.bounds = bounds;
    this.containsNull = containsNull;
  }

  public static ValueSet ofRange(long low, long high) {
    return low > high ? EMPTY : new ValueSet(new long[] {low, high}, false);
  }

  public static ValueSet ofValues(long... values) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    long[] bounds = new long[2 * sorted.length];
    int length = 0;
    for (long value : sorted) {
      length = appendRange(bounds, length, value, value);
    }
    return new ValueSet(Arrays.copyOf(bounds, length), false);
  }

  /** Appends a range that starts at or after the last one, and returns the new length. */
  private static int appendRange(long[] bounds, int length, long low, long high) {
    if (length > 0 && (low <= bounds[length - 1] || low - 1 == bounds[length - 1])) {
      bounds[length - 1] = Math.max(bounds[length - 1], high);
      return length;
    }
    bounds[length] = low;
    bounds[length + 1] = high;
    return length + 2;
  }

  public ValueSet union(ValueSet other) {
    long[] merged = new long[bounds.length + other.bounds.length];
    int length = 0;
    for (int left = 0, right = 0; left < bounds.length || right < other.bounds.length; ) {
      if (right == other.bounds.length
          || (left < bounds.length && bounds[left] <= other.bounds[right])) {
        length = appendRange(merged, length, bounds[left], bounds[left + 1]);
        left += 2;
      } else {
        length = appendRange(merged, length, other.bounds[right], other.bounds[right + 1]);
        right += 2;
      }
    }
    return new ValueSet(Arrays.copyOf(merged, length), containsNull || other.containsNull);
  }

  public ValueSet intersect(ValueSet other) {
    return complement().union(other.complement()).complement();
  }

  /** Returns all other values, counting NULL as a value. */
  public ValueSet complement() {
    long[] gaps = new long[bounds.length + 2];
    int length = 0;
    for (int i = 0; i <= bounds.length; i += 2) {
      boolean isEmptyGap =
          (i < bounds.length && bounds[i] == Long.MIN_VALUE)
              || (i > 0 && bounds[i - 1] == Long.MAX_VALUE);
      if (!isEmptyGap) {
        gaps[length++] = i == 0 ? Long.MIN_VALUE : bounds[i - 1] + 1;
        gaps[length++] = i == bounds.length ? Long.MAX_VALUE : bounds[i] - 1;
      }
    }
    return new ValueSet(Arrays.copyOf(gaps, length), !containsNull);
  }

  /** Returns a superset with at most {@code maxRangeCount} ranges, by closing the smallest gaps. */
  public ValueSet coarsen(int maxRangeCount) {
    int rangeCount = bounds.length / 2;
    if (rangeCount <= maxRangeCount) {
      return this;
    }
    double[] gaps = new double[rangeCount - 1];
    Arrays.setAll(gaps, i -> (double) bounds[2 * i + 2] - bounds[2 * i + 1]);
    double[] sortedGaps = gaps.clone();
    Arrays.sort(sortedGaps);
    double largestClosedGap = sortedGaps[rangeCount - 1 - maxRangeCount];
    long[] merged = new long[2 * maxRangeCount];
    int length = 0;
    for (int i = 0; i < rangeCount; i++) {
      boolean isJoined = i > 0 && gaps[i - 1] <= largestClosedGap;
      length =
          appendRange(
              merged, length, isJoined ? bounds[2 * i - 1] : bounds[2 * i], bounds[2 * i + 1]);
    }
    return new ValueSet(Arrays.copyOf(merged, length), containsNull);
  }

  public boolean containsNull() {
    return containsNull;
  }

  /** Returns the values, or null if they include NULL or there are more than {@code maxCount}. */
  public long @Nullable [] listValues(int maxCount) {
    LongStream.Builder values = LongStream.builder();
    long remainingCount = maxCount;
    for (int i = 0; i < bounds.length; i += 2) {
      if (Long.compareUnsigned(bounds[i + 1] - bounds[i], remainingCount) >= 0) {
        return null;
      }
      remainingCount -= bounds[i + 1] - bounds[i] + 1;
      for (long distance = 0; distance <= bounds[i + 1] - bounds[i]; distance++) {
        values.add(bounds[i] + distance);
      }
    }
    return containsNull ? null : values.build().toArray();
  }

  public boolean overlaps(long low, long high) {
    int index = findRange(low);
    return low <= high && index < bounds.length && bounds[index] <= high;
  }

  public boolean overlaps(ValueSet other) {
    if (other.bounds.length > bounds.length) {
      return other.overlaps(this);
    }
    for (int i = 0; i < other.bounds.length; i += 2) {
      if (overlaps(other.bounds[i], other.bounds[i + 1])) {
        return true;
      }
    }
    return false;
  }

  public boolean containsAll(long low, long high) {
    int index = findRange(low);
    return low > high
        || (index < bounds.length && bounds[index] <= low && high <= bounds[index + 1]);
  }

  /** Returns the index in {@code bounds} of the first range that ends at or after {@code value}. */
  private int findRange(long value) {
    int low = 0;
    int high = bounds.length / 2;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (bounds[2 * middle + 1] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }

  /**
   * Writes the ascending indexes of the rows in this set to {@code rows}, and returns their count.
   * All non-NULL values lie in the inclusive range from {@code minimum} to {@code maximum}.
   */
  public int selectRows(LongVector vector, long minimum, long maximum, int[] rows) {
    long[] values = vector.getValues();
    boolean[] nulls = vector.getNulls();
    int rowCount = vector.getRowCount();
    int first = findRange(minimum);
    int last = Math.min(findRange(maximum), bounds.length - 2);
    if (last >= 0 && bounds[last] > maximum) {
      last -= 2;
    }
    int count = 0;
    if (nulls != null && containsNull) {
      for (int row = 0; row < rowCount; row++) {
        rows[count] = row;
        count += nulls[row] || overlaps(values[row], values[row]) ? 1 : 0;
      }
      return count;
    }
    if (first > last) {
      return 0;
    }
    if (minimum >= 0 && maximum < Long.SIZE) {
      count = selectByMask(values, rowCount, rows);
    } else if (first == last && bounds[first] == bounds[first + 1]) {
      count = selectEqual(values, rowCount, bounds[first], rows);
    } else {
      count = selectRange(values, rowCount, bounds[first], bounds[last + 1], rows);
      count = first == last ? count : retainMembers(values, rows, count);
    }
    return nulls == null ? count : retainNonNull(nulls, rows, count);
  }

  private int selectByMask(long[] values, int rowCount, int[] rows) {
    long mask = 0;
    for (int i = findRange(0); i < bounds.length && bounds[i] < Long.SIZE; i += 2) {
      mask |= (-1L << Math.max(0, bounds[i])) & (-1L >>> (63 - Math.min(63, bounds[i + 1])));
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += (int) (mask >>> values[row]) & 1;
    }
    return count;
  }

  private static int selectEqual(long[] values, int rowCount, long expected, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (values[row] == expected) {
        rows[count++] = row;
      }
    }
    return count;
  }

  private static int selectRange(long[] values, int rowCount, long low, long high, int[] rows) {
    long range = high - low;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      // The borrow of an unsigned subtraction: a branch would be unpredictable.
      long distance = values[row] - low;
      long borrow = ((~range & distance) | (~(range ^ distance) & (range - distance))) >>> 63;
      rows[count] = row;
      count += 1 - (int) borrow;
    }
    return count;
  }

  private int retainMembers(long[] values, int[] rows, int count) {
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[retainedCount] = row;
      retainedCount += overlaps(values[row], values[row]) ? 1 : 0;
    }
    return retainedCount;
  }

  private static int retainNonNull(boolean[] nulls, int[] rows, int count) {
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[retainedCount] = row;
      retainedCount += nulls[row] ? 0 : 1;
    }
    return retainedCount;
  }

  void write(ByteWriter output) {
    output.writeVarLong(bounds.length);
    for (long bound : bounds) {
      output.writeVarLong(bound);
    }
  }

  static ValueSet read(ByteReader input) {
    long[] bounds = new long[input.readLength()];
    Arrays.setAll(bounds, _ -> input.readVarLong());
    return new ValueSet(bounds, false);
  }
}
