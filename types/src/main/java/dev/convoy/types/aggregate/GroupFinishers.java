package dev.convoy.types.aggregate;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates that need all rows of a group. */
final class GroupFinishers {
  private GroupFinishers() {}

  static GroupFinisher createHolistic(String name) {
    if (JsonAggregates.containsAggregate(name)) {
      return (arguments, rows, output) ->
          JsonAggregates.appendResult(name, arguments, rows, output);
    }
    return switch (name) {
      case "string_agg" -> GroupFinishers::appendConcatenation;
      case "array_agg" -> GroupFinishers::appendArray;
      case "mode", "percentile_cont", "percentile_disc" ->
          (arguments, rows, output) -> appendOrderedSet(name, arguments, rows, output);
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
    BytesVector values = (BytesVector) arguments.getVector(0);
    BytesVector delimiters = (BytesVector) arguments.getVector(1);
    BytesVector result = (BytesVector) output;
    boolean isFirst = true;
    for (int row : rows) {
      pollCancellation(row);
      if (values.isNull(row)) {
        continue;
      }
      if (isFirst) {
        result.appendRow(values, row);
        isFirst = false;
        continue;
      }
      if (!delimiters.isNull(row)) {
        result.extendLastRow(delimiters, row);
      }
      result.extendLastRow(values, row);
    }
    if (isFirst) {
      result.appendNull();
    }
  }

  private static void pollCancellation(int row) {
    if (row % Batch.MAX_ROW_COUNT == 0) {
      Cancellation.checkCancellation();
    }
  }

  private static void appendArray(Batch arguments, int[] rows, FlatVector output) {
    Vector values = arguments.getVector(0);
    long meanValueBytes = values.flatten().getRetainedBytes() / Math.max(1, values.getRowCount());
    ValueMemory.checkAllocation(rows.length * (BoxedValues.estimateBytes(0L) + meanValueBytes));
    List<@Nullable Object> elements = new ArrayList<>(rows.length);
    for (int row : rows) {
      pollCancellation(row);
      elements.add(values.getValue(row));
    }
    output.appendValue(rows.length == 0 ? null : elements);
  }

  private record SelectedValues(FlatVector values, int[] rows) implements OrderedSets.SortedValues {
    @Override
    public int getRowCount() {
      return rows.length;
    }

    @Override
    public Object getValue(int row) {
      return requireNonNull(values.getValue(rows[row]));
    }

    @Override
    public boolean equalsPreviousRow(int row) {
      return values.compareRows(rows[row], values, rows[row - 1]) == 0;
    }
  }

  private static void appendOrderedSet(
      String name, Batch arguments, int[] rows, FlatVector output) {
    FlatVector values = arguments.getVector(arguments.getColumnCount() - 1).flatten();
    output.appendValue(
        OrderedSets.computeResult(
            name,
            rows.length == 0 ? null : arguments.getVector(0).getValue(rows[0]),
            new SelectedValues(values, removeNulls(values, rows))));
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
