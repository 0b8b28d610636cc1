package dev.convoy.optimizer.rewrite;

import dev.convoy.optimizer.cost.ShiftedValue;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Reduces the input of a correlated {@code ORDER BY abs(p - s) LIMIT n} to the n rows before the
 * outer value s and the n rows after it, which as-of joins find, and to n of the rows whose
 * distance is NULL.
 */
final class NearestRows {
  private final RewriteContext context;

  NearestRows(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    return node instanceof Apply apply ? reduceMinimum(apply) : reduceLimit(node);
  }

  /** {@code min(abs(p - s))} is the distance of the nearest row. */
  private PlanNode reduceMinimum(Apply apply) {
    if (!(Plans.findScalarAggregate(apply)
            instanceof Aggregate(PlanNode input, _, List<AggregateCall> calls, _))
        || calls.size() != 1
        || !calls.getFirst().name().equals("min")
        || calls.getFirst().filter() != null) {
      return apply;
    }
    Column value = calls.getFirst().arguments().getFirst();
    Limit first =
        new Limit(
            input,
            List.of(new SortKey(value, false, false)),
            Predicates.createBigint(1),
            Predicates.ZERO,
            false);
    PlanNode reduced = reduceLimit(first);
    return Plans.isSameNode(reduced, first)
        ? apply
        : new Apply(
            JoinKind.LEFT,
            apply.left(),
            new Project(reduced, List.of(new Assignment(calls.getFirst().output(), value))),
            Constant.TRUE,
            null,
            apply.guard());
  }

  private PlanNode reduceLimit(PlanNode node) {
    if (!(node instanceof Limit limit)
        || limit.order().isEmpty()
        || Limits.findReadCount(limit).orElse(0) == 0
        || !(limit.input() instanceof Project project)
        || !context.properties.isCorrelated(project)
        || !RangeJoins.isRepeatable(project)) {
      return node;
    }
    SortKey first = limit.order().getFirst();
    Expression sortValue =
        Plans.getDefinitions(project).getOrDefault(first.column(), first.column());
    Distance distance = Distance.find(sortValue);
    List<Expression> operands =
        distance == null || !distance.isAbsolute() || first.isDescending()
            ? null
            : distance.divideOperands(context.properties.getOutputColumns(project.input()));
    if (distance == null || operands == null || operands.getLast() instanceof Constant) {
      return node;
    }
    Projection projection =
        context.createProjection(
            Plans.appendComputed(
                project.input(),
                new Project(
                    project.input(),
                    project.assignments().stream()
                        .filter(item -> !item.column().equals(first.column()))
                        .toList()),
                UnaryOperator.identity()));
    Expression inner = operands.getFirst();
    Expression outer = operands.getLast();
    Column position = projection.addColumn("position", inner);
    PlanNode rows = projection.build();
    List<PlanNode> branches = new ArrayList<>();
    for (ComparisonOperator operator :
        List.of(ComparisonOperator.LESS_OR_EQUAL, ComparisonOperator.GREATER)) {
      Expression side = context.factory.createComparison(operator, inner, outer);
      branches.add(
          selectLeading(
              limit,
              new Filter(removeLooserBounds(rows, side), side),
              List.of(new SortKey(position, operator.isUpperBound(), false))));
    }
    Set<Column> nonNullColumns =
        new HashSet<>(context.properties.getNonNullColumns(project.input()));
    if (project.input() instanceof Filter filter) {
      Nullability.addRejected(filter.predicate(), nonNullColumns);
    }
    if (!Nullability.isNonNull(inner, nonNullColumns)) {
      branches.add(
          new Filter(
              selectLeading(limit, new Filter(rows, new IsNull(inner)), List.of()),
              Predicates.createIsNotNull(outer)));
    }
    if (!Nullability.isNonNull(outer, nonNullColumns)) {
      branches.add(new Filter(selectLeading(limit, rows, List.of()), new IsNull(outer)));
    }
    Expression rank = distance.isInSeconds() ? createMicrosecondDistance(inner, outer) : sortValue;
    SortKey key =
        new SortKey(context.ids.createColumn("distance", rank.type()), false, first.isNullsFirst());
    return new Limit(
        Plans.appendColumns(
            new RangeJoins(context).createUnion(rows.getOutputColumns(), branches),
            List.of(new Assignment(first.column(), sortValue), new Assignment(key.column(), rank))),
        ImmutableLists.concatenate(List.of(key), limit.order().subList(1, limit.order().size())),
        limit.count(),
        limit.offset(),
        false);
  }

  /** Returns a bigint that sorts like the seconds between two timestamps. */
  private Expression createMicrosecondDistance(Expression first, Expression second) {
    UnaryOperator<Expression> getMicroseconds =
        time ->
            context.createCall(
                "position_bucket",
                time,
                Predicates.createBigint(1),
                Predicates.createBigint(Long.MAX_VALUE));
    return Predicates.createGuarded(
        new And(
            List.of(
                context.createCall("require_finite", first),
                context.createCall("require_finite", second))),
        context.createCall(
            "abs",
            context.createCall("-", getMicroseconds.apply(first), getMicroseconds.apply(second))));
  }

  /**
   * Returns the rows that {@code limit} would read of {@code rows}, with {@code leadingKeys} in
   * place of the distance.
   */
  private static PlanNode selectLeading(Limit limit, PlanNode rows, List<SortKey> leadingKeys) {
    List<SortKey> order = new ArrayList<>(leadingKeys);
    limit.order().stream()
        .skip(1)
        .filter(
            key -> leadingKeys.stream().noneMatch(leading -> leading.column().equals(key.column())))
        .forEach(order::add);
    return new Limit(
        rows,
        List.copyOf(order),
        Predicates.createBigint(Limits.findReadCount(limit).orElseThrow()),
        Predicates.ZERO,
        false);
  }

  /**
   * Drops the end of a band around the outer value that {@code side} implies, because an as-of join
   * has one bound in each direction.
   */
  private static PlanNode removeLooserBounds(PlanNode rows, Expression side) {
    return switch (rows) {
      case Project project ->
          Plans.replaceFirstInput(rows, removeLooserBounds(project.input(), side));
      case Filter filter ->
          Plans.createFilter(
              filter.input(),
              Expressions.getConjuncts(filter.predicate()).stream()
                  .filter(
                      conjunct ->
                          !(conjunct instanceof Comparison bound
                              && (isLooser(bound, side)
                                  || isLooser(Predicates.commute(bound), side))))
                  .toList());
      default -> rows;
    };
  }

  private static boolean isLooser(Comparison bound, Expression side) {
    ShiftedValue end = ShiftedValue.decompose(bound.right());
    return side
            instanceof Comparison(ComparisonOperator operator, Expression inner, Expression outer)
        && bound.left().equals(inner)
        && end.base().equals(outer)
        && (operator.isUpperBound()
            ? bound.operator().isUpperBound() && end.minShift() > 0
            : bound.operator().isLowerBound() && end.maxShift() < 0);
  }
}
