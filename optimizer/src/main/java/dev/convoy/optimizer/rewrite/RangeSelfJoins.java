package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Turns a range join into a {@link RangeSelfJoin} if its left input and a part of its right input
 * are rows of one table with the same key expressions. Those rows are then scanned, moved and
 * sorted once, and one exchange replaces two. The right expressions must be pure, because they are
 * also evaluated on rows that are only on the left side.
 */
public final class RangeSelfJoins {
  /** What the two kinds of range join have in common. */
  record Shape(
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      List<SortKey> order,
      @Nullable RangeBound lower,
      @Nullable RangeBound upper,
      List<AggregateCall> calls) {
    /** Returns this join over one input, in which {@code readRight} gives each right column. */
    Shape mapRightColumns(UnaryOperator<Column> readRight) {
      List<JoinKey> newKeys =
          keys().stream()
              .map(
                  key ->
                      new JoinKey(
                          readRight.apply(key.right()),
                          readRight.apply(key.right()),
                          key.isNullSafe()))
              .toList();
      List<SortKey> newOrder =
          order().stream()
              .map(
                  key ->
                      new SortKey(
                          readRight.apply(key.column()), key.isDescending(), key.isNullsFirst()))
              .toList();
      List<AggregateCall> newCalls =
          calls().stream()
              .map(
                  call ->
                      new AggregateCall(
                          call.output(),
                          call.name(),
                          call.arguments().stream().map(readRight).toList(),
                          false,
                          call.filter() == null ? null : readRight.apply(call.filter()),
                          List.of()))
              .toList();

      return new Shape(left, right, newKeys, newOrder, lower, upper, newCalls);
    }
  }

  private final Shape shape;
  private final IdAllocator ids;

  private RangeSelfJoins(Shape shape, IdAllocator ids) {
    this.shape = shape;
    this.ids = ids;
  }

  /**
   * Returns a plan for {@code columns} of {@code node}, or null if it is not such a join.
   *
   * @param findProducer returns the producer of a spool if it may be evaluated again, otherwise
   *     null
   */
  public static @Nullable PlanNode mergeInputs(
      PlanNode node,
      Set<Column> columns,
      IntFunction<@Nullable PlanNode> findProducer,
      IdAllocator ids) {
    Shape shape = findShape(node, columns);
    RowSource left = shape == null ? null : RowSource.findScan(shape.left(), findProducer);
    if (shape == null || left == null) {
      return null;
    }
    List<RowSource> rightSources = RowSource.listSources(shape.right(), findProducer);
    for (int index = 0; index < rightSources.size(); index++) {
      if (!left.scansSameTable(rightSources.get(index))) {
        continue;
      }
      Scan scan = RowSource.createCommonScan(left, rightSources.get(index), ids);
      RowSource outer = left.moveTo(scan);
      RowSource inner = rightSources.get(index).moveTo(scan);
      if (!outer.isDisjointFrom(inner)
          && inner.definitions().values().stream().allMatch(Predicates::isPure)
          && shape.keys().stream()
              .allMatch(
                  key ->
                      outer.getDefinition(key.left()).equals(inner.getDefinition(key.right())))) {
        List<RowSource> others = new ArrayList<>(rightSources);
        others.remove(index);
        RowSource remainder = inner.subtract(outer);
        if (remainder != null) {
          others.add(remainder.moveTo(RowSource.createCommonScan(outer, inner, ids)));
        }
        return new RangeSelfJoins(shape, ids).createJoin(outer, inner, others, columns);
      }
    }
    return null;
  }

  static @Nullable Shape findShape(PlanNode node, Set<Column> columns) {
    return switch (node) {
      case RangeGroupJoin join
          when join.secondRange() == null
              && join.aggregates().stream()
                  .allMatch(call -> !call.isDistinct() && call.order().isEmpty()) ->
          new Shape(
              join.left(),
              join.right(),
              join.keys(),
              List.of(new SortKey(join.position(), false, false)),
              join.lower(),
              join.upper(),
              join.aggregates());
      case AsOfJoin join
          when join.count() == 1 && join.order().getFirst().column().equals(join.position()) ->
          new Shape(
              join.left(),
              join.right(),
              join.keys(),
              join.order(),
              join.lower(),
              join.upper(),
              join.right().getOutputColumns().stream()
                  .filter(columns::contains)
                  .map(
                      column ->
                          new AggregateCall(column, RangeSelfJoin.FIRST_VALUE, List.of(column)))
                  .toList());
      default -> null;
    };
  }

  /**
   * {@code outer} and {@code inner} read one scan; {@code others} are the right rows outside {@code
   * outer}.
   */
  private PlanNode createJoin(
      RowSource outer, RowSource inner, List<RowSource> others, Set<Column> columns) {
    Map<Column, Column> rightColumns = new LinkedHashMap<>();
    UnaryOperator<Column> readRight =
        column -> rightColumns.computeIfAbsent(column, this::copyColumn);
    Shape united = shape.mapRightColumns(readRight);
    // Left expressions are evaluated after the sort, from table columns that the right side often
    // supplies already.
    Map<Column, Expression> sharedValues = new LinkedHashMap<>();
    Map<Column, Column> leftColumns = new LinkedHashMap<>();
    rightColumns.forEach(
        (column, input) -> {
          sharedValues.put(input, inner.getDefinition(column));
          if (inner.getDefinition(column) instanceof Column tableColumn
              && tableColumn.type().equals(input.type())) {
            leftColumns.putIfAbsent(tableColumn, input);
          }
        });
    Function<Column, Expression> readLeft =
        column -> {
          for (Column tableColumn : Expressions.getColumns(outer.getDefinition(column))) {
            sharedValues.putIfAbsent(
                leftColumns.computeIfAbsent(tableColumn, this::copyColumn), tableColumn);
          }
          return Expressions.substitute(outer.getDefinition(column), leftColumns);
        };
    RangeSelfJoin.Bound lower = createBound(shape.lower(), readLeft);
    RangeSelfJoin.Bound upper = createBound(shape.upper(), readLeft);
    List<Assignment> results =
        outer.definitions().keySet().stream()
            .filter(columns::contains)
            .map(column -> new Assignment(column, readLeft.apply(column)))
            .toList();

    Column role = ids.createColumn("role", SqlType.BIGINT);
    Expression isRight = outer.createMembershipTest(inner);
    Expression bothSides = Predicates.createBigint(RangeSelfJoin.LEFT | RangeSelfJoin.RIGHT);
    sharedValues.put(
        role,
        isRight.equals(Constant.TRUE)
            ? bothSides
            : new Case(List.of(isRight, bothSides, Predicates.createBigint(RangeSelfJoin.LEFT))));
    List<Column> layout = List.copyOf(sharedValues.keySet());
    List<PlanNode> branches = new ArrayList<>();
    for (RowSource other : others) {
      Map<Column, Expression> values =
          new HashMap<>(Map.of(role, Predicates.createBigint(RangeSelfJoin.RIGHT)));
      rightColumns.forEach((column, input) -> values.put(input, other.getDefinition(column)));
      branches.add(createBranch(other.createRows(), layout, values, ids));
    }
    branches.add(createBranch(outer.createRows(), layout, sharedValues, ids));
    PlanNode input =
        new UnionAll(
            List.copyOf(branches),
            layout,
            branches.stream().map(PlanNode::getOutputColumns).toList());
    return new Project(
        new RangeSelfJoin(
            input,
            role,
            united.keys(),
            united.order(),
            lower,
            upper,
            united.calls(),
            List.copyOf(leftColumns.values())),
        ImmutableLists.concatenate(
            results,
            Plans.passThrough(united.calls().stream().map(AggregateCall::output).toList())));
  }

  /** A column of {@code layout} that has no entry in {@code values} is NULL. */
  static PlanNode createBranch(
      PlanNode rows, List<Column> layout, Map<Column, Expression> values, IdAllocator ids) {
    return new Project(
        rows,
        layout.stream()
            .map(
                column ->
                    new Assignment(
                        ids.createColumn(column.name(), column.type()),
                        values.getOrDefault(column, Predicates.createNull(column.type()))))
            .toList());
  }

  private static RangeSelfJoin.@Nullable Bound createBound(
      @Nullable RangeBound bound, Function<Column, Expression> readLeft) {
    return bound == null
        ? null
        : new RangeSelfJoin.Bound(readLeft.apply(bound.column()), bound.isInclusive());
  }

  private Column copyColumn(Column column) {
    return ids.createColumn(column.name(), column.type());
  }
}
