package dev.convoy.execution.range;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.buffer.KeyedPartitions;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.Values;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link RangeSelfJoin} on whole keys: one sort orders both sides, and the left rows
 * advance through the right ones.
 */
public final class SelfJoinOperator implements BatchSource {
  private final int[] outputIndexes;
  private final BatchSource leftRows;
  private final BatchSource leftPositions;
  private final Batch groupKeys;
  private final RowSelector keySelector;
  private final RowSorter.SortedGroups left;
  private final int[] rightStarts;
  private final SelfJoinRanges ranges;
  private final int[] leftGroupIds = new int[Batch.MAX_ROW_COUNT];
  private int group;
  private int leftIndex;

  public static BatchSource create(RangeSelfJoin node, BatchSource input, OperatorContext context) {
    KeyedPartitions.Side side =
        new KeyedPartitions.Side(node.input().getOutputColumns(), getKeys(node));
    return new KeyedPartitions(
            side,
            rows ->
                Objects.requireNonNullElseGet(
                    MergingSelfJoin.tryCreate(node, rows, context),
                    () -> new SelfJoinOperator(node, rows.removeRows(), context)),
            (rows, _) -> joinOnDisk(node, rows, context),
            context)
        .process(input, BatchSource.of(List.of()));
  }

  /** Separates the two sides again. */
  private static BatchSource joinOnDisk(
      RangeSelfJoin node, BatchSource input, OperatorContext context) {
    List<Column> layout = node.input().getOutputColumns();
    SpillFile file = context.createSpillFile(ColumnLayout.getTypes(layout));
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      context.checkpoint();
      file.writeBatch(batch);
    }
    EvaluationContext evaluation = context.getEvaluationContext();
    LongFunction<BatchSource> readAllExcept =
        role ->
            MapOperator.createFilter(
                file.openReader(),
                layout,
                new Comparison(
                    ComparisonOperator.NOT_EQUAL,
                    node.role(),
                    new Constant(node.role().type(), role)),
                layout,
                evaluation);
    List<Assignment> leftValues =
        new ArrayList<>(
            Stream.concat(node.columns().stream(), getKeys(node).stream())
                .distinct()
                .map(column -> new Assignment(column, column))
                .toList());
    RangeCondition range =
        new RangeCondition(
            node.order().getFirst().column(),
            addBound(node.lower(), leftValues),
            addBound(node.upper(), leftValues));
    List<Column> leftLayout = leftValues.stream().map(Assignment::column).toList();
    BatchSource left =
        MapOperator.createProjection(
            readAllExcept.apply(RangeSelfJoin.RIGHT), layout, leftValues, evaluation);
    BatchSource right = readAllExcept.apply(RangeSelfJoin.LEFT);
    BatchSource joined =
        SpilledRangeJoin.supportsCalls(node.aggregates())
            ? SpilledRangeJoin.createGroupJoin(
                new RangeIndex.Condition(leftLayout, layout, node.keys(), node.order(), range),
                node.aggregates(),
                left,
                right,
                context)
            : RangeJoins.createGroupJoin(
                new RangeGroupJoin(
                    new Values(leftLayout, List.of()),
                    new Values(layout, List.of()),
                    node.keys(),
                    range.position(),
                    range.lower(),
                    range.upper(),
                    null,
                    node.aggregates()),
                left,
                right,
                context);
    List<Column> joinedLayout =
        Stream.concat(leftLayout.stream(), node.aggregates().stream().map(AggregateCall::output))
            .toList();
    return Concatenation.defer(
        () -> MapOperator.selectColumns(joined, joinedLayout, node.getOutputColumns()),
        () -> {
          joined.close();
          file.close();
        });
  }

  /** The bound's column gets a negative id, which no column of a plan has. */
  private static @Nullable RangeBound addBound(
      RangeSelfJoin.@Nullable Bound bound, List<Assignment> values) {
    if (bound == null) {
      return null;
    }
    values.add(
        new Assignment(
            new Column(-1 - values.size(), "bound", bound.value().type()), bound.value()));
    return new RangeBound(values.getLast().column(), bound.isInclusive());
  }

  static List<Column> getKeys(RangeSelfJoin node) {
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
    byte[] roles = getRoles(node, rows, sorted.rows());
    left =
        selectSide(
            sorted,
            roles,
            RangeSelfJoin.LEFT,
            groupIds,
            new LongVector(node.order().getFirst().column().type()));
    RowSorter.SortedGroups right =
        selectSide(sorted, roles, RangeSelfJoin.RIGHT, sorted.rows(), sorted.firstKeys());
    rightStarts = right.starts();

    Column position = node.order().getFirst().column();
    List<Column> payload = SelfJoinRanges.getRightColumns(node);
    Batch rightRows = right.selectRows(rows, layout, payload, position);

    Set<Column> leftColumns = new LinkedHashSet<>(node.columns());
    NodeExpressions.getExpressions(node)
        .forEach(bound -> Expressions.collectColumns(bound, leftColumns));
    // The position and the keys of a left row are known without reading it.
    List<Column> sortedColumns =
        left.firstKeys() != null && leftColumns.remove(position) ? List.of(position) : List.of();
    List<Column> keyColumns =
        getKeys(node).stream()
            .distinct()
            .filter(key -> key.type().isEqualityIdentity() && leftColumns.contains(key))
            .toList();
    keyColumns.forEach(leftColumns::remove);
    List<Column> leftLayout =
        Stream.of(leftColumns, keyColumns, sortedColumns).flatMap(Collection::stream).toList();
    outputIndexes = ColumnLayout.getIndexes(leftLayout, node.columns());
    int leftCount = left.starts()[groups.getGroupCount()];
    leftRows = new BatchSlicer(select.apply(List.copyOf(leftColumns)), left.rows(), leftCount);
    leftPositions =
        new BatchSlicer(
            sortedColumns.isEmpty()
                ? new Batch(leftCount)
                : new Batch(leftCount, requireNonNull(left.firstKeys())));
    groupKeys =
        groups.getGroupKeys().selectColumns(ColumnLayout.getIndexes(getKeys(node), keyColumns));
    keySelector = new RowSelector(groupKeys.getTypes());
    ranges =
        new SelfJoinRanges(
            node,
            rightRows.getVector(0).flatten(),
            node.aggregates().stream()
                .map(call -> SelfJoinRanges.createAggregator(call, payload, rightRows, context))
                .toList(),
            leftLayout,
            context);
  }

  /**
   * Returns the role of each of {@code sortedRows}. A row that can match nothing, because of a
   * NULL, is not a right row.
   */
  private static byte[] getRoles(RangeSelfJoin node, Batch rows, int[] sortedRows) {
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
    byte[] sortedRoles = new byte[sortedRows.length];
    for (int index = 0; index < sortedRoles.length; index++) {
      sortedRoles[index] = roles[sortedRows[index]];
    }
    return sortedRoles;
  }

  /**
   * Returns the sorted rows with the role bit {@code side}, in the given arrays, which may be those
   * of {@code sorted}.
   */
  private static RowSorter.SortedGroups selectSide(
      RowSorter.SortedGroups sorted,
      byte[] roles,
      long side,
      int[] rows,
      @Nullable LongVector keys) {
    int[] starts = new int[sorted.starts().length];
    int[] sourceRows = sorted.rows();
    int shift = Long.numberOfTrailingZeros(side);
    int count = 0;
    for (int group = 0; group < sorted.getGroupCount(); group++) {
      for (int index = sorted.starts()[group], end = sorted.starts()[group + 1];
          index < end;
          index++) {
        rows[count] = sourceRows[index];
        count += (roles[index] >> shift) & 1;
      }
      starts[group + 1] = count;
    }
    if (keys == null || sorted.firstKeys() == null) {
      return new RowSorter.SortedGroups(rows, starts, null);
    }
    long[] sourceKeys = sorted.firstKeys().getValues();
    keys.reset(count);
    long[] targetKeys = keys.getValues();
    for (int index = 0, target = 0; target < count; index++) {
      targetKeys[target] = sourceKeys[index];
      target += (roles[index] >> shift) & 1;
    }
    return new RowSorter.SortedGroups(rows, starts, keys);
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch values = leftRows.readBatch();
    if (values == null) {
      return null;
    }
    int rowCount = values.getRowCount();
    int[] leftStarts = left.starts();
    for (int row = 0; row < rowCount; row++, leftIndex++) {
      while (leftIndex == leftStarts[group + 1]) {
        group++;
      }
      ranges.setCandidates(row, row + 1, rightStarts[group], rightStarts[group + 1]);
      leftGroupIds[row] = group;
    }
    Batch rows =
        values
            .appendColumns(keySelector.selectRows(groupKeys, leftGroupIds, rowCount))
            .appendColumns(requireNonNull(leftPositions.readBatch()));
    return rows.selectColumns(outputIndexes).appendColumns(ranges.aggregateRanges(rows));
  }

  @Override
  public void close() {}
}
