package dev.convoy.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.aggregate.Accumulator;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.aggregate.OrderedSets;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates rows that are sorted by group: group {@code g} is the rows {@code [starts[g], starts[g
 * + 1])}.
 */
record SortedGroupRows(PagedRows rows, List<Column> layout, int[] starts, OperatorContext context)
    implements AutoCloseable {
  private static final int GROUPS_PER_CHECKPOINT = 64;

  /**
   * Returns the order within a group that {@code call} needs. DISTINCT sorts by the arguments, as
   * in PostgreSQL.
   */
  static List<SortKey> getOrder(AggregateCall call) {
    if (isOrderedSet(call)) {
      return List.of(
          new SortKey(
              call.order().getFirst().column(), call.order().getFirst().isDescending(), false));
    }
    return Stream.concat(
            call.order().stream(),
            call.arguments().stream()
                .filter(_ -> call.isDistinct())
                .map(argument -> new SortKey(argument, false, false)))
        .toList();
  }

  private static boolean isOrderedSet(AggregateCall call) {
    return AggregateRegistry.isOrderedSet(call.name())
        || call.name().startsWith(OrderedSets.WEIGHTED_PREFIX);
  }

  void appendResults(AggregateCall call, FlatVector output) {
    try (MemoryReservation reservation = context.createReservation();
        MemoryReservation outputReservation = context.createReservation()) {
      GroupAggregator aggregator =
          isOrderedSet(call)
              ? new OrderedSetAggregator(call)
              : new AccumulatingAggregator(call, reservation);
      for (int group = 0; group + 1 < starts.length; group++) {
        if (group % GROUPS_PER_CHECKPOINT == 0) {
          context.checkpoint();
        }
        aggregator.appendResult(starts[group], starts[group + 1], output);
        outputReservation.resize(output.getRetainedBytes());
      }
    }
  }

  @Override
  public void close() {
    rows.close();
  }

  private int findIndex(@Nullable Column column) {
    return column == null ? -1 : ColumnLayout.getIndex(layout, column);
  }

  /** Returns a weight or a flag: 0 for NULL, and 1 if {@code columnIndex} is -1. */
  private long getFactor(int columnIndex, int row) {
    if (columnIndex < 0) {
      return 1;
    }
    LongVector vector = (LongVector) rows.getVector(columnIndex, row);
    return vector.isNull(rows.getOffset(row)) ? 0 : vector.getValues()[rows.getOffset(row)];
  }

  private boolean areEqual(int columnIndex, int row, int otherRow) {
    FlatVector vector = rows.getVector(columnIndex, row);
    FlatVector other = rows.getVector(columnIndex, otherRow);
    boolean isNull = vector.isNull(rows.getOffset(row));
    return isNull == other.isNull(rows.getOffset(otherRow))
        && (isNull
            || vector.compareRows(rows.getOffset(row), other, rows.getOffset(otherRow)) == 0);
  }

  private interface GroupAggregator {
    void appendResult(int start, int end, FlatVector output);
  }

  private final class OrderedSetAggregator implements GroupAggregator, OrderedSets.SortedValues {
    private final String name;
    private final int fractionIndex;
    private final int valueIndex;
    private final int weightIndex;
    private final int filterIndex;
    private int firstRow;
    private int rowCount;

    OrderedSetAggregator(AggregateCall call) {
      name = call.name().replace(OrderedSets.WEIGHTED_PREFIX, "");
      fractionIndex = findIndex(name.equals("mode") ? null : call.arguments().getFirst());
      valueIndex = findIndex(call.order().getFirst().column());
      weightIndex = findIndex(name.equals(call.name()) ? null : call.arguments().getLast());
      filterIndex = findIndex(call.filter());
    }

    @Override
    public void appendResult(int start, int end, FlatVector output) {
      firstRow = start;
      rowCount =
          rows.findFirst(start, end, (page, offset) -> page.getVector(valueIndex).isNull(offset))
              - start;
      Object fractions =
          fractionIndex < 0 || start == end
              ? null
              : rows.getVector(fractionIndex, start).getValue(rows.getOffset(start));
      output.appendValue(OrderedSets.computeResult(name, fractions, this));
    }

    @Override
    public int getRowCount() {
      return rowCount;
    }

    @Override
    public Object getValue(int row) {
      return requireNonNull(
          rows.getVector(valueIndex, firstRow + row).getValue(rows.getOffset(firstRow + row)));
    }

    @Override
    public boolean equalsPreviousRow(int row) {
      return areEqual(valueIndex, firstRow + row - 1, firstRow + row);
    }

    @Override
    public @Nullable IntToLongFunction getWeights() {
      return weightIndex < 0 && filterIndex < 0
          ? null
          : row -> getFactor(weightIndex, firstRow + row) * getFactor(filterIndex, firstRow + row);
    }
  }

  /** Applies FILTER and DISTINCT, and passes the remaining rows of a group to an accumulator. */
  private final class AccumulatingAggregator implements GroupAggregator {
    private final Accumulator accumulator;
    private final MemoryReservation reservation;
    private final int[] distinctIndexes;
    private final int[] argumentIndexes;
    private final int filterIndex;
    private final boolean isDistinct;
    private final RowSelector selector;
    private final int[] offsets = new int[Batch.MAX_ROW_COUNT];
    private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];

    AccumulatingAggregator(AggregateCall call, MemoryReservation reservation) {
      this.reservation = reservation;
      accumulator =
          CallAccumulator.create(
                  new AggregateCall(call.output(), call.name(), call.arguments()), layout)
              .getDelegate();
      accumulator.ensureGroupCount(1);
      argumentIndexes = ColumnLayout.getIndexes(layout, call.arguments());
      filterIndex = findIndex(call.filter());
      isDistinct = call.isDistinct();
      distinctIndexes =
          AggregateRegistry.isDistinctByOrder(
                  ColumnLayout.getTypes(call.arguments()), call.order().size())
              ? ColumnLayout.getIndexes(layout, call.order().stream().map(SortKey::column).toList())
              : argumentIndexes;
      selector = new RowSelector(ColumnLayout.getTypes(call.arguments()));
    }

    @Override
    public void appendResult(int start, int end, FlatVector output) {
      accumulator.resetGroup(0);
      int previousRow = -1;
      int count = 0;
      for (int row = start; row < end; row++) {
        if (getFactor(filterIndex, row) != 0
            && !(isDistinct && previousRow >= 0 && haveEqualArguments(previousRow, row))) {
          offsets[count++] = rows.getOffset(row);
          previousRow = row;
        }
        if (row + 1 == end || row + 1 == rows.getBatchEnd(row)) {
          accumulator.addRows(
              selector.selectRows(rows.getPage(row).selectColumns(argumentIndexes), offsets, count),
              groupIds);
          count = 0;
          if (row + 1 < end) {
            context.checkpoint();
            reservation.resize(accumulator.getRetainedBytes());
          }
        }
      }
      accumulator.appendResults(0, 1, output);
    }

    private boolean haveEqualArguments(int row, int otherRow) {
      for (int index : distinctIndexes) {
        if (!areEqual(index, row, otherRow)) {
          return false;
        }
      }
      return true;
    }
  }
}
