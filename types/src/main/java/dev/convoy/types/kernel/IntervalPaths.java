package dev.convoy.types.kernel;

import dev.convoy.types.Interval;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.util.Arrays;

/** Fast paths for intervals. They decline infinite timestamps and spans of many thousand years. */
public final class IntervalPaths {
  private static final long MAX_TIMESTAMP = 1L << 61;
  private static final long DAY = Interval.MICROSECONDS_PER_DAY;

  private IntervalPaths() {}

  public static FastPath createTimestampDifference() {
    FlatOperand endOperand = new FlatOperand();
    FlatOperand startOperand = new FlatOperand();
    return restrictTimestamp(
        0,
        restrictTimestamp(
            1,
            (arguments, result) -> {
              subtractTimestamps(
                  endOperand.getLongs(arguments[0]),
                  startOperand.getLongs(arguments[1]),
                  (IntervalVector) result);
              return true;
            }));
  }

  private static void subtractTimestamps(long[] ends, long[] starts, IntervalVector result) {
    int rowCount = result.getRowCount();
    long[] days = result.getDays();
    long[] microseconds = result.getMicroseconds();
    Arrays.fill(result.getMonths(), 0, rowCount, 0);
    for (int row = 0; row < rowCount; row++) {
      long span = ends[row] - starts[row];
      long dayCount = span / DAY;
      days[row] = dayCount;
      microseconds[row] = span - dayCount * DAY;
    }
  }

  /**
   * Adds {@code sign} times an interval without months to the timestamp at {@code index}, in a zone
   * of fixed offset.
   */
  public static FastPath createTimestampShift(int index, int sign) {
    FlatOperand timestampOperand = new FlatOperand();
    FlatOperand intervalOperand = new FlatOperand();
    return restrictTimestamp(
        index,
        (arguments, result) -> {
          long[] timestamps = timestampOperand.getLongs(arguments[index]);
          IntervalVector intervals = (IntervalVector) intervalOperand.flatten(arguments[1 - index]);
          long[] values = ((LongVector) result).getValues();
          for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
            values[row] = timestamps[row] + sign * intervals.getSpan(row);
            if ((intervals.getMonths()[row] != 0
                    || !intervals.hasExactSpan(row)
                    || values[row] < Timestamps.MIN_TIMESTAMP)
                && !result.isNull(row)) {
              return false;
            }
          }
          return true;
        });
  }

  /** Multiplies the interval at {@code index} by doubles. Declines fractions and large products. */
  public static FastPath createProduct(int index) {
    FlatOperand intervalOperand = new FlatOperand();
    FlatOperand factorOperand = new FlatOperand();
    return (arguments, result) -> {
      IntervalVector intervals = (IntervalVector) intervalOperand.flatten(arguments[index]);
      double[] factors = factorOperand.getDoubles(arguments[1 - index]);
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        double months = factors[row] * intervals.getMonths()[row];
        double days = factors[row] * intervals.getDays()[row];
        double microseconds = factors[row] * intervals.getMicroseconds()[row];
        if (!(factors[row] == Math.rint(factors[row])
                && Math.abs(months) + Math.abs(days) < 0x1p31
                && Math.abs(microseconds) < 0x1p53)
            && !result.isNull(row)) {
          return false;
        }
        ((IntervalVector) result).setInterval(row, (long) months, (long) days, (long) microseconds);
      }
      return true;
    };
  }

  /** Returns the days of the second argument as a numeric. */
  public static FastPath createDayExtraction() {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      NumericVector days = (NumericVector) result;
      System.arraycopy(
          ((IntervalVector) operand.flatten(arguments[1])).getDays(),
          0,
          days.getUnscaled(),
          0,
          days.getRowCount());
      Arrays.fill(days.getScales(), 0, days.getRowCount(), (byte) 0);
      return true;
    };
  }

  /**
   * Returns the epoch of the second argument, a timestamp or an interval, as a numeric of scale 6.
   */
  public static FastPath createEpoch() {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      FlatVector source = operand.flatten(arguments[1]);
      NumericVector seconds = (NumericVector) result;
      long[] values = seconds.getUnscaled();
      Arrays.fill(seconds.getScales(), 0, result.getRowCount(), (byte) 6);
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        boolean isValid;
        if (source instanceof IntervalVector intervals) {
          values[row] = intervals.getSpan(row);
          isValid = intervals.hasExactSpan(row) && Math.abs(intervals.getMonths()[row]) < 12;
        } else {
          values[row] = ((LongVector) source).getValues()[row];
          isValid = !Timestamps.isInfinite(values[row]);
        }
        if (!isValid && !result.isNull(row)) {
          return false;
        }
      }
      return true;
    };
  }

  /** As {@link #createEpoch}, but returns a double. */
  public static FastPath createApproximateEpoch() {
    FlatOperand operand = new FlatOperand();
    return (arguments, result) -> {
      FlatVector source = operand.flatten(arguments[1]);
      double[] values = ((DoubleVector) result).getValues();
      for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
        if (source instanceof IntervalVector intervals) {
          values[row] =
              Intervals.approximateSeconds(
                  intervals.getMonths()[row],
                  intervals.getDays()[row],
                  intervals.getMicroseconds()[row]);
        } else {
          long timestamp = ((LongVector) source).getValues()[row];
          values[row] =
              Timestamps.isInfinite(timestamp)
                  ? timestamp * Double.POSITIVE_INFINITY
                  : timestamp / 1e6;
        }
      }
      return true;
    };
  }

  private static FastPath restrictTimestamp(int index, FastPath path) {
    return LongPaths.restrictArgument(index, -MAX_TIMESTAMP, MAX_TIMESTAMP, path);
  }
}
