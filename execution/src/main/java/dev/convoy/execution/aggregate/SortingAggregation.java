package dev.convoy.execution.aggregate;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.KeyedPartitions;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.execution.sort.SortOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.SortKey;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Aggregation with calls that need all rows of a group in order. The input is partitioned by key
 * until it fits in memory, and each such call sorts a partition by group. The rows of a key that
 * does not fit are sorted on disk.
 */
final class SortingAggregation {
  private static final Column GROUP_ID = new Column(-1, "group_id", SqlType.BIGINT);
  private static final Column ROW_NUMBER = new Column(-2, "row_number", SqlType.BIGINT);

  private final Aggregate node;
  private final List<Column> layout;
  private final int[] keyIndexes;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final GroupIdTable groups;
  private final List<AggregateCall> plainCalls;
  private final GroupStates plainStates;
  private final List<AggregateCall> pendingCalls;
  private final FlatVector[] vectors;
  private final int[] batchGroupIds = new int[Batch.MAX_ROW_COUNT];

  private SortingAggregation(Aggregate node, OperatorContext context) {
    this.node = node;
    this.context = context;
    layout = node.input().getOutputColumns();
    keyIndexes = ColumnLayout.getIndexes(layout, node.keys());
    reservation = context.createReservation();
    groups = new GroupIdTable(ColumnLayout.getTypes(node.keys()));
    plainCalls =
        node.aggregates().stream()
            .filter(call -> !needsSorting(call) && !call.isDistinct())
            .toList();
    plainStates = new GroupStates(plainCalls, layout);
    pendingCalls = new ArrayList<>(node.aggregates());
    vectors =
        pendingCalls.stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);
    if (keyIndexes.length == 0) {
      groups.insertGroups(new Batch(1), batchGroupIds);
      plainStates.ensureGroupCount(1);
    }
  }

  static boolean needsSorting(AggregateCall call) {
    return !call.order().isEmpty() || AggregateRegistry.isHolistic(call.name());
  }

  static BatchSource create(Aggregate node, BatchSource input, OperatorContext context) {
    KeyedPartitions.Side side =
        new KeyedPartitions.Side(node.input().getOutputColumns(), node.keys());
    return new KeyedPartitions(
            side,
            side,
            (rows, _) -> new SortingAggregation(node, context).aggregateInMemory(rows),
            (rows, _) -> new SortingAggregation(node, context).aggregateOnDisk(rows),
            context)
        .process(input, BatchSource.of(List.of()));
  }

  private BatchSource aggregateInMemory(Batch rows) {
    int[] groupIds = new int[rows.getRowCount()];
    BatchSource batches = BatchSlicer.createEncoded(rows);
    int start = 0;
    for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      addRows(batch);
      System.arraycopy(batchGroupIds, 0, groupIds, start, batch.getRowCount());
      start += batch.getRowCount();
    }
    for (AggregateCall call :
        node.aggregates().stream().filter(PercentileSelector::isApplicable).toList()) {
      new PercentileSelector(call, layout, rows, groupIds, groups.getGroupCount())
          .appendResults(getResultVector(call), context);
      pendingCalls.remove(call);
    }
    return computeResults(
        (order, columns) -> {
          RowSorter.SortedGroups sorted =
              RowSorter.sortGroups(
                  rows, groupIds, groups.getGroupCount(), new RowOrder(layout, order), context);
          return new SortedGroupRows(
              new PagedRows(
                  sorted.selectRows(
                      rows, layout, columns, order.isEmpty() ? null : order.getFirst().column())),
              columns,
              sorted.starts(),
              context);
        });
  }

  private BatchSource aggregateOnDisk(BatchSource input) {
    List<Column> fileLayout = ImmutableLists.concatenate(layout, List.of(GROUP_ID, ROW_NUMBER));
    try (SpillFile file = context.createSpillFile(ColumnLayout.getTypes(fileLayout))) {
      int[] starts = writeNumberedRows(input, file);
      return computeResults(
          (order, columns) -> {
            List<SortKey> fullOrder = new ArrayList<>(order);
            fullOrder.addFirst(new SortKey(GROUP_ID, false, false));
            fullOrder.add(new SortKey(ROW_NUMBER, false, false));
            BatchSource sorted =
                MapOperator.selectColumns(
                    SortOperator.create(file.openReader(), fileLayout, fullOrder, context),
                    fileLayout,
                    columns);
            return new SortedGroupRows(
                new PagedRows(sorted, ColumnLayout.getTypes(columns), context),
                columns,
                starts,
                context);
          });
    }
  }

  /** Returns the position at which each group starts once the rows are sorted. */
  private int[] writeNumberedRows(BatchSource input, SpillFile file) {
    LongVector groupIds = new LongVector(SqlType.BIGINT);
    LongVector rowNumbers = new LongVector(SqlType.BIGINT);
    int[] starts = new int[2];
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      addRows(batch);
      if (starts.length <= groups.getGroupCount()) {
        starts = Arrays.copyOf(starts, 2 * groups.getGroupCount());
      }
      groupIds.clear();
      rowNumbers.clear();
      for (int row = 0; row < batch.getRowCount(); row++) {
        groupIds.appendLong(batchGroupIds[row]);
        rowNumbers.appendLong(file.getRowCount() + row);
        starts[batchGroupIds[row] + 1]++;
      }
      file.writeBatch(batch.appendColumns(new Batch(batch.getRowCount(), groupIds, rowNumbers)));
    }
    for (int group = 0; group < groups.getGroupCount(); group++) {
      starts[group + 1] += starts[group];
    }
    return Arrays.copyOf(starts, groups.getGroupCount() + 1);
  }

  private void addRows(Batch batch) {
    context.checkpoint();
    groups.insertGroups(batch.selectColumns(keyIndexes), batchGroupIds);
    plainStates.ensureGroupCount(groups.getGroupCount());
    plainStates.addRows(batch, batchGroupIds);
    reservation.resize(groups.getRetainedBytes() + plainStates.getRetainedBytes());
  }

  /** {@code sorter} returns some columns of the rows, by group and then in the given order. */
  private BatchSource computeResults(
      BiFunction<List<SortKey>, List<Column>, SortedGroupRows> sorter) {

    Batch results = groups.getGroupKeys().appendColumns(new Batch(groups.getGroupCount(), vectors));
    Map<List<SortKey>, List<AggregateCall>> callsByOrder = new LinkedHashMap<>();
    for (AggregateCall call : pendingCalls) {
      if (plainCalls.contains(call)) {
        plainStates.appendResults(
            plainCalls.indexOf(call), 0, groups.getGroupCount(), getResultVector(call));
      } else {
        callsByOrder
            .computeIfAbsent(SortedGroupRows.getOrder(call), _ -> new ArrayList<>())
            .add(call);
      }
    }
    callsByOrder.forEach(
        (order, sortedCalls) -> {
          List<Column> columns =
              List.copyOf(
                  NodeExpressions.getReadColumns(
                      new Aggregate(node.input(), List.of(), sortedCalls, false)));
          try (SortedGroupRows rows = sorter.apply(order, columns)) {
            sortedCalls.forEach(call -> rows.appendResults(call, getResultVector(call)));
          }
          reservation.resize(results.getRetainedBytes());
        });
    return Concatenation.defer(() -> new BatchSlicer(results), reservation::close);
  }

  private FlatVector getResultVector(AggregateCall call) {
    return vectors[node.aggregates().indexOf(call)];
  }
}
