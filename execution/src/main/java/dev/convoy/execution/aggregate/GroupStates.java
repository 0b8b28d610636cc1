package dev.convoy.execution.aggregate;

import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.aggregate.CountingAccumulator;
import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The states of all aggregate calls of one operator. {@code count(x)} reads the state of {@code
 * sum(x)}.
 */
final class GroupStates {
  private final List<CallAccumulator> accumulators = new ArrayList<>();
  private final List<DistinctAccumulator> distinctAccumulators = new ArrayList<>();
  private final ResultWriter[] writers;

  GroupStates(List<AggregateCall> calls, List<Column> input) {
    writers = new ResultWriter[calls.size()];
    Map<List<Object>, CountingAccumulator> sums = new HashMap<>();
    for (int i = 0; i < writers.length; i++) {
      AggregateCall call = calls.get(i);
      if (!call.name().equals("count")
          && addAccumulator(i, call, input) instanceof CountingAccumulator sum) {
        sums.put(getInputKey(call), sum);
      }
    }
    for (int i = 0; i < writers.length; i++) {
      AggregateCall call = calls.get(i);
      if (call.name().equals("count")) {
        CountingAccumulator sum = call.isDistinct() ? null : sums.get(getInputKey(call));
        if (sum == null) {
          addAccumulator(i, call, input);
        } else {
          writers[i] =
              (first, count, output) -> sum.appendCounts(first, count, (LongVector) output);
        }
      }
    }
  }

  private static List<Object> getInputKey(AggregateCall call) {
    return List.of(call.arguments(), Optional.ofNullable(call.filter()));
  }

  private Accumulator addAccumulator(int callIndex, AggregateCall call, List<Column> input) {
    CallAccumulator accumulator = CallAccumulator.createAppendOnly(call, input);
    accumulators.add(accumulator);
    if (accumulator.getDelegate() instanceof DistinctAccumulator distinct) {
      distinctAccumulators.add(distinct);
    }
    writers[callIndex] = accumulator::appendResults;
    return accumulator.getDelegate();
  }

  int getAccumulatorCount() {
    return accumulators.size();
  }

  void ensureGroupCount(int groupCount) {
    for (CallAccumulator accumulator : accumulators) {
      accumulator.ensureGroupCount(groupCount);
    }
  }

  void addRows(Batch input, int[] groupIds) {
    for (CallAccumulator accumulator : accumulators) {
      accumulator.addRows(input, groupIds);
    }
  }

  /** Restores the empty state of the first {@code groupCount} groups. No call may be DISTINCT. */
  void resetGroups(int groupCount) {
    for (CallAccumulator accumulator : accumulators) {
      accumulator.getDelegate().resetGroups(groupCount);
    }
  }

  void addRuns(Batch input, GroupRuns runs) {
    for (CallAccumulator accumulator : accumulators) {
      accumulator.addRuns(input, runs);
    }
  }

  /** Stops the DISTINCT states from growing: from now on, their new values wait on disk. */
  void spillDistinctValues(OperatorContext context) {
    distinctAccumulators.forEach(accumulator -> accumulator.startSpilling(context));
  }

  /** Adds the values that wait on disk. */
  void addSpilledValues(OperatorContext context) {
    distinctAccumulators.forEach(accumulator -> accumulator.finishSpilling(context));
  }

  void appendResults(int callIndex, int firstGroupId, int count, FlatVector output) {
    writers[callIndex].appendResults(firstGroupId, count, output);
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (CallAccumulator accumulator : accumulators) {
      byteCount += accumulator.getRetainedBytes();
    }
    return byteCount;
  }

  private interface ResultWriter {
    void appendResults(int firstGroupId, int count, FlatVector output);
  }

  /**
   * Merges group {@code i} of {@code source}, which has the same calls, into group {@code
   * groupIds[i]}.
   */
  void mergeGroups(GroupStates source, int[] groupIds) {
    for (int index = 0; index < accumulators.size(); index++) {
      CallAccumulator target = accumulators.get(index);
      CallAccumulator partial = source.accumulators.get(index);
      for (int sourceId = 0; sourceId < groupIds.length; sourceId++) {
        target.mergeGroup(groupIds[sourceId], partial, sourceId);
      }
    }
  }
}
