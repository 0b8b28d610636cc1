package dev.convoy.storage.segment;

import com.google.common.primitives.ImmutableLongArray;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable set of longs, as ascending, disjoint, inclusive ranges, and possibly NULL. */
public final class ValueSet {
  public static final ValueSet EMPTY = new ValueSet(new long[0], false);
  public static final ValueSet NULL = new ValueSet(new long[0], true);
  public static final ValueSet NOT_NULL = ofRange(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final int COVER_SLOT_COUNT = 512;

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
    long[] sorted = DenseValues.sortDistinct(values, values.length);
    long[] bounds = new long[2 * sorted.length];
    int length = 0;
    for (long value : sorted) {
      length = appendRange(bounds, length, value, value);
    }
    return new ValueSet(Arrays.copyOf(bounds, length), false);
  }

  /**
   * Returns a superset of {@code values[0, count)} without the gaps of up to {@code 2^pageBits}. It
   * sorts only few values.
   */
  public static ValueSet coverValues(long[] values, int count, int pageBits) {
    // A direct-mapped cache of each aligned page's minimum and maximum.
    long[] extremes = new long[2 * COVER_SLOT_COUNT];
    Arrays.fill(extremes, values[0]);
    ImmutableLongArray.Builder evicted = ImmutableLongArray.builder();
    for (int i = 0; i < count; i++) {
      long value = values[i];
      int slot = 2 * ((int) VectorHasher.hashLong(value >> pageBits) & (COVER_SLOT_COUNT - 1));
      if (extremes[slot] >> pageBits != value >> pageBits) {
        evicted.add(extremes[slot]).add(extremes[slot + 1]);
        Arrays.fill(extremes, slot, slot + 2, value);
      }
      extremes[slot] = Math.min(extremes[slot], value);
      extremes[slot + 1] = Math.max(extremes[slot + 1], value);
    }
    return ofValues(evicted.addAll(extremes).build().toArray()).closeGaps(1 << pageBits);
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
    if (getRangeCount() <= maxRangeCount) {
      return this;
    }
    double[] gaps = new double[getRangeCount() - 1];
    Arrays.setAll(gaps, i -> getGapBefore(2 * i + 2));
    Arrays.sort(gaps);
    return closeGaps(gaps[gaps.length - maxRangeCount]);
  }

  /** Returns a superset in which neighbouring ranges are more than {@code maxGap} apart. */
  private ValueSet closeGaps(double maxGap) {
    long[] merged = new long[bounds.length];
    int length = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      boolean isJoined = i > 0 && getGapBefore(i) <= maxGap;
      length = appendRange(merged, length, bounds[isJoined ? i - 1 : i], bounds[i + 1]);
    }
    return new ValueSet(Arrays.copyOf(merged, length), containsNull);
  }

  private double getGapBefore(int boundIndex) {
    return (double) bounds[boundIndex] - bounds[boundIndex - 1];
  }

  public int getRangeCount() {
    return bounds.length / 2;
  }

  public boolean containsNull() {
    return containsNull;
  }

  /** Returns the values, or null if they include NULL or there are more than {@code maxCount}. */
  public long @Nullable [] listValues(int maxCount) {
    int count = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      if (Long.compareUnsigned(bounds[i + 1] - bounds[i], maxCount - count) >= 0) {
        return null;
      }
      count += (int) (bounds[i + 1] - bounds[i]) + 1;
    }
    if (containsNull) {
      return null;
    }
    long[] values = new long[count];
    for (int i = 0, index = 0; i < bounds.length; i += 2) {
      for (long distance = 0; distance <= bounds[i + 1] - bounds[i]; distance++) {
        values[index++] = bounds[i] + distance;
      }
    }
    return values;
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

  /**
   * Copies the members among the ascending, distinct {@code values} to {@code members}, and returns
   * their count.
   */
  public int selectMembers(long[] values, long[] members) {
    int count = 0;
    for (int index = 0;
        index < values.length
            && bounds.length > 0
            && values[index] <= bounds[bounds.length - 1]; ) {
      int range = values[index] <= bounds[1] ? 0 : findRange(values[index]);
      int first = Arrays.binarySearch(values, index, values.length, bounds[range]);
      for (index = first < 0 ? ~first : first;
          index < values.length && values[index] <= bounds[range + 1];
          index++) {
        members[count++] = values[index];
      }
    }
    return count;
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

  /** Returns the smallest member from {@code minimum} on. There is one. */
  public long findFirst(long minimum) {
    return Math.max(minimum, bounds[findRange(minimum)]);
  }

  /** Returns the largest member up to {@code maximum}. There is one. */
  public long findLast(long maximum) {
    int index = findRange(maximum);
    return index < bounds.length && bounds[index] <= maximum ? maximum : bounds[index - 1];
  }

  /** Returns one bit for each of the 64 values from {@code base} on, which do not overflow. */
  long toBitMask(long base) {
    long mask = 0;
    for (int i = findRange(base); i < bounds.length && bounds[i] <= base + 63; i += 2) {
      mask |=
          (-1L << (Math.max(base, bounds[i]) - base))
              & (-1L >>> (base + 63 - Math.min(base + 63, bounds[i + 1])));
    }
    return mask;
  }

  public long getByteCount() {
    return (long) Long.BYTES * bounds.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ValueSet set
        && containsNull == set.containsNull
        && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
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
