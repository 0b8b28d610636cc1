package dev.convoy.execution.window;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.PagedRows;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.execution.sort.RunNumbering;
import dev.convoy.execution.sort.SortOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Window;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** Brings the input of a window into window order, and numbers its partitions and peer groups. */
final class PartitionSorter {
  /** The number of recent searches for the start of a group whose results are kept. */
  private static final int CACHED_START_COUNT = 64;

  private PartitionSorter() {}

  static SortedPartitions sortInMemory(Window node, Batch input, OperatorContext context) {
    List<Column> layout = node.input().getOutputColumns();
    GroupIdTable groups = new GroupIdTable(ColumnLayout.getTypes(node.partitionKeys()));
    int[] groupIds = new int[input.getRowCount()];
    groups.insertGroups(
        input.selectColumns(ColumnLayout.getIndexes(layout, node.partitionKeys())), groupIds);
    RowOrder order = new RowOrder(layout, node.order());
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(input, groupIds, groups.getGroupCount(), order, context);
    Batch rows =
        sorted.selectRows(
            input,
            layout,
            layout,
            node.order().isEmpty() ? null : node.order().getFirst().column());
    FlatVector[] keys = order.getKeyVectors(rows);
    int[] partitionStarts = sorted.starts();
    int[] peerStarts = new int[groupIds.length + 1];
    int peerGroupCount = 0;
    for (int partition = 0; partition < sorted.getGroupCount(); partition++) {
      for (int row = partitionStarts[partition]; row < partitionStarts[partition + 1]; row++) {
        if (row == partitionStarts[partition] || order.compareRows(keys, row, keys, row - 1) != 0) {
          peerStarts[peerGroupCount++] = row;
        }
        groupIds[row] = peerGroupCount - 1;
      }
    }
    peerStarts[peerGroupCount] = groupIds.length;
    return new SortedPartitions(
        node,
        new PagedRows(rows),
        id -> partitionStarts[id],
        row -> groupIds[row],
        id -> peerStarts[id]);
  }

  /**
   * The spilled rows have two more columns: the id of the partition, and that of the peer group.
   */
  static SortedPartitions sortOnDisk(Window node, BatchSource input, OperatorContext context) {
    List<Column> layout = node.input().getOutputColumns();
    List<SortKey> keyOrder =
        node.partitionKeys().stream().map(key -> new SortKey(key, false, false)).toList();
    List<SortKey> fullOrder = Stream.concat(keyOrder.stream(), node.order().stream()).toList();
    BatchSource sorted = SortOperator.create(input, layout, fullOrder, context);
    List<SqlType> types = new ArrayList<>(ColumnLayout.getTypes(layout));
    types.addAll(List.of(SqlType.BIGINT, SqlType.BIGINT));
    PagedRows rows =
        new PagedRows(
            appendGroupIds(appendGroupIds(sorted, layout, keyOrder), layout, fullOrder),
            types,
            context);
    int peerColumnIndex = layout.size() + 1;
    return new SortedPartitions(
        node,
        rows,
        createStartFinder(rows, layout.size()),
        row -> getId(rows.getPage(row), peerColumnIndex, rows.getOffset(row)),
        createStartFinder(rows, peerColumnIndex));
  }

  private static BatchSource appendGroupIds(
      BatchSource sorted, List<Column> layout, List<SortKey> order) {
    RunNumbering runs = new RunNumbering(layout, order);
    return new MapOperator(
        sorted,
        batch -> batch.appendColumns(new Batch(batch.getRowCount(), runs.numberRows(batch))));
  }

  private static int getId(Batch page, int columnIndex, int offset) {
    return (int) ((LongVector) page.getVector(columnIndex)).getValues()[offset];
  }

  private static IntUnaryOperator createStartFinder(PagedRows rows, int columnIndex) {
    int[] ids = new int[CACHED_START_COUNT];
    int[] starts = new int[CACHED_START_COUNT];
    return id -> {
      int slot = id % CACHED_START_COUNT;
      if (ids[slot] != id) {
        ids[slot] = id;
        starts[slot] =
            rows.findFirst(
                0, rows.getRowCount(), (page, offset) -> getId(page, columnIndex, offset) >= id);
      }
      return starts[slot];
    };
  }
}
