package dev.convoy.types.vector;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import java.util.Arrays;
import java.util.List;

/** Intervals as three arrays. Months and days are within the range of an int. */
public final class IntervalVector extends FlatVector {
  private long[] months = new long[0];
  private long[] days = new long[0];
  private long[] microseconds = new long[0];

  public IntervalVector(SqlType type) {
    super(type);
  }

  public long[] getMonths() {
    return months;
  }

  public long[] getDays() {
    return days;
  }

  public long[] getMicroseconds() {
    return microseconds;
  }

  public List<long[]> getFields() {
    return List.of(months, days, microseconds);
  }

  public void setInterval(int row, long monthCount, long dayCount, long microsecondCount) {
    months[row] = monthCount;
    days[row] = dayCount;
    microseconds[row] = microsecondCount;
  }

  /** Returns the length in microseconds, with 30 days a month, modulo 2^64. */
  public long getSpan(int row) {
    return (months[row] * 30 + days[row]) * Interval.MICROSECONDS_PER_DAY + microseconds[row];
  }

  /** Returns true only if {@link #getSpan} does not overflow. */
  public boolean hasExactSpan(int row) {
    return (((months[row] + (1 << 18)) >>> 19)
            | ((days[row] + (1 << 24)) >>> 25)
            | ((microseconds[row] + (1L << 61)) >>> 62))
        == 0;
  }

  /**
   * Returns whether the first {@code count} rows, NULL or not, have no months, and days and
   * microseconds that fit signed integers of the given widths.
   */
  public boolean hasOnlySmallFields(int count, int dayBitCount, int microsecondBitCount) {
    return mergeBits(months, count, 0) == 0
        && mergeBits(days, count, 1L << (dayBitCount - 1)) >>> dayBitCount == 0
        && mergeBits(microseconds, count, 1L << (microsecondBitCount - 1)) >>> microsecondBitCount
            == 0;
  }

  private static long mergeBits(long[] values, int count, long offset) {
    long bits = 0;
    for (int row = 0; row < count; row++) {
      bits |= values[row] + offset;
    }
    return bits;
  }

  /** Writes the spans of the first {@code count} rows. Returns false if one may overflow. */
  public boolean tryComputeSpans(int count, long[] spans) {
    for (int row = 0; row < count; row++) {
      spans[row] = getSpan(row);
      if (!hasExactSpan(row)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    IntervalVector intervals = (IntervalVector) other;
    return hasExactSpan(row) && intervals.hasExactSpan(otherRow)
        ? Long.compare(getSpan(row), intervals.getSpan(otherRow))
        : BoxedValues.compare(box(row), intervals.box(otherRow));
  }

  @Override
  Object box(int row) {
    return getInterval(row);
  }

  public Interval getInterval(int row) {
    return new Interval((int) months[row], (int) days[row], microseconds[row]);
  }

  @Override
  void unbox(int row, Object value) {
    Interval interval = (Interval) value;
    setInterval(row, interval.months(), interval.days(), interval.microseconds());
  }

  @Override
  void growValues(int newCapacity) {
    months = Arrays.copyOf(months, newCapacity);
    days = Arrays.copyOf(days, newCapacity);
    microseconds = Arrays.copyOf(microseconds, newCapacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    IntervalVector input = (IntervalVector) source;
    System.arraycopy(input.months, offset, months, start, count);
    System.arraycopy(input.days, offset, days, start, count);
    System.arraycopy(input.microseconds, offset, microseconds, start, count);
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    IntervalVector input = (IntervalVector) source;
    for (int i = 0; i < count; i++) {
      int row = rows[offset + i];
      setInterval(start + i, input.months[row], input.days[row], input.microseconds[row]);
    }
  }

  @Override
  long getValueBytes() {
    return 3L * Long.BYTES * months.length;
  }
}
