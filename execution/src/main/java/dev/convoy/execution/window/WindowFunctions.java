package dev.convoy.execution.window;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.range.RangeAggregator;
import dev.convoy.execution.range.TreeAggregator;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one window call for all rows. */
final class WindowFunctions {
  private final WindowCall call;
  private final SortedPartitions partitions;
  private final FlatVector output;

  private WindowFunctions(WindowCall call, SortedPartitions partitions) {
    this.call = call;
    this.partitions = partitions;
    this.output = FlatVector.create(call.output().type());
  }

  static FlatVector evaluate(
      WindowCall call, SortedPartitions partitions, OperatorContext context) {
    WindowFunctions functions = new WindowFunctions(call, partitions);
    context.checkpoint();
    partitions.forEachRow(functions.createVisitor(context));
    return functions.output;
  }

  private SortedPartitions.RowVisitor createVisitor(OperatorContext context) {
    return switch (call.name()) {
      case "row_number" -> (row, start, _) -> appendLong(row - start + 1L);
      case "rank" -> (row, start, _) -> appendLong(partitions.getPeerStart(row) - start + 1L);
      case "dense_rank" ->
          (row, start, _) ->
              appendLong(partitions.getPeerGroupId(row) - partitions.getPeerGroupId(start) + 1L);
      case "percent_rank" ->
          (row, start, end) ->
              output.appendValue(
                  (partitions.getPeerStart(row) - start) / Math.max(1.0, end - start - 1));
      case "cume_dist" ->
          (row, start, end) ->
              output.appendValue((partitions.getPeerEnd(row) - start) / (double) (end - start));
      case "ntile" -> createTileVisitor();
      case "lag" -> createShiftVisitor(-1);
      case "lead" -> createShiftVisitor(1);
      case "first_value", "last_value", "nth_value" -> createValueVisitor();
      default -> createAggregateVisitor(context);
    };
  }

  private void appendLong(long value) {
    ((LongVector) output).appendLong(value);
  }

  private @Nullable FlatVector findArgument(int index) {
    return index < call.arguments().size()
        ? partitions.getVector(call.arguments().get(index))
        : null;
  }

  private SortedPartitions.RowVisitor createTileVisitor() {
    LongVector tileCounts = (LongVector) requireNonNull(findArgument(0));
    return (row, start, end) -> {
      if (tileCounts.isNull(start)) {
        output.appendNull();
        return;
      }
      long tileCount = tileCounts.getValues()[start];
      if (tileCount <= 0) {
        throw new SqlException(
            SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
      }
      long size = (end - start) / tileCount;
      long largeTileCount = (end - start) % tileCount;
      long index = (long) row - start;
      appendLong(
          1
              + (index < largeTileCount * (size + 1)
                  ? index / (size + 1)
                  : (index - largeTileCount) / size));
    };
  }

  private SortedPartitions.RowVisitor createShiftVisitor(int direction) {
    FlatVector values = requireNonNull(findArgument(0));
    LongVector offsets = (LongVector) findArgument(1);
    FlatVector defaults = findArgument(2);
    return (row, start, end) -> {
      long source = row + direction * (offsets == null ? 1 : offsets.getValues()[row]);
      if (offsets != null && offsets.isNull(row)) {
        output.appendNull();
      } else if (source >= start && source < end) {
        output.appendRow(values, (int) source);
      } else if (defaults != null) {
        output.appendRow(defaults, row);
      } else {
        output.appendNull();
      }
    };
  }

  private SortedPartitions.RowVisitor createValueVisitor() {
    FlatVector values = requireNonNull(findArgument(0));
    LongVector ordinals = (LongVector) findArgument(1);
    SortedPartitions.Frames frames = partitions.computeFrames(call.frame());
    boolean isLast = call.name().equals("last_value");
    return (row, _, _) -> {
      int source = -1;
      if (ordinals == null || !ordinals.isNull(row)) {
        long remaining = ordinals == null ? 1 : ordinals.getValues()[row];
        if (remaining <= 0) {
          throw new SqlException(
              SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
              "argument of nth_value must be greater than zero");
        }
        int[] ranges = partitions.getFrameRanges(frames, call.frame().exclusion(), row);
        for (int i = 0; i < ranges.length && (isLast || source < 0); i += 2) {
          int length = Math.max(0, ranges[i + 1] - ranges[i]);
          if (remaining <= length) {
            source = isLast ? ranges[i + 1] - 1 : ranges[i] + (int) remaining - 1;
          } else {
            remaining -= length;
          }
        }
      }
      if (source < 0) {
        output.appendNull();
      } else {
        output.appendRow(values, source);
      }
    };
  }

  private SortedPartitions.RowVisitor createAggregateVisitor(OperatorContext context) {
    AggregateCall aggregate =
        new AggregateCall(
            call.output(), call.name(), call.arguments(), false, call.filter(), List.of());
    SortedPartitions.Frames frames = partitions.computeFrames(call.frame());
    if (call.frame().exclusion() != WindowFrame.Exclusion.NO_OTHERS) {
      TreeAggregator aggregator =
          new TreeAggregator(aggregate, partitions.getLayout(), partitions.getRows(), context);
      return (row, _, _) ->
          aggregator.appendUnionResult(
              partitions.getFrameRanges(frames, call.frame().exclusion(), row), output);
    }
    RangeAggregator aggregator =
        RangeAggregator.create(aggregate, partitions.getLayout(), partitions.getRows(), context);
    return (row, _, _) -> {
      if (row % Batch.MAX_ROW_COUNT == 0) {
        context.checkpoint();
        aggregator.appendResults(
            frames.starts(),
            frames.ends(),
            row,
            Math.min(row + Batch.MAX_ROW_COUNT, frames.starts().length),
            output);
      }
    };
  }
}
