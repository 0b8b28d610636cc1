package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Floating-point variance of {@code (x)}, and covariance and regression of {@code (y, x)}, by the
 * Youngs-Cramer algorithm. A row with a NULL argument is skipped.
 */
final class MomentAccumulator implements Accumulator {
  // Offsets in a group's state. The last three are sums of products of deviations from the means.
  private static final int COUNT = 0;
  private static final int SUM_X = 1;
  private static final int SUM_Y = 2;
  private static final int XX = 3;
  private static final int YY = 4;
  private static final int XY = 5;
  private static final int STATE_LENGTH = 6;

  private final String name;
  private double[] states = new double[0];

  MomentAccumulator(String name) {
    this.name = name;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    int capacity = states.length / STATE_LENGTH;
    if (groupCount > capacity) {
      states =
          Arrays.copyOf(
              states, Math.multiplyExact(STATE_LENGTH, GroupCapacity.grow(capacity, groupCount)));
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    DoubleVector ys = (DoubleVector) arguments.getVector(0).flatten();
    DoubleVector xs = (DoubleVector) arguments.getVector(arguments.getColumnCount() - 1).flatten();
    for (int row = 0; row < arguments.getRowCount(); row++) {
      if (!xs.isNull(row) && !ys.isNull(row)) {
        addPoint(groupIds[row] * STATE_LENGTH, xs.getValues()[row], ys.getValues()[row]);
      }
    }
  }

  private void addPoint(int base, double x, double y) {
    double previousCount = states[base + COUNT];
    double count = previousCount + 1;
    boolean isFiniteX = Double.isFinite(x) && Double.isFinite(states[base + SUM_X]);
    boolean isFiniteY = Double.isFinite(y) && Double.isFinite(states[base + SUM_Y]);
    states[base + COUNT] = count;
    states[base + SUM_X] += x;
    states[base + SUM_Y] += y;
    double deviationX = x * count - states[base + SUM_X];
    double deviationY = y * count - states[base + SUM_Y];
    double scale = previousCount == 0 ? 0 : 1 / (count * previousCount);
    addMoment(base + XX, deviationX * deviationX * scale, isFiniteX);
    addMoment(base + YY, deviationY * deviationY * scale, isFiniteY);
    addMoment(base + XY, deviationX * deviationY * scale, isFiniteX && isFiniteY);
  }

  private void addMoment(int index, double term, boolean isInputFinite) {
    states[index] = isInputFinite ? states[index] + term : Double.NaN;
    if (Double.isInfinite(states[index])) {
      throw DoubleSumAccumulator.createOverflow();
    }
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    double[] other = ((MomentAccumulator) source).states;
    int base = groupId * STATE_LENGTH;
    int otherBase = sourceGroupId * STATE_LENGTH;
    double count = states[base + COUNT];
    double otherCount = other[otherBase + COUNT];
    if (count > 0 && otherCount > 0) {
      double deviationX = states[base + SUM_X] / count - other[otherBase + SUM_X] / otherCount;
      double deviationY = states[base + SUM_Y] / count - other[otherBase + SUM_Y] / otherCount;
      double weight = count * otherCount / (count + otherCount);
      states[base + XX] += weight * deviationX * deviationX;
      states[base + YY] += weight * deviationY * deviationY;
      states[base + XY] += weight * deviationX * deviationY;
    }
    for (int i = 0; i < STATE_LENGTH; i++) {
      states[base + i] += other[otherBase + i];
    }
  }

  @Override
  public void resetGroup(int groupId) {
    Arrays.fill(states, groupId * STATE_LENGTH, (groupId + 1) * STATE_LENGTH, 0);
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    for (int groupId = firstGroupId; groupId < firstGroupId + count; groupId++) {
      int base = groupId * STATE_LENGTH;
      if (output instanceof LongVector counts) {
        counts.appendLong((long) states[base + COUNT]);
      } else {
        output.appendValue(states[base + COUNT] == 0 ? null : computeResult(base));
      }
    }
  }

  private @Nullable Double computeResult(int base) {
    double count = states[base + COUNT];
    double xx = states[base + XX];
    double yy = states[base + YY];
    double xy = states[base + XY];
    return switch (name) {
      case "var_pop" -> xx / count;
      case "stddev_pop" -> Math.sqrt(xx / count);
      case "variance", "var_samp" -> count < 2 ? null : xx / (count - 1);
      case "stddev", "stddev_samp" -> count < 2 ? null : Math.sqrt(xx / (count - 1));
      case "covar_pop" -> xy / count;
      case "covar_samp" -> count < 2 ? null : xy / (count - 1);
      case "corr" -> xx == 0 || yy == 0 ? null : xy / Math.sqrt(xx * yy);
      case "regr_avgx" -> states[base + SUM_X] / count;
      case "regr_avgy" -> states[base + SUM_Y] / count;
      case "regr_sxx" -> xx;
      case "regr_syy" -> yy;
      case "regr_sxy" -> xy;
      case "regr_slope" -> xx == 0 ? null : xy / xx;
      case "regr_intercept" ->
          xx == 0 ? null : (states[base + SUM_Y] - states[base + SUM_X] * xy / xx) / count;
      case "regr_r2" -> xx == 0 ? null : yy == 0 ? 1 : xy * xy / (xx * yy);
      default -> throw new IllegalArgumentException("not a moment aggregate: " + name);
    };
  }

  @Override
  public long getRetainedBytes() {
    return 8L * states.length;
  }
}
