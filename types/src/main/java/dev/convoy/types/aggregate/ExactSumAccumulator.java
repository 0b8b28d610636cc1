package dev.convoy.types.aggregate;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ScratchArrays;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sums and averages of integers and numerics, without a limit on the digits. A group's sum is a
 * scaled long plus a remainder, which exists only after an overflow or a change of scale.
 */
public final class ExactSumAccumulator implements CountingAccumulator {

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
  private final boolean hasSmallType;
  // The scaled sum of group g at 2 * g and its count of values at 2 * g + 1, in one cache line.
  private long[] states = new long[0];
  // All groups have the scale of the first value, until a value has another.
  private int sharedScale;
  private boolean isScaleKnown;
  private boolean hasScalePerGroup;
  private byte[] scales = new byte[0];
  private final WideSums remainders = new WideSums();
  private final Decimal128 addend = new Decimal128();
  private final Decimal128 total = new Decimal128();
  private final StatePrefetcher prefetcher = new StatePrefetcher();
  private long[] prefixSums = new long[0];

  ExactSumAccumulator(SqlType argumentType, Result result) {
    this.result = result;
    this.isScaleKnown = argumentType.getPhysicalType() == PhysicalType.LONG;
    this.sharedScale = isScaleKnown ? argumentType.scale() : 0;
    this.hasSmallType =
        isScaleKnown
            && argumentType.kind() != TypeKind.BIGINT
            && argumentType.precision() <= MAX_SMALL_PRECISION;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > states.length / 2) {
      int capacity = GroupCapacity.grow(states.length / 2, groupCount);
      states = Arrays.copyOf(states, Math.multiplyExact(2, capacity));
      remainders.setGroupCapacity(capacity);
      if (hasScalePerGroup) {
        scales = Arrays.copyOf(scales, capacity);
      }
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    FlatVector vector = arguments.getVector(0).flatten();
    int rowCount = arguments.getRowCount();
    prefetcher.prefetchStates(states, 2, groupIds, rowCount);
    if (vector instanceof LongVector longs) {
      addLongs(longs.getValues(), longs.getNulls(), groupIds, rowCount);
      return;
    }
    NumericVector numerics = (NumericVector) vector;
    if (!numerics.isCompact()) {
      addWideNumerics(numerics, groupIds, rowCount);
    } else if (tryShareScale(NumericVector.findUniformScale(numerics.getScales(), rowCount))) {
      addLongs(numerics.getUnscaled(), numerics.getNulls(), groupIds, rowCount);
    } else {
      addNumerics(numerics, groupIds, rowCount);
    }
  }

  /** Returns whether all groups have {@code scale}. If not, each has its own from now on. */
  private boolean tryShareScale(int scale) {
    if (hasScalePerGroup) {
      return false;
    }
    if (isScaleKnown ? scale == sharedScale : scale != NumericVector.WIDE) {
      sharedScale = scale;
      isScaleKnown = true;
      return true;
    }
    hasScalePerGroup = true;
    scales = new byte[states.length / 2];
    for (int groupId = 0; groupId < scales.length; groupId++) {
      scales[groupId] = (byte) (getCount(groupId) == 0 ? 0 : sharedScale);
    }
    return false;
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
    int scale =
        vector instanceof NumericVector numerics
            ? NumericVector.findUniformScale(numerics.getScales(), rowCount)
            : sharedScale;
    boolean hasLongRuns =
        scale != NumericVector.WIDE
            && runs.getRunCount() * LONG_RUN_LENGTH <= rowCount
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
    if (count == 0 || tryShareScale(scale) || scales[groupId] == scale) {
      addScaled(groupId, sum, count);
    } else if (getCount(groupId) == 0) {
      scales[groupId] = (byte) scale;
      addScaled(groupId, sum, count);
    } else {
      addAtOtherScale(groupId, sum, count, scale);
    }
  }

  private void addAtOtherScale(int groupId, long sum, long count, int scale) {
    int commonScale = Math.max(scale, scales[groupId]);
    long state = ScaledLongs.rescale(states[2 * groupId], scales[groupId], commonScale);
    long value = ScaledLongs.rescale(sum, scale, commonScale);
    if (ScaledLongs.isCompact(state) && ScaledLongs.isCompact(value)) {
      states[2 * groupId] = state + value;
      scales[groupId] = (byte) commonScale;
    } else {
      remainders.addValue(groupId, sum, scale);
    }
    states[2 * groupId + 1] += count;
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
      prefixSums = new long[ScratchArrays.getCapacity(rowCount) + 1];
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

  private void addWideNumerics(NumericVector vector, int[] groupIds, int rowCount) {
    // A group with only such rows must not get the scale of other groups.
    tryShareScale(NumericVector.WIDE);
    remainders.addRows(vector, groupIds, rowCount);
    long[] states = this.states;
    boolean[] nulls = vector.getNulls();
    for (int row = 0; row < rowCount; row++) {
      states[2 * groupIds[row] + 1] += nulls != null && nulls[row] ? 0 : 1;
    }
  }

  private void addNumerics(NumericVector vector, int[] groupIds, int rowCount) {
    if (!vector.isCompact()) {
      addWideNumerics(vector, groupIds, rowCount);
      return;
    }
    long[] values = vector.getUnscaled();
    byte[] rowScales = vector.getScales();
    long[] states = this.states;
    byte[] scales = this.scales;
    boolean[] nulls = vector.getNulls();
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      int groupId = groupIds[row];
      // The common cases of addRunSum. An empty group has the scale 0.
      long value = values[row];
      long state = states[2 * groupId];
      long sum = state + value;
      int missingScale = scales[groupId] - rowScales[row];
      if ((((state ^ sum) & (value ^ sum)) | missingScale | (-missingScale & (value | -value)))
          >= 0) {
        states[2 * groupId] = sum;
        states[2 * groupId + 1]++;
      } else {
        addRunSum(groupId, values[row], 1, rowScales[row]);
      }
    }
  }

  /** Adds {@code value}, the sum of {@code count} values at the group's scale. */
  private void addScaled(int groupId, long value, long count) {
    long[] states = this.states;
    long previous = states[2 * groupId];
    long sum = previous + value;
    if (((previous ^ sum) & (value ^ sum)) < 0) {
      remainders.addValue(groupId, previous, getScale(groupId));
      sum = value;
    }
    states[2 * groupId] = sum;
    states[2 * groupId + 1] += count;
  }

  private int getScale(int groupId) {
    return hasScalePerGroup ? scales[groupId] : sharedScale;
  }

  long getCount(int groupId) {
    return states[2 * groupId + 1];
  }

  BigDecimal getSum(int groupId) {
    BigDecimal sum = BigDecimal.valueOf(states[2 * groupId], getScale(groupId));
    return remainders.isEmpty() ? sum : sum.add(remainders.getSum(groupId));
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    ExactSumAccumulator other = (ExactSumAccumulator) source;
    long count = other.getCount(sourceGroupId);
    if (count == 0) {
      return;
    }
    remainders.mergeSum(groupId, other.remainders, sourceGroupId);
    addRunSum(groupId, other.states[2 * sourceGroupId], count, other.getScale(sourceGroupId));
  }

  @Override
  public void resetGroup(int groupId) {
    states[2 * groupId] = 0;
    states[2 * groupId + 1] = 0;
    if (hasScalePerGroup) {
      scales[groupId] = 0;
    }
    remainders.resetSum(groupId);
  }

  @Override
  public void resetGroups(int groupCount) {
    Arrays.fill(states, 0, 2 * groupCount, 0);
    Arrays.fill(scales, 0, hasScalePerGroup ? groupCount : 0, (byte) 0);
    for (int groupId = 0; !remainders.isEmpty() && groupId < groupCount; groupId++) {
      remainders.resetSum(groupId);
    }
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    int start = output.extend(count);
    if (result == Result.AVERAGE || !remainders.isEmpty()) {
      computeResults(firstGroupId, count, output, start);
    } else if (output instanceof NumericVector numerics) {
      copyStates(2 * firstGroupId, count, numerics.getUnscaled(), start);
      if (hasScalePerGroup) {
        System.arraycopy(scales, firstGroupId, numerics.getScales(), start, count);
      } else {
        Arrays.fill(numerics.getScales(), start, start + count, (byte) sharedScale);
      }
    } else {
      copyStates(2 * firstGroupId, count, ((LongVector) output).getValues(), start);
    }
    for (int i = 0; result != Result.SUM_OR_ZERO && i < count; i++) {
      if (getCount(firstGroupId + i) == 0) {
        output.setNull(start + i);
      }
    }
  }

  private void computeResults(int firstGroupId, int count, FlatVector output, int start) {
    for (int i = 0; i < count; i++) {
      if (output instanceof LongVector longs) {
        longs.getValues()[start + i] = getBigintSum(firstGroupId + i);
      } else {
        storeNumeric(firstGroupId + i, (NumericVector) output, start + i);
      }
    }
  }

  /** Copies the sums or the counts of consecutive groups. */
  private void copyStates(int firstIndex, int count, long[] output, int start) {
    long[] states = this.states;
    for (int i = 0; i < count; i++) {
      output[start + i] = states[firstIndex + 2 * i];
    }
  }

  @Override
  public void appendCounts(int firstGroupId, int count, LongVector output) {
    int start = output.extend(count);
    copyStates(2 * firstGroupId + 1, count, output.getValues(), start);
  }

  private long getBigintSum(int groupId) {
    if (remainders.isEmpty()) {
      return states[2 * groupId];
    }
    BigInteger sum = getSum(groupId).toBigInteger();
    if (sum.bitLength() >= Long.SIZE) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    }
    return sum.longValue();
  }

  private void storeNumeric(int groupId, NumericVector output, int row) {
    long count = getCount(groupId);
    boolean divides = result == Result.AVERAGE && count > 0;
    total.setValue(states[2 * groupId], getScale(groupId));
    boolean fits =
        remainders.isEmpty() || (remainders.tryLoadSum(groupId, addend) && total.tryAdd(addend));
    addend.setValue(count, 0);
    if (fits && (!divides || total.tryDivide(addend))) {
      output.setDecimal(row, total);
    } else {
      output.setDecimal(
          row,
          divides
              ? Decimals.divide(getSum(groupId), BigDecimal.valueOf(count))
              : Decimals.checkRange(getSum(groupId)));
    }
  }

  @Override
  public long getRetainedBytes() {
    return 8L * states.length + scales.length + remainders.getRetainedBytes();
  }
}
