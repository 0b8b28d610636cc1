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

/** Evaluates one window call for one chunk of rows after another. */
final class WindowFunctions {
  private final WindowCall call;
  private final SortedPartitions partitions;
  private final FlatVector output;

  private final OperatorContext context;
  private @Nullable RangeAggregator aggregator;
  private int previousFrameStart;
  private int previousFrameEnd;

  WindowFunctions(WindowCall call, SortedPartitions partitions, OperatorContext context) {
    this.call = call;
    this.partitions = partitions;
    this.context = context;
    this.output = FlatVector.create(call.output().type());
  }

  /** Returns the results for the current chunk, valid until the next call. */
  FlatVector evaluateChunk() {
    output.clear();
    partitions.forEachRow(createVisitor());
    return output;
  }

  private SortedPartitions.RowVisitor createVisitor() {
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
      default -> createAggregateVisitor();
    };
  }

  private void appendLong(long value) {
    ((LongVector) output).appendLong(value);
  }

  private SortedPartitions.@Nullable ColumnValues findArgument(int index) {
    return index < call.arguments().size()
        ? partitions.getValues(call.arguments().get(index))
        : null;
  }

  private SortedPartitions.RowVisitor createTileVisitor() {
    SortedPartitions.ColumnValues tileCounts = requireNonNull(findArgument(0));
    return (row, start, end) -> {
      if (tileCounts.isNull(start)) {
        output.appendNull();
        return;
      }
      long tileCount = tileCounts.getLong(start);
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
    SortedPartitions.ColumnValues values = requireNonNull(findArgument(0));
    SortedPartitions.ColumnValues offsets = findArgument(1);
    SortedPartitions.ColumnValues defaults = findArgument(2);
    return (row, start, end) -> {
      long source = row + direction * (offsets == null ? 1 : offsets.getLong(row));
      if (offsets != null && offsets.isNull(row)) {
        output.appendNull();
      } else if (source >= start && source < end) {
        values.copyRow((int) source, output);
      } else if (defaults != null) {
        defaults.copyRow(row, output);
      } else {
        output.appendNull();
      }
    };
  }

  /**
   * As in PostgreSQL, neither end of a frame moves backwards, although a RANGE bound with an offset
   * of months or days can.
   */
  private SortedPartitions.Frames computeFrames() {
    SortedPartitions.Frames frames = partitions.computeFrames(call.frame());
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    for (int index = 0; index < starts.length; index++) {
      if (starts[index] < previousFrameStart || ends[index] < previousFrameEnd) {
        requireUnchangedOrdinal(partitions.getChunkStart() + index);
        starts[index] = Math.max(starts[index], previousFrameStart);
        ends[index] = Math.max(ends[index], previousFrameEnd);
      }
      previousFrameStart = starts[index];
      previousFrameEnd = ends[index];
    }
    return frames;
  }

  /** PostgreSQL does not advance the frame for an ordinal that is NULL or beyond the partition. */
  private void requireUnchangedOrdinal(int row) {
    SortedPartitions.ColumnValues ordinals =
        call.name().equals("nth_value") ? findArgument(1) : null;
    if (ordinals != null
        && !ordinals.isNull(row)
        && (ordinals.isNull(row - 1) || ordinals.getLong(row - 1) != ordinals.getLong(row))) {
      throw SqlException.createUnsupported(
          "nth_value with a varying second argument in a RANGE frame whose bound moves backwards");
    }
  }

  private SortedPartitions.RowVisitor createValueVisitor() {
    SortedPartitions.ColumnValues values = requireNonNull(findArgument(0));
    SortedPartitions.ColumnValues ordinals = findArgument(1);
    SortedPartitions.Frames frames = computeFrames();
    boolean isLast = call.name().equals("last_value");
    return (row, _, _) -> {
      int source = -1;
      if (ordinals == null || !ordinals.isNull(row)) {
        long remaining = ordinals == null ? 1 : ordinals.getLong(row);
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
        values.copyRow(source, output);
      }
    };
  }

  private SortedPartitions.RowVisitor createAggregateVisitor() {
    boolean hasExclusion = call.frame().exclusion() != WindowFrame.Exclusion.NO_OTHERS;
    if (aggregator == null) {
      AggregateCall aggregate =
          new AggregateCall(
              call.output(), call.name(), call.arguments(), false, call.filter(), List.of());
      Batch resident = partitions.getRows().findResidentRows();
      aggregator =
          hasExclusion || resident == null
              ? new TreeAggregator(aggregate, partitions.getLayout(), partitions.getRows(), context)
              : RangeAggregator.create(aggregate, partitions.getLayout(), resident, context);
    }
    SortedPartitions.Frames frames = computeFrames();
    if (hasExclusion) {
      TreeAggregator tree = (TreeAggregator) aggregator;
      return (row, _, _) ->
          tree.appendUnionResult(
              partitions.getFrameRanges(frames, call.frame().exclusion(), row), output);
    }
    aggregator.appendResults(frames.starts(), frames.ends(), 0, frames.starts().length, output);
    return (_, _, _) -> {};
  }
}
