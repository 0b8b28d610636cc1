package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Computes expressions of an aggregated subquery's results once per key instead of once per outer
 * row.
 */
final class PerKeyEvaluation {
  private final RewriteContext context;

  PerKeyEvaluation(RewriteContext context) {
    this.context = context;
  }

  /** Moves expressions, such as the division of an average, into the right input of an Apply. */
  PlanNode moveExpressions(PlanNode plan) {
    return Plans.rewriteBottomUp(
        plan,
        node -> {
          if (node instanceof Apply apply && isGrouped(apply.right())) {
            Projection right = context.createProjection(apply.right());
            Apply moved = (Apply) extractExpressions(apply, apply.right(), right);
            return moved.withInputs(List.of(apply.left(), right.build()));
          }
          return node instanceof Filter || node instanceof Project ? moveIntoInput(node) : node;
        });
  }

  private PlanNode moveIntoInput(PlanNode original) {
    List<PlanNode> path = new ArrayList<>();
    PlanNode input = original.getInputs().getFirst();
    PlanNode node = original;
    while (input instanceof Apply || input instanceof Filter) {
      if (input instanceof Apply apply
          && (apply.kind() == JoinKind.INNER || apply.kind() == JoinKind.LEFT)
          && isGrouped(apply.right())) {
        Projection right = context.createProjection(apply.right());
        node = extractExpressions(node, apply.right(), right);
        input = apply.withInputs(List.of(apply.left(), right.build()));
      }
      path.add(input);
      input = input.getInputs().getFirst();
    }
    for (PlanNode step : path.reversed()) {
      input = Plans.replaceFirstInput(step, input);
    }
    return Plans.replaceFirstInput(node, input);
  }

  /**
   * An extracted expression must be NULL for a missing group, as the columns of a left join are.
   */
  private PlanNode extractExpressions(PlanNode node, PlanNode source, Projection projection) {
    Set<Column> columns = context.properties.getOutputColumns(source);
    return NodeExpressions.mapExpressions(
        node,
        expression ->
            Predicates.replaceTopDown(
                expression,
                part ->
                    !Predicates.isLeaf(part)
                            && context.readsOutput(part, source)
                            && context.isComputable(part, source)
                            && Predicates.isTotal(part)
                            && Nullability.isNullOn(part, columns)
                        ? Optional.of(projection.addColumn("per_key", part))
                        : Optional.of(part).filter(DeferredErrors::catchesErrors)));
  }

  private static boolean isGrouped(PlanNode node) {
    return switch (node) {
      case Project _, RangeGroupJoin _ -> isGrouped(node.getInputs().getFirst());
      case Aggregate aggregate -> !aggregate.keys().isEmpty();
      default -> false;
    };
  }

  /**
   * Rewrites {@code CAST(x AS numeric) > v} in a join with grouped rows as {@code x > floor(v)},
   * rounded to the scale of x once per key, so that each outer row compares two longs.
   */
  PlanNode narrowComparisons(Join original) {
    if (!isGrouped(original.right())) {
      return original;
    }
    Projection perKey = context.createProjection(original.right());
    Join join =
        (Join)
            extractExpressions(original, original.right(), perKey)
                .withInputs(List.of(original.left(), perKey.build()));
    Projection right = context.createProjection(join.right());
    List<Expression> conjuncts =
        Expressions.getConjuncts(join.condition()).stream()
            .map(
                conjunct ->
                    narrowComparison(
                        conjunct, context.properties.getOutputColumns(join.right()), right))
            .toList();
    return new Join(
        join.kind(),
        join.left(),
        right.build(),
        Expressions.createConjunction(conjuncts),
        join.mark());
  }

  /**
   * Narrows one conjunct whose one operand reads only {@code keyColumns}; {@code perKey} computes
   * the threshold.
   */
  Expression narrowComparison(Expression conjunct, Set<Column> keyColumns, Projection perKey) {
    Comparison comparison = Correlation.findOrientedComparison(conjunct, keyColumns);
    if (comparison != null
        && (comparison.operator().isLowerBound() || comparison.operator().isUpperBound())
        && Predicates.isPure(comparison.left())
        && comparison.right() instanceof Cast cast
        && cast.type().equals(SqlType.NUMERIC)
        && isNarrow(cast.operand().type())) {
      return new Comparison(
          comparison.operator(),
          perKey.addColumn(
              "threshold",
              roundToType(comparison.left(), comparison.operator(), cast.operand().type())),
          cast.operand());
    }
    return conjunct;
  }

  private static boolean isNarrow(SqlType type) {
    int precision = TypeCoercion.toNumeric(type).precision();
    return precision > 0
        && precision < SqlType.MAX_LONG_PRECISION
        && type.scale() >= 0
        && type.scale() <= precision;
  }

  /**
   * Returns a value t with the scale of {@code type}, for which {@code t operator x} equals {@code
   * value operator x}.
   */
  private Expression roundToType(Expression value, ComparisonOperator operator, SqlType type) {
    int precision = TypeCoercion.toNumeric(type).precision();
    BigDecimal limit = BigDecimal.TEN.pow(precision - type.scale());
    Constant maximum = new Constant(SqlType.NUMERIC, limit);
    Constant minimum = new Constant(SqlType.NUMERIC, limit.negate());
    boolean roundsDown =
        operator == ComparisonOperator.LESS || operator == ComparisonOperator.GREATER_OR_EQUAL;
    Expression unscaled =
        context.createCall(
            roundsDown ? "floor" : "ceil",
            context.createCall(
                "*", value, new Constant(SqlType.NUMERIC, BigDecimal.TEN.pow(type.scale()))));
    Expression rounded =
        context.createCall(
            "*",
            unscaled,
            new Constant(SqlType.NUMERIC, BigDecimal.ONE.movePointLeft(type.scale())));
    Expression clamped =
        new Case(
            List.of(
                new Comparison(ComparisonOperator.GREATER, value, maximum),
                maximum,
                new Comparison(ComparisonOperator.LESS, value, minimum),
                minimum,
                rounded.type().equals(SqlType.NUMERIC)
                    ? rounded
                    : new Cast(rounded, SqlType.NUMERIC, false)));
    return new Cast(
        clamped,
        type.isInteger() ? SqlType.BIGINT : SqlType.createNumeric(precision + 1, type.scale()),
        false);
  }
}
