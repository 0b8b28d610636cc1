package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.types.SqlType;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Construction and inspection of the expressions that rewrites introduce. */
public final class Predicates {
  static final Constant ZERO = createBigint(0);

  private Predicates() {}

  static Constant createBigint(long value) {
    return new Constant(SqlType.BIGINT, value);
  }

  static Constant createNull(SqlType type) {
    return new Constant(type, null);
  }

  static Expression createIsNotNull(Expression operand) {
    return new Not(new IsNull(operand));
  }

  /**
   * Returns an expression that evaluates {@code value} where {@code guard} is true, and is NULL
   * elsewhere.
   */
  static Expression createGuarded(Expression guard, Expression value) {
    return guard.equals(Constant.TRUE)
        ? value
        : new Case(List.of(guard, value, createNull(value.type())));
  }

  static boolean readsAny(Expression expression, Set<Column> columns) {
    return Expressions.containsMatch(
        expression, node -> node instanceof Column column && columns.contains(column));
  }

  static Set<Column> getColumns(Collection<? extends Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> Expressions.collectColumns(expression, columns));
    return columns;
  }

  /** Returns whether {@code expression} may be evaluated on additional rows, or more than once. */
  static boolean isPure(Expression expression) {
    return !ExpressionFailures.hasRaise(expression) && !Expressions.isVolatile(expression);
  }

  /** Returns whether {@code expression} is pure, and has a value for every row. */
  static boolean isTotal(Expression expression) {
    return !ExpressionFailures.canFail(expression) && !Expressions.isVolatile(expression);
  }

  static boolean isLeaf(Expression expression) {
    return expression instanceof Column || expression instanceof Constant;
  }

  /** Replaces the largest subexpressions for which {@code replacer} returns a value. */
  static Expression replaceTopDown(
      Expression expression, Function<Expression, Optional<Expression>> replacer) {
    return replacer
        .apply(expression)
        .orElseGet(
            () ->
                expression.withOperands(
                    expression.getOperands().stream()
                        .map(operand -> replaceTopDown(operand, replacer))
                        .toList()));
  }

  static Expression createEquality(JoinKey key) {
    return new Comparison(
        key.isNullSafe() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
        key.left(),
        key.right());
  }

  static boolean isEquality(ComparisonOperator operator) {
    return operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT;
  }

  static boolean isInclusive(ComparisonOperator operator) {
    return operator == ComparisonOperator.GREATER_OR_EQUAL
        || operator == ComparisonOperator.LESS_OR_EQUAL;
  }

  /** Returns the operator for NOT (a operator b); {@code operator} must not be null-safe. */
  public static ComparisonOperator negate(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL -> ComparisonOperator.NOT_EQUAL;
      case NOT_EQUAL -> ComparisonOperator.EQUAL;
      case LESS -> ComparisonOperator.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> ComparisonOperator.GREATER;
      case GREATER -> ComparisonOperator.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> ComparisonOperator.LESS;
      case NOT_DISTINCT, IDENTICAL ->
          throw new IllegalArgumentException("operator has no negation: " + operator);
    };
  }

  static Comparison commute(Comparison comparison) {
    return new Comparison(comparison.operator().commute(), comparison.right(), comparison.left());
  }
}
