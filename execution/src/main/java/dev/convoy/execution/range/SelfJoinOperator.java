package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link RangeSelfJoin} on whole keys: one sort orders both sides, and the left rows
 * advance through the right ones.
 */
public final class SelfJoinOperator implements BatchSource {
  /** One end of the range, in sort order. */
  private record End(CompiledExpression value, boolean isStart, boolean isInclusive) {}

  private final boolean isDescending;
  private final List<End> ends = new ArrayList<>();
  private final int[] outputIndexes;
  private final BatchSource leftRows;
  private final int[] leftStarts;
  private final int[] rightStarts;
  private final FlatVector positions;
  private final List<RangeAggregator> aggregators;
  private final FlatVector[] results;
  private final int[] rangeStarts = new int[Batch.MAX_ROW_COUNT];
  private final int[] rangeEnds = new int[Batch.MAX_ROW_COUNT];
  private int group;
  private int leftIndex;

  public static BatchSource create(RangeSelfJoin node, BatchSource input, OperatorContext context) {
    KeyedPartitions.Side side =
        new KeyedPartitions.Side(node.input().getOutputColumns(), getKeys(node));
    return new KeyedPartitions(
            side, side, (rows, _) -> new SelfJoinOperator(node, rows, context), context)
        .process(input, BatchSource.of(List.of()));
  }

  private static List<Column> getKeys(RangeSelfJoin node) {
    return node.keys().stream().map(JoinKey::left).toList();
  }

  private SelfJoinOperator(RangeSelfJoin node, Batch rows, OperatorContext context) {
    List<Column> layout = node.input().getOutputColumns();
    Function<List<Column>, Batch> select =
        columns -> rows.selectColumns(ColumnLayout.getIndexes(layout, columns));
    GroupIdTable groups = new GroupIdTable(ColumnLayout.getTypes(getKeys(node)));
    int[] groupIds = new int[rows.getRowCount()];
    groups.insertGroups(select.apply(getKeys(node)), groupIds);
    RowSorter.SortedGroups sorted =
        RowSorter.sortGroups(
            rows, groupIds, groups.getGroupCount(), new RowOrder(layout, node.order()), context);
    byte[] roles = getRoles(node, rows);
    RowSorter.SortedGroups left = selectSide(sorted, roles, RangeSelfJoin.LEFT, groupIds);
    RowSorter.SortedGroups right = selectSide(sorted, roles, RangeSelfJoin.RIGHT, sorted.rows());
    leftStarts = left.starts();
    rightStarts = right.starts();

    Column position = node.order().getFirst().column();
    List<Column> payload =
        Stream.concat(Stream.of(position), RangeJoins.getReadColumns(node.aggregates()).stream())
            .distinct()
            .toList();
    BatchBuilder builder = new BatchBuilder(ColumnLayout.getTypes(payload));
    builder.appendSelected(
        select.apply(payload), right.rows(), 0, rightStarts[groups.getGroupCount()]);
    positions = builder.getVector(0);
    aggregators =
        node.aggregates().stream()
            .map(
                call ->
                    call.name().equals(RangeSelfJoin.FIRST_VALUE)
                        ? createFirstValue(
                            builder.getVector(payload.indexOf(call.arguments().getFirst())))
                        : RangeAggregator.create(call, payload, builder.toBatch(), context))
            .toList();
    results =
        node.aggregates().stream()
            .map(call -> FlatVector.create(call.output().type()))
            .toArray(FlatVector[]::new);

    Set<Column> leftColumns = new LinkedHashSet<>(node.columns());
    NodeExpressions.getExpressions(node)
        .forEach(bound -> Expressions.collectColumns(bound, leftColumns));
    List<Column> leftLayout = List.copyOf(leftColumns);
    outputIndexes = ColumnLayout.getIndexes(leftLayout, node.columns());
    leftRows =
        new BatchSlicer(select.apply(leftLayout), left.rows(), leftStarts[groups.getGroupCount()]);
    isDescending = node.order().getFirst().isDescending();
    for (boolean isStart : new boolean[] {true, false}) {
      RangeSelfJoin.Bound bound = isStart != isDescending ? node.lower() : node.upper();
      if (bound != null) {
        ends.add(
            new End(
                ExpressionCompiler.compile(
                    bound.value(), leftLayout, context.getEvaluationContext()),
                isStart,
                bound.isInclusive()));
      }
    }
  }

  /**
   * Returns the role of each row. A row that can match nothing, because of a NULL, is not a right
   * row.
   */
  private static byte[] getRoles(RangeSelfJoin node, Batch rows) {
    List<Column> layout = node.input().getOutputColumns();
    long[] values =
        ((LongVector) rows.getVector(ColumnLayout.getIndex(layout, node.role())).flatten())
            .getValues();
    byte[] roles = new byte[rows.getRowCount()];
    for (int row = 0; row < roles.length; row++) {
      roles[row] = (byte) values[row];
    }
    List<Column> strictColumns =
        Stream.concat(
                Stream.of(node.order().getFirst().column()),
                node.keys().stream().filter(key -> !key.isNullSafe()).map(JoinKey::left))
            .toList();
    for (Column column : strictColumns) {
      Vector vector = rows.getVector(ColumnLayout.getIndex(layout, column));
      for (int row = 0; vector.mayHaveNulls() && row < roles.length; row++) {
        if (vector.isNull(row)) {
          roles[row] &= (byte) RangeSelfJoin.LEFT;
        }
      }
    }
    return roles;
  }

  /**
   * Writes the sorted rows with the role bit {@code side} to the start of {@code target}, which may
   * be the source.
   */
  private static RowSorter.SortedGroups selectSide(
      RowSorter.SortedGroups sorted, byte[] roles, long side, int[] target) {
    int[] starts = new int[sorted.starts().length];
    int[] source = sorted.rows();
    int shift = Long.numberOfTrailingZeros(side);
    int count = 0;
    for (int group = 0; group < sorted.getGroupCount(); group++) {
      for (int index = sorted.starts()[group], end = sorted.starts()[group + 1];
          index < end;
          index++) {
        int row = source[index];
        target[count] = row;
        count += (roles[row] >> shift) & 1;
      }
      starts[group + 1] = count;
    }
    return new RowSorter.SortedGroups(target, starts);
  }

  private static RangeAggregator createFirstValue(FlatVector values) {
    return (starts, ends, from, to, output) -> {
      if (values.getRowCount() == 0) {
        IntStream.range(from, to).forEach(_ -> output.appendNull());
        return;
      }
      int[] rows = new int[to - from];
      for (int i = from; i < to; i++) {
        rows[i - from] = Math.min(starts[i], values.getRowCount() - 1);
      }
      int shift = output.getRowCount() - from;
      output.appendSelected(values, rows, 0, rows.length);
      boolean[] nulls = output.getWritableNulls();
      for (int i = from; i < to; i++) {
        nulls[i + shift] |= starts[i] == ends[i];
      }
    };
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch left = leftRows.readBatch();
    if (left == null) {
      return null;
    }
    int rowCount = left.getRowCount();
    for (int row = 0; row < rowCount; row++, leftIndex++) {
      while (leftIndex == leftStarts[group + 1]) {
        group++;
      }
      rangeStarts[row] = rightStarts[group];
      rangeEnds[row] = rightStarts[group + 1];
    }
    for (End end : ends) {
      SortedSearch.narrowRanges(
          positions,
          isDescending,
          end.value().evaluate(left).flatten(),
          end.isStart(),
          end.isInclusive(),
          rangeStarts,
          rangeEnds);
    }
    for (int index = 0; index < results.length; index++) {
      results[index].clear();
      aggregators.get(index).appendResults(rangeStarts, rangeEnds, 0, rowCount, results[index]);
    }
    return left.selectColumns(outputIndexes).appendColumns(new Batch(rowCount, results));
  }

  @Override
  public void close() {}
}
