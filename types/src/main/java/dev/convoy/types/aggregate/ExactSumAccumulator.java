package dev.convoy.types.aggregate;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sums and averages of integers and numerics, without a limit on the digits. A group's sum is a
 * scaled long plus a remainder, which exists only after an overflow or a change of scale.
 */
public final class ExactSumAccumulator implements Accumulator {
  private static final int REMAINDER_BYTES = 104;
  private static final int LONG_RUN_LENGTH = 128;
  // A batch of values with this many digits cannot overflow a long.
  private static final int MAX_SMALL_PRECISION = 15;
  // A prefix sum over a batch holds a count in its low bits, and above them a sum of small values.
  private static final int COUNT_BITS =
      Integer.SIZE - Integer.numberOfLeadingZeros(Batch.MAX_ROW_COUNT);
  private static final int SMALL_VALUE_BITS = Long.SIZE + 1 - 2 * COUNT_BITS;

  /** The value that {@link #appendResults} derives from the sum and the count. */
  enum Result {
    SUM,
    SUM_OR_ZERO,
    AVERAGE
  }

  private final Result result;
  private final boolean hasScalePerRow;
  private final int typeScale;
  private final boolean hasSmallType;
  // The scaled sum of group g at 2 * g and its count of values at 2 * g + 1, in one cache line.
  private long[] states = new long[0];
  private byte[] scales = new byte[0];
  private @Nullable BigDecimal[] remainders = new BigDecimal[0];
  private int remainderCount;
  private long[] prefixSums = new long[0];

  ExactSumAccumulator(SqlType argumentType, Result result) {
    this.result = result;
    this.hasScalePerRow = argumentType.getPhysicalType() == PhysicalType.NUMERIC;
    this.typeScale = argumentType.scale();
    this.hasSmallType =
        !hasScalePerRow
            && argumentType.kind() != TypeKind.BIGINT
            && argumentType.precision() <= MAX_SMALL_PRECISION;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > states.length / 2) {
      int capacity = GroupCapacity.grow(states.length / 2, groupCount);
      states = Arrays.copyOf(states, Math.multiplyExact(2, capacity));
      if (hasScalePerRow) {
        scales = Arrays.copyOf(scales, capacity);
      }
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    FlatVector vector = arguments.getVector(0).flatten();
    int rowCount = arguments.getRowCount();
    if (vector instanceof LongVector longs) {
      addLongs(longs.getValues(), longs.getNulls(), groupIds, rowCount);
    } else {
      addNumerics((NumericVector) vector, groupIds, rowCount);
    }
  }

  /** Short runs are differences of prefix sums, so that no branch depends on their length. */
  @Override
  public void addRuns(Batch arguments, GroupRuns runs) {
    FlatVector vector = arguments.getVector(0).flatten();
    int rowCount = arguments.getRowCount();
    long[] values =
        vector instanceof NumericVector numerics
            ? numerics.getUnscaled()
            : ((LongVector) vector).getValues();
    boolean[] nulls = vector.getNulls();
    int scale = vector instanceof NumericVector numerics ? findUniformScale(numerics) : typeScale;
    boolean hasLongRuns =
        runs.getRunCount() * LONG_RUN_LENGTH <= rowCount
            && (hasSmallType || isSummable(values, rowCount));
    if (scale == NumericVector.WIDE
        || !(hasLongRuns || computePrefixSums(values, nulls, rowCount))) {
      addRows(new Batch(rowCount, vector), runs.getRowGroupIds());
      return;
    }
    int[] starts = runs.getStarts();
    int[] groupIds = runs.getGroupIds();
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (hasLongRuns) {
        addLongRun(groupIds[run], values, nulls, starts[run], starts[run + 1], scale);
      } else {
        long difference = prefixSums[starts[run + 1]] - prefixSums[starts[run]];
        addRunSum(
            groupIds[run], difference >> COUNT_BITS, difference & ((1 << COUNT_BITS) - 1), scale);
      }
    }
  }

  /** Sums all rows in a vectorized loop, then takes back the NULL ones. */
  private void addLongRun(
      int groupId, long[] values, boolean @Nullable [] nulls, int start, int end, int scale) {
    long sum = 0;
    for (int row = start; row < end; row++) {
      sum += values[row];
    }
    int count = end - start;
    for (int row = NullFlags.findNull(nulls, start, end);
        row >= 0;
        row = NullFlags.findNull(nulls, row + 1, end)) {
      sum -= values[row];
      count--;
    }
    addRunSum(groupId, sum, count, scale);
  }

  private void addRunSum(int groupId, long sum, long count, int scale) {
    if (hasScalePerRow && count > 0) {
      setScale(groupId, (byte) scale);
    }
    addScaled(groupId, sum, count);
  }

  /** Returns the scale of all rows, or WIDE if they differ. */
  private static int findUniformScale(NumericVector vector) {
    byte[] rowScales = vector.getScales();
    int rowCount = vector.getRowCount();
    return Arrays.equals(rowScales, 0, rowCount - 1, rowScales, 1, rowCount)
        ? rowScales[0]
        : NumericVector.WIDE;
  }

  /** Returns whether no sum of some of the values overflows. */
  private static boolean isSummable(long[] values, int rowCount) {
    long magnitudes = 0;
    for (int row = 0; row < rowCount; row++) {
      magnitudes |= values[row] ^ (values[row] >> 63);
    }
    return Long.numberOfLeadingZeros(magnitudes) > COUNT_BITS;
  }

  /** Returns false if a value is not small. */
  private boolean computePrefixSums(long[] values, boolean @Nullable [] nulls, int rowCount) {
    if (prefixSums.length <= rowCount) {
      prefixSums = new long[Batch.MAX_ROW_COUNT + 1];
    }
    long[] sums = prefixSums;
    long sum = 0;
    long magnitudes = 0;
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        sum += (values[row] << COUNT_BITS) + 1;
        magnitudes |= values[row] + (1L << (SMALL_VALUE_BITS - 1));
      }
      sums[row + 1] = sum;
    }
    return magnitudes >>> SMALL_VALUE_BITS == 0;
  }

  private void addLongs(long[] values, boolean @Nullable [] nulls, int[] groupIds, int rowCount) {
    long[] states = this.states;
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      // The common case of addScaled, which the compiler does not always inline.
      int index = 2 * groupIds[row];
      long sum = states[index] + values[row];
      if (((states[index] ^ sum) & (values[row] ^ sum)) < 0) {
        addScaled(groupIds[row], values[row], 1);
      } else {
        states[index] = sum;
        states[index + 1]++;
      }
    }
  }

  private void addNumerics(NumericVector vector, int[] groupIds, int rowCount) {
    long[] values = vector.getUnscaled();
    byte[] rowScales = vector.getScales();
    boolean[] nulls = vector.getNulls();
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      int groupId = groupIds[row];
      if (rowScales[row] == NumericVector.WIDE) {
        addRemainder(groupId, vector.getDecimal(row));
        states[2 * groupId + 1]++;
      } else {
        setScale(groupId, rowScales[row]);
        addScaled(groupId, values[row], 1);
      }
    }
  }

  /** Adds {@code value}, the sum of {@code count} values at the group's scale. */
  private void addScaled(int groupId, long value, long count) {
    long[] states = this.states;
    long previous = states[2 * groupId];
    long sum = previous + value;
    if (((previous ^ sum) & (value ^ sum)) < 0) {
      moveToRemainder(groupId);
      sum = value;
    }
    states[2 * groupId] = sum;
    states[2 * groupId + 1] += count;
  }

  private void setScale(int groupId, byte scale) {
    if (scales[groupId] != scale) {
      if (states[2 * groupId + 1] > 0) {
        moveToRemainder(groupId);
      }
      scales[groupId] = scale;
    }
  }

  private void moveToRemainder(int groupId) {
    addRemainder(groupId, BigDecimal.valueOf(states[2 * groupId], getScale(groupId)));
    states[2 * groupId] = 0;
  }

  private void addRemainder(int groupId, BigDecimal value) {
    if (groupId >= remainders.length) {
      remainders = Arrays.copyOf(remainders, states.length / 2);
    }
    BigDecimal remainder = remainders[groupId];
    remainderCount += remainder == null ? 1 : 0;
    remainders[groupId] = remainder == null ? value : remainder.add(value);
  }

  private @Nullable BigDecimal findRemainder(int groupId) {
    return groupId < remainders.length ? remainders[groupId] : null;
  }

  private int getScale(int groupId) {
    return hasScalePerRow ? scales[groupId] : typeScale;
  }

  long getCount(int groupId) {
    return states[2 * groupId + 1];
  }

  BigDecimal getSum(int groupId) {
    BigDecimal sum = BigDecimal.valueOf(states[2 * groupId], getScale(groupId));
    BigDecimal remainder = findRemainder(groupId);
    return remainder == null ? sum : sum.add(remainder);
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    ExactSumAccumulator other = (ExactSumAccumulator) source;
    long count = other.getCount(sourceGroupId);
    if (count == 0) {
      return;
    }
    BigDecimal remainder = other.findRemainder(sourceGroupId);
    if (hasScalePerRow) {
      setScale(groupId, other.scales[sourceGroupId]);
    }
    addScaled(groupId, other.states[2 * sourceGroupId], count);
    if (remainder != null) {
      addRemainder(groupId, remainder);
    }
  }

  @Override
  public void resetGroup(int groupId) {
    states[2 * groupId] = 0;
    states[2 * groupId + 1] = 0;
    if (hasScalePerRow) {
      scales[groupId] = 0;
    }
    if (findRemainder(groupId) != null) {
      remainders[groupId] = null;
      remainderCount--;
    }
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    int start = output.extend(count);
    for (int i = 0; i < count; i++) {
      int groupId = firstGroupId + i;
      if (output instanceof LongVector longs) {
        longs.getValues()[start + i] = getBigintSum(groupId);
      } else {
        storeNumeric(groupId, (NumericVector) output, start + i);
      }
      if (getCount(groupId) == 0 && result != Result.SUM_OR_ZERO) {
        output.setNull(start + i);
      }
    }
  }

  /** Appends the number of non-NULL values of each group, which is {@code count(x)}. */
  public void appendCounts(int firstGroupId, int count, LongVector output) {
    int start = output.extend(count);
    long[] values = output.getValues();
    for (int i = 0; i < count; i++) {
      values[start + i] = getCount(firstGroupId + i);
    }
  }

  private long getBigintSum(int groupId) {
    if (findRemainder(groupId) == null) {
      return states[2 * groupId];
    }
    BigInteger sum = getSum(groupId).toBigInteger();
    if (sum.bitLength() >= Long.SIZE) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    }
    return sum.longValue();
  }

  private void storeNumeric(int groupId, NumericVector output, int row) {
    long sum = states[2 * groupId];
    if (result == Result.AVERAGE && getCount(groupId) > 0) {
      output.setDecimal(
          row, Decimals.divide(getSum(groupId), BigDecimal.valueOf(getCount(groupId))));
    } else if (findRemainder(groupId) == null) {
      output.getUnscaled()[row] = sum;
      output.getScales()[row] = (byte) getScale(groupId);
    } else {
      output.setDecimal(row, getSum(groupId));
    }
  }

  @Override
  public long getRetainedBytes() {
    return 8L * states.length
        + scales.length
        + 4L * remainders.length
        + (long) REMAINDER_BYTES * remainderCount;
  }
}
