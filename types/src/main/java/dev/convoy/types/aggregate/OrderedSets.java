package dev.convoy.types.aggregate;

import dev.convoy.types.Interval;
import dev.convoy.types.numeric.Fractions;
import dev.convoy.types.time.Intervals;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Percentiles and the mode of sorted values. */
public final class OrderedSets {
  /**
   * Precedes the name of an internal aggregate whose last direct argument is a bigint: how often
   * its row counts.
   */
  public static final String WEIGHTED_PREFIX = "weighted_";

  /** Returns the first of the two values between which {@code percentile_cont} interpolates. */
  public static final String PERCENTILE_FLOOR = "percentile_floor";

  /** Returns the second of the two values between which {@code percentile_cont} interpolates. */
  public static final String PERCENTILE_CEILING = "percentile_ceiling";

  /** The non-NULL values of one group in sort order. */
  public interface SortedValues {
    int getRowCount();

    Object getValue(int row);

    boolean equalsPreviousRow(int row);

    /** Returns the weight of each row, or null if all are 1. */
    default @Nullable IntToLongFunction getWeights() {
      return null;
    }
  }

  private OrderedSets() {}

  /**
   * Returns the result of the aggregate {@code name}. {@code fractions} is a double or an array of
   * them. Raises 22003.
   */
  public static @Nullable Object computeResult(
      String name, @Nullable Object fractions, SortedValues values) {
    if (name.equals("mode")) {
      return findMode(values);
    }
    IntToLongFunction weights = values.getWeights();
    long count = weights == null ? values.getRowCount() : 0;
    for (int row = 0; weights != null && row < values.getRowCount(); row++) {
      count += weights.applyAsLong(row);
    }
    return computePercentiles(name, fractions, rank -> findValueAtRank(values, rank), count);
  }

  /**
   * As {@link #computeResult}, for a percentile of {@code count} values that {@code values} returns
   * by their rank, from 0.
   */
  public static @Nullable Object computePercentiles(
      String name, @Nullable Object fractions, LongFunction<Object> values, long count) {
    if (!(fractions instanceof List<?> list)) {
      return computePercentile(name, (Double) fractions, values, count);
    }
    if (count == 0) {
      return null;
    }
    List<@Nullable Object> percentiles = new ArrayList<>();
    for (Object fraction : list) {
      percentiles.add(computePercentile(name, (Double) fraction, values, count));
    }
    return percentiles;
  }

  private static @Nullable Object findMode(SortedValues values) {
    IntToLongFunction weights = values.getWeights();
    int modeRow = 0;
    long modeCount = 0;
    int runStart = 0;
    long runCount = 0;
    for (int row = 0; row < values.getRowCount(); row++) {
      if (row > 0 && !values.equalsPreviousRow(row)) {
        runStart = row;
        runCount = 0;
      }
      runCount += weights == null ? 1 : weights.applyAsLong(row);
      if (runCount > modeCount) {
        modeRow = runStart;
        modeCount = runCount;
      }
    }
    return modeCount == 0 ? null : values.getValue(modeRow);
  }

  private static @Nullable Object computePercentile(
      String name, @Nullable Double fraction, LongFunction<Object> values, long count) {
    Fractions.checkFraction(fraction);
    if (fraction == null || count == 0) {
      return null;
    }
    if (name.equals("percentile_disc")) {
      return values.apply(Math.max(1, (long) Math.ceil(fraction * (double) count)) - 1);
    }
    double position = fraction * (double) (count - 1);
    double proportion = position - Math.floor(position);
    Object lower = values.apply((long) position);
    if (proportion == 0 || name.equals(PERCENTILE_FLOOR)) {
      return lower;
    }
    Object upper = values.apply((long) position + 1);
    if (name.equals(PERCENTILE_CEILING)) {
      return upper;
    }
    return lower instanceof Interval interval
        ? Intervals.add(
            Intervals.multiply(
                Intervals.add((Interval) upper, Intervals.negate(interval)), proportion),
            interval)
        : (Double) lower + proportion * ((Double) upper - (Double) lower);
  }

  private static Object findValueAtRank(SortedValues values, long rank) {
    IntToLongFunction weights = values.getWeights();
    if (weights == null) {
      return values.getValue((int) rank);
    }
    int row = 0;
    for (long count = weights.applyAsLong(0); count <= rank; count += weights.applyAsLong(row)) {
      row++;
    }
    return values.getValue(row);
  }
}
