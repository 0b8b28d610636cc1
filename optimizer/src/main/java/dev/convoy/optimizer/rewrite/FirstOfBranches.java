package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Evaluates a correlated {@code ORDER BY ... LIMIT 1} over a union of single rows as one subquery
 * per branch, and chooses among their results with CASE. No domain is needed, and no row is
 * repeated.
 */
final class FirstOfBranches {
  private static final int MAX_BRANCH_COUNT = 4;

  private final RewriteContext context;

  FirstOfBranches(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Apply apply)
        || !(apply.kind() == JoinKind.INNER
            || (apply.kind() == JoinKind.LEFT && apply.condition().equals(Constant.TRUE)))
        || !(Plans.skipProject(apply.right()) instanceof Limit limit)
        || !(Plans.skipProject(limit.input()) instanceof UnionAll union)
        || Limits.findReadCount(limit).orElse(0) != 1
        || Limits.getOffset(limit) != 0
        || union.inputs().size() > MAX_BRANCH_COUNT
        || context.properties.isVolatile(apply)
        || !context.properties.isCorrelated(union)
        || !union.inputs().stream()
            .allMatch(branch -> context.properties.isUnique(branch, Set.of()))) {
      return node;
    }
    Project sortValues =
        limit.input() instanceof Project project
            ? project
            : new Project(union, Plans.passThrough(union.columns()));
    Column isPresent = context.ids.createColumn("matched", SqlType.BOOLEAN);
    List<Column> columns = ImmutableLists.concatenate(limit.getOutputColumns(), List.of(isPresent));
    PlanNode plan = apply.left();
    Map<Column, Column> best = Map.of();
    for (int index = 0; index < union.inputs().size(); index++) {
      Map<Column, Column> row = new HashMap<>();
      plan = addBranch(apply, plan, sortValues, index, isPresent, row);
      if (index > 0) {
        Projection tested = context.createProjection(plan);
        Column isBetter =
            tested.addColumn(
                "is_first",
                createPrecedence(
                    row,
                    best,
                    ImmutableLists.concatenate(
                        List.of(new SortKey(isPresent, false, false)), limit.order())));
        Projection chosen = context.createProjection(tested.build());
        row.put(
            isPresent,
            chosen.addColumn(
                isPresent.name(),
                new Coalesce(
                    List.of(
                        requireNonNull(row.get(isPresent)), requireNonNull(best.get(isPresent))))));
        for (Column column : limit.getOutputColumns()) {
          row.put(
              column,
              chosen.addColumn(
                  column.name(),
                  new Case(
                      List.of(
                          isBetter,
                          requireNonNull(row.get(column)),
                          requireNonNull(best.get(column))))));
        }
        plan = chosen.build();
      }
      best = row;
    }
    Map<Column, Column> first = best;
    plan =
        Plans.appendColumns(
            plan,
            columns.stream()
                .map(column -> new Assignment(column, requireNonNull(first.get(column))))
                .toList());
    plan = apply.right() instanceof Project top ? Plans.appendGuarded(plan, top, isPresent) : plan;
    return apply.kind() == JoinKind.INNER
        ? Plans.createFilter(plan, List.of(isPresent, apply.condition()))
        : plan;
  }

  /**
   * Joins {@code outerRows} with one branch of the union below {@code sortValues}. Fills {@code
   * row} with the columns that hold its values of {@code sortValues} and of {@code isPresent}.
   */
  private PlanNode addBranch(
      Apply apply,
      PlanNode outerRows,
      Project sortValues,
      int branchIndex,
      Column isPresent,
      Map<Column, Column> row) {
    UnionAll union = (UnionAll) sortValues.input();
    Projection branch = context.createProjection(union.inputs().get(branchIndex));
    Column isMatched = branch.addColumn(isPresent.name(), Constant.TRUE);
    row.put(isPresent, isMatched);
    Projection values =
        context.createProjection(
            new Apply(
                JoinKind.LEFT, outerRows, branch.build(), Constant.TRUE, null, apply.guard()));
    for (Assignment item : sortValues.assignments()) {
      Expression value =
          Expressions.substitute(item.expression(), Plans.getBranchColumns(union, branchIndex));
      boolean isNullWithoutRow =
          Nullability.isNullOn(value, Set.copyOf(union.inputColumns().get(branchIndex)))
              && (Predicates.isPure(value) || Distance.find(value) != null);
      row.put(
          item.column(),
          values.addColumn(
              item.column().name(),
              isNullWithoutRow ? value : Predicates.createGuarded(isMatched, value)));
    }
    return values.build();
  }

  /** Returns whether {@code row} precedes {@code other} in {@code order}. */
  private static Expression createPrecedence(
      Map<Column, Column> row, Map<Column, Column> other, List<SortKey> order) {
    List<Expression> operands = new ArrayList<>();
    for (SortKey key : order) {
      Column value = requireNonNull(row.get(key.column()));
      Column otherValue = requireNonNull(other.get(key.column()));
      operands.add(new Not(new Comparison(ComparisonOperator.NOT_DISTINCT, value, otherValue)));
      operands.add(
          new Coalesce(
              List.of(
                  new Comparison(
                      key.isDescending() ? ComparisonOperator.GREATER : ComparisonOperator.LESS,
                      value,
                      otherValue),
                  new IsNull(key.isNullsFirst() ? value : otherValue))));
    }
    operands.add(Constant.FALSE);
    return new Case(List.copyOf(operands));
  }
}
