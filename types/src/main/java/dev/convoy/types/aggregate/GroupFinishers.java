package dev.convoy.types.aggregate;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates that need all rows of a group. */
final class GroupFinishers {
  private GroupFinishers() {}

  static GroupFinisher createHolistic(String name) {
    return switch (name) {
      case "string_agg" -> GroupFinishers::appendConcatenation;
      case "array_agg" -> GroupFinishers::appendArray;
      case "mode" -> GroupFinishers::appendMode;
      case "percentile_cont" ->
          (arguments, rows, output) -> appendPercentiles(arguments, rows, true, output);
      case "percentile_disc" ->
          (arguments, rows, output) -> appendPercentiles(arguments, rows, false, output);
      default -> throw new IllegalArgumentException("not a holistic aggregate: " + name);
    };
  }

  /** Returns a finisher that adds the first {@code types.size()} columns to {@code accumulator}. */
  static GroupFinisher createDelegating(Accumulator accumulator, List<SqlType> types) {
    BatchBuilder selected = new BatchBuilder(types);
    int[] groupIds = new int[Batch.MAX_ROW_COUNT];
    accumulator.ensureGroupCount(1);
    return (arguments, rows, output) -> {
      accumulator.resetGroup(0);
      for (int offset = 0; offset < rows.length; offset += groupIds.length) {
        selected.clear();
        selected.appendSelected(
            arguments, rows, offset, Math.min(groupIds.length, rows.length - offset));
        accumulator.addRows(selected.toBatch(), groupIds);
      }
      accumulator.appendResults(0, 1, output);
    };
  }

  /**
   * Returns a finisher for an ordered-set aggregate whose sort key, the last column, is stored as
   * longs or doubles. It sorts the non-NULL values themselves, which is far faster than sorting
   * rows.
   */
  static GroupFinisher createValueSorting(GroupFinisher finisher, boolean isDescending) {
    return (arguments, rows, output) -> {
      int keyIndex = arguments.getColumnCount() - 1;
      FlatVector keys = arguments.getVector(keyIndex).flatten();
      int[] valueRows = removeNulls(keys, rows);
      int count = valueRows.length;
      FlatVector sorted = FlatVector.create(keys.getType());
      sorted.appendSelected(keys, valueRows, 0, count);
      if (sorted instanceof LongVector longs) {
        Arrays.sort(longs.getValues(), 0, count);
      } else {
        Arrays.sort(((DoubleVector) sorted).getValues(), 0, count);
      }
      Vector[] vectors = new Vector[keyIndex + 1];
      Arrays.setAll(
          vectors,
          i ->
              i == keyIndex
                  ? sorted
                  : ConstantVector.of(
                      arguments.getVector(i).getType(),
                      count == 0 ? null : arguments.getVector(i).getValue(valueRows[0]),
                      count));
      int[] order = new int[count];
      Arrays.setAll(order, i -> isDescending ? count - 1 - i : i);
      finisher.appendResult(new Batch(count, vectors), order, output);
    };
  }

  private static void appendConcatenation(Batch arguments, int[] rows, FlatVector output) {
    TextVector values = (TextVector) arguments.getVector(0);
    TextVector delimiters = (TextVector) arguments.getVector(1);
    StringBuilder text = null;
    for (int row : rows) {
      if (values.isNull(row)) {
        continue;
      }
      if (text == null) {
        text = new StringBuilder();
      } else if (!delimiters.isNull(row)) {
        text.append(delimiters.getString(row));
      }
      text.append(values.getString(row));
    }
    output.appendValue(text == null ? null : text.toString());
  }

  private static void appendArray(Batch arguments, int[] rows, FlatVector output) {
    List<@Nullable Object> elements = new ArrayList<>(rows.length);
    for (int row : rows) {
      elements.add(arguments.getVector(0).getValue(row));
    }
    output.appendValue(rows.length == 0 ? null : elements);
  }

  private static void appendMode(Batch arguments, int[] allRows, FlatVector output) {
    FlatVector values = arguments.getVector(0).flatten();
    int[] rows = removeNulls(values, allRows);
    int longestStart = 0;
    int longestLength = 0;
    int start = 0;
    for (int i = 0; i < rows.length; i++) {
      if (values.compareRows(rows[start], values, rows[i]) != 0) {
        start = i;
      }
      if (i - start >= longestLength) {
        longestStart = start;
        longestLength = i - start + 1;
      }
    }
    output.appendValue(rows.length == 0 ? null : values.getValue(rows[longestStart]));
  }

  private static void appendPercentiles(
      Batch arguments, int[] allRows, boolean isContinuous, FlatVector output) {
    FlatVector values = arguments.getVector(1).flatten();
    int[] rows = removeNulls(values, allRows);
    Object fractions = allRows.length == 0 ? null : arguments.getVector(0).getValue(allRows[0]);
    if (fractions instanceof List<?> list) {
      List<@Nullable Object> percentiles = new ArrayList<>();
      for (Object fraction : list) {
        percentiles.add(computePercentile(values, rows, (Double) fraction, isContinuous));
      }
      output.appendValue(rows.length == 0 ? null : percentiles);
    } else {
      output.appendValue(computePercentile(values, rows, (Double) fractions, isContinuous));
    }
  }

  private static @Nullable Object computePercentile(
      FlatVector values, int[] rows, @Nullable Double fraction, boolean isContinuous) {
    if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
    if (fraction == null || rows.length == 0) {
      return null;
    }
    if (!isContinuous) {
      return values.getValue(rows[Math.max(1, (int) Math.ceil(fraction * rows.length)) - 1]);
    }
    double position = fraction * (rows.length - 1);
    double proportion = position - Math.floor(position);
    Object lower = requireNonNull(values.getValue(rows[(int) position]));
    if (proportion == 0) {
      return lower;
    }
    Object upper = requireNonNull(values.getValue(rows[(int) position + 1]));
    return lower instanceof Interval interval
        ? Intervals.add(
            Intervals.multiply(
                Intervals.add((Interval) upper, Intervals.negate(interval)), proportion),
            interval)
        : (Double) lower + proportion * ((Double) upper - (Double) lower);
  }

  private static int[] removeNulls(FlatVector values, int[] rows) {
    int[] valueRows = new int[rows.length];
    int count = 0;
    for (int row : rows) {
      valueRows[count] = row;
      count += values.isNull(row) ? 0 : 1;
    }
    return count == rows.length ? rows : Arrays.copyOf(valueRows, count);
  }
}
