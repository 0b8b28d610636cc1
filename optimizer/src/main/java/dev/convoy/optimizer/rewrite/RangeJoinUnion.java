package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a range join over a timestamp into a {@link RangeSelfJoin} of the union of its inputs, so
 * that the rows of an index's spread keys can stay in place. The position of a left row is one of
 * its bounds; the other bound must be at a constant distance. Unlike {@link RangeSelfJoins}, it
 * accepts any left input, and shares no rows.
 */
public final class RangeJoinUnion {
  private final RangeSelfJoins.Shape shape;
  private final IdAllocator ids;
  private final EvaluationContext evaluation;
  // The value of each column of the union in each branch. A missing one is NULL.
  private final Map<Column, Expression> rightValues = new LinkedHashMap<>();
  private final Map<Column, Expression> leftValues = new LinkedHashMap<>();

  private RangeJoinUnion(
      RangeSelfJoins.Shape shape, IdAllocator ids, EvaluationContext evaluation) {
    this.shape = shape;
    this.ids = ids;
    this.evaluation = evaluation;
  }

  /** Returns a plan for {@code columns} of {@code node}, or null if it is not such a join. */
  public static @Nullable PlanNode uniteInputs(
      PlanNode node, Set<Column> columns, IdAllocator ids, EvaluationContext evaluation) {
    RangeSelfJoins.Shape shape = RangeSelfJoins.findShape(node, columns);
    if (shape == null
        || shape.keys().isEmpty()
        || shape.keys().stream().anyMatch(key -> !key.left().type().equals(key.right().type()))) {
      return null;
    }
    Column position = shape.order().getFirst().column();
    long length = RangeBuckets.getLength(shape.left(), shape.lower(), shape.upper());
    // A bound that is a stored column may already place its row.
    RangeBound anchor =
        Stream.of(shape.upper(), shape.lower())
            .filter(Objects::nonNull)
            .min(
                Comparator.comparing(
                    bound -> RangeBuckets.traceColumn(shape.left(), bound.column()).offset() != 0))
            .orElse(null);
    boolean hasDistinctColumns =
        Stream.concat(shape.keys().stream().map(JoinKey::right), Stream.of(position))
                .distinct()
                .count()
            == shape.keys().size() + 1;
    return anchor != null
            && length >= 0
            && hasDistinctColumns
            && TimeSlices.isSliceable(position.type())
            && anchor.column().type().equals(position.type())
        ? new RangeJoinUnion(shape, ids, evaluation).createJoin(anchor.column(), length, columns)
        : null;
  }

  private PlanNode createJoin(Column anchor, long length, Set<Column> columns) {
    Map<Column, Column> rightColumns = new LinkedHashMap<>();
    RangeSelfJoins.Shape united =
        shape.mapRightColumns(column -> rightColumns.computeIfAbsent(column, this::copyColumn));
    rightColumns.forEach((column, copy) -> rightValues.put(copy, column));
    Column position = united.order().getFirst().column();
    leftValues.put(position, anchor);
    for (int index = 0; index < shape.keys().size(); index++) {
      leftValues.put(united.keys().get(index).left(), shape.keys().get(index).left());
    }
    List<Assignment> results =
        shape.left().getOutputColumns().stream()
            .filter(columns::contains)
            .map(column -> new Assignment(column, addLeftColumn(column)))
            .toList();
    Column role = ids.createColumn("role", SqlType.BIGINT);
    rightValues.put(role, Predicates.createBigint(RangeSelfJoin.RIGHT));
    leftValues.put(role, Predicates.createBigint(RangeSelfJoin.LEFT));
    List<Column> layout =
        Stream.concat(rightValues.keySet().stream(), leftValues.keySet().stream())
            .distinct()
            .toList();
    List<PlanNode> branches =
        List.of(
            RangeSelfJoins.createBranch(shape.right(), layout, rightValues, ids),
            RangeSelfJoins.createBranch(shape.left(), layout, leftValues, ids));
    return new Project(
        new RangeSelfJoin(
            new UnionAll(
                branches, layout, branches.stream().map(PlanNode::getOutputColumns).toList()),
            role,
            united.keys(),
            united.order(),
            createBound(shape.lower(), anchor, position, -length),
            createBound(shape.upper(), anchor, position, length),
            united.calls(),
            results.stream().map(result -> (Column) result.expression()).toList()),
        ImmutableLists.concatenate(
            results,
            Plans.passThrough(united.calls().stream().map(AggregateCall::output).toList())));
  }

  /** Returns the column of the union that holds the left column {@code column}. */
  private Column addLeftColumn(Column column) {
    Column united =
        leftValues.keySet().stream()
            .filter(candidate -> column.equals(leftValues.get(candidate)))
            .findFirst()
            .orElseGet(() -> copyColumn(column));
    leftValues.put(united, column);
    return united;
  }

  private RangeSelfJoin.@Nullable Bound createBound(
      @Nullable RangeBound bound, Column anchor, Column position, long microseconds) {
    if (bound == null) {
      return null;
    }
    return new RangeSelfJoin.Bound(
        bound.column().equals(anchor)
            ? position
            : new RewriteContext(ids, evaluation)
                .createCall(
                    "+",
                    position,
                    new Constant(SqlType.INTERVAL, new Interval(0, 0, microseconds))),
        bound.isInclusive());
  }

  private Column copyColumn(Column column) {
    return ids.createColumn(column.name(), column.type());
  }
}
