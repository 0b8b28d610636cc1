package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds the plan of a SQL join, whose right input may be lateral and whose condition may contain
 * subqueries.
 */
final class LogicalJoinBuilder {
  private final BindingContext context;
  private final PlanNode left;
  private final PlanNode right;

  LogicalJoinBuilder(BindingContext context, PlanNode left, PlanNode right) {
    this.context = context;
    this.left = left;
    this.right = right;
  }

  PlanNode createJoin(FromItem.JoinType type, Expression condition) {
    Set<Column> freeColumns = context.properties.getFreeColumns(right);
    boolean isLateral =
        !freeColumns.isEmpty() && left.getOutputColumns().stream().anyMatch(freeColumns::contains);
    if (isLateral && (type == FromItem.JoinType.RIGHT || type == FromItem.JoinType.FULL)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    return switch (type) {
      case INNER -> createInnerJoin(condition, isLateral);
      case LEFT -> createOuterJoin(JoinKind.LEFT, condition, isLateral);
      case RIGHT ->
          new LogicalJoinBuilder(context, /* left= */ right, /* right= */ left)
              .createOuterJoin(JoinKind.LEFT, condition, false);
      case FULL -> createOuterJoin(JoinKind.FULL, condition, false);
    };
  }

  private static PlanNode createNode(
      JoinKind kind, PlanNode left, PlanNode right, Expression condition, boolean isLateral) {
    return isLateral
        ? new Apply(kind, left, right, condition, null, Constant.TRUE)
        : new Join(kind, left, right, condition, null);
  }

  private PlanNode createInnerJoin(Expression condition, boolean isLateral) {
    Map<Boolean, List<Expression>> conjuncts =
        SideEffects.listGuardedConjuncts(condition).stream()
            .collect(Collectors.partitioningBy(context.deferredValues::containsDeferredValue));
    PlanBuilder builder =
        new PlanBuilder(
            context,
            createNode(
                JoinKind.INNER,
                left,
                right,
                Expressions.createConjunction(requireNonNull(conjuncts.get(false))),
                isLateral));
    builder.addFilter(Expressions.createConjunction(requireNonNull(conjuncts.get(true))));
    return builder.getPlan();
  }

  private PlanNode createOuterJoin(JoinKind kind, Expression condition, boolean isLateral) {
    List<Column> deferredColumns =
        Expressions.getColumns(condition).stream()
            .filter(context.deferredValues::containsDeferredValue)
            .toList();
    if (deferredColumns.stream()
        .allMatch(column -> canComputeWithout(column, right) || canComputeWithout(column, left))) {
      PlanBuilder leftBuilder = new PlanBuilder(context, left);
      PlanBuilder rightBuilder = new PlanBuilder(context, right);
      deferredColumns.forEach(
          column ->
              (canComputeWithout(column, right) ? leftBuilder : rightBuilder)
                  .prepareExpression(column));
      return createNode(kind, leftBuilder.getPlan(), rightBuilder.getPlan(), condition, isLateral);
    }
    return kind == JoinKind.LEFT ? createFilteringApply(condition) : createFullJoinUnion(condition);
  }

  /**
   * Returns whether a deferred column can be computed for every row of the input that is not {@code
   * otherInput}.
   */
  private boolean canComputeWithout(Column column, PlanNode otherInput) {
    return !context.deferredValues.containsFailingValue(column)
        && !context.deferredValues.containsVolatileValue(column)
        && Collections.disjoint(
            context.deferredValues.getBaseColumns(List.of(column)), otherInput.getOutputColumns());
  }

  private PlanNode createFilteringApply(Expression condition) {
    PlanBuilder builder = new PlanBuilder(context, right);
    builder.addFilter(condition);
    return createNode(JoinKind.LEFT, left, builder.getPlan(), Constant.TRUE, true);
  }

  /**
   * A full join is the left join, and the NULL-extended right rows without a match. Those are found
   * by their values in the stored left join, so that the condition's subqueries are planned once.
   */
  private PlanNode createFullJoinUnion(Expression condition) {
    if (Expressions.isVolatile(condition)
        || context.deferredValues.containsVolatileValue(condition)) {
      throw SqlException.createUnsupported(
          "a FULL JOIN condition with both a subquery and a volatile function");
    }
    List<Column> outputs =
        ImmutableLists.concatenate(left.getOutputColumns(), right.getOutputColumns());
    List<String> names = outputs.stream().map(Column::name).toList();
    SharedInput sharedRight = new SharedInput(context, right, right.getOutputColumns());
    PlanBuilder matches = new PlanBuilder(context, sharedRight.createReader());
    matches.addFilter(condition);
    Column isMatched = matches.computeColumn(Constant.TRUE);
    SharedInput leftJoin =
        new SharedInput(
            context,
            createNode(JoinKind.LEFT, left, matches.getPlan(), Constant.TRUE, true),
            ImmutableLists.concatenate(outputs, List.of(isMatched)));
    PlanCopier.Copy matched =
        PlanCopier.copy(new Filter(leftJoin.createReader(), isMatched), context.ids);
    Set<Column> readColumns = context.deferredValues.getBaseColumns(List.of(condition));
    PlanNode unmatched =
        new Join(
            JoinKind.ANTI,
            sharedRight.createReader(),
            matched.plan(),
            Expressions.createConjunction(
                right.getOutputColumns().stream()
                    .filter(readColumns::contains)
                    .map(
                        column ->
                            new Comparison(
                                ComparisonOperator.IDENTICAL, column, matched.getColumn(column)))
                    .toList()),
            null);
    List<Expression> extendedValues =
        Stream.<Expression>concat(
                left.getOutputColumns().stream().map(column -> new Constant(column.type(), null)),
                right.getOutputColumns().stream())
            .toList();
    List<PlanNode> branches =
        List.of(
            new Relation(leftJoin.createReader(), names, List.copyOf(outputs), List.of())
                .createUnorderedPlan(context),
            new Relation(unmatched, names, extendedValues, List.of()).createUnorderedPlan(context));
    return sharedRight.addDefinition(
        leftJoin.addDefinition(SharedInput.createUnion(context, branches, outputs)));
  }
}
