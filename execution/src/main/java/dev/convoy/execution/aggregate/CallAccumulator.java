package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.aggregate.AggregateOrder;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.aggregate.AggregateSignature;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accumulator of an aggregate call. {@link #addRows} takes whole input batches, from which it
 * selects the arguments and applies FILTER, DISTINCT and ORDER BY.
 */
public final class CallAccumulator implements Accumulator {
  private final Accumulator accumulator;
  private final int[] argumentIndexes;
  private final int filterIndex;
  private final BatchBuilder filteredArguments;
  private final FlatOperand filterReader = new FlatOperand();
  private int[] filteredRows = new int[0];
  private int[] filteredGroupIds = new int[0];

  private CallAccumulator(
      Accumulator accumulator,
      List<Column> arguments,
      @Nullable Column filter,
      List<Column> input) {
    this.accumulator = accumulator;
    this.argumentIndexes = ColumnLayout.getIndexes(input, arguments);
    this.filterIndex = filter == null ? -1 : ColumnLayout.getIndex(input, filter);
    this.filteredArguments = new BatchBuilder(ColumnLayout.getTypes(arguments));
  }

  /** Creates the accumulator of {@code call} over batches with the columns {@code input}. */
  public static CallAccumulator create(AggregateCall call, List<Column> input) {
    List<Column> columns = new ArrayList<>(call.arguments());
    List<AggregateOrder> order = new ArrayList<>();
    for (SortKey key : call.order()) {
      order.add(new AggregateOrder(columns.size(), key.isDescending(), key.isNullsFirst()));
      columns.add(key.column());
    }
    Accumulator accumulator =
        AggregateRegistry.createAccumulator(getSignature(call), order, call.isDistinct());
    return new CallAccumulator(accumulator, columns, call.filter(), input);
  }

  /**
   * As {@link #create}, for a caller that never merges or resets groups, which makes DISTINCT
   * cheaper.
   */
  static CallAccumulator createAppendOnly(AggregateCall call, List<Column> input) {
    if (!call.isDistinct()
        || !call.order().isEmpty()
        || AggregateRegistry.isHolistic(call.name())) {
      return create(call, input);
    }
    AggregateSignature signature = getSignature(call);
    Accumulator accumulator =
        new DistinctAccumulator(
            AggregateRegistry.createAccumulator(signature), signature.argumentTypes());
    return new CallAccumulator(accumulator, call.arguments(), call.filter(), input);
  }

  private static AggregateSignature getSignature(AggregateCall call) {
    return new AggregateSignature(
        call.name(),
        ColumnLayout.getTypes(call.arguments()),
        call.order().stream().map(key -> key.column().type()).toList(),
        call.output().type());
  }

  /** Returns the accumulator of the selected arguments. */
  Accumulator getDelegate() {
    return accumulator;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    accumulator.ensureGroupCount(groupCount);
  }

  @Override
  public void addRows(Batch input, int[] groupIds) {
    Batch arguments = input.selectColumns(argumentIndexes);
    if (filterIndex < 0) {
      accumulator.addRows(arguments, groupIds);
      return;
    }
    int rowCount = input.getRowCount();
    LongVector filter = (LongVector) filterReader.flatten(input.getVector(filterIndex));
    long[] flags = filter.getValues();
    boolean[] nulls = filter.getNulls();
    // A condition on the column by which the rows are stored has one value in most batches.
    if (nulls == null
        && rowCount > 0
        && Arrays.equals(flags, 0, rowCount - 1, flags, 1, rowCount)) {
      if (flags[0] != 0) {
        accumulator.addRows(arguments, groupIds);
      }
      return;
    }
    if (filteredRows.length < rowCount) {
      filteredRows = new int[rowCount];
      filteredGroupIds = new int[rowCount];
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      filteredRows[count] = row;
      filteredGroupIds[count] = groupIds[row];
      count += nulls != null && nulls[row] ? 0 : (int) flags[row];
    }
    filteredArguments.clear();
    filteredArguments.appendSelected(arguments, filteredRows, 0, count);
    accumulator.addRows(filteredArguments.toBatch(), filteredGroupIds);
  }

  @Override
  public void addRuns(Batch input, GroupRuns runs) {
    if (filterIndex < 0) {
      accumulator.addRuns(input.selectColumns(argumentIndexes), runs);
    } else {
      addRows(input, runs.getRowGroupIds());
    }
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    accumulator.mergeGroup(groupId, ((CallAccumulator) source).accumulator, sourceGroupId);
  }

  @Override
  public void mergeGroups(int groupId, Accumulator source, int start, int end) {
    accumulator.mergeGroups(groupId, ((CallAccumulator) source).accumulator, start, end);
  }

  @Override
  public void resetGroup(int groupId) {
    accumulator.resetGroup(groupId);
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    accumulator.appendResults(firstGroupId, count, output);
  }

  @Override
  public long getRetainedBytes() {
    return accumulator.getRetainedBytes();
  }
}
