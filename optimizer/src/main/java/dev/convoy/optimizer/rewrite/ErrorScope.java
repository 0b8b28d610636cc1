package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.ErrorRelation.NO_ERROR;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CastMode;
import dev.convoy.types.function.Casts;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits expressions into a value and an error, neither of which can fail. A volatile expression
 * cannot be evaluated twice, so it is not split, and raises its errors.
 *
 * @param columnErrors the error column of each visible column that has one
 * @param observedStates the errors that earlier executions of the statement have raised
 */
record ErrorScope(Map<Column, Column> columnErrors, Set<SqlState> observedStates) {
  ErrorScope addColumns(ErrorRelation relation) {
    Map<Column, Column> errors = new HashMap<>(columnErrors);
    errors.putAll(relation.valueErrors());
    return new ErrorScope(errors, observedStates);
  }

  /** Returns {@code expression}, raising the error of each column at the point that reads it. */
  Expression createRaising(Expression expression) {
    return Expressions.rewrite(
        expression,
        part ->
            getColumnError(part) instanceof Column error
                ? DeferredErrors.createChecked(error, part)
                : part);
  }

  /** Returns the value of {@code expression}, which is NULL where it fails. */
  Expression createValue(Expression expression) {
    if (getColumnError(expression) instanceof Column error) {
      return Predicates.createGuarded(new IsNull(error), expression);
    }
    if (expression instanceof Comparison comparison
        && isCaught(expression)
        && (!comparison.operator().isNullSafe() || hasRaisingOperand(expression))) {
      // The comparison stays visible to the optimizer, as a key or a range.
      Expression value =
          expression.withOperands(
              expression.getOperands().stream().map(this::createValue).toList());
      return comparison.operator().isNullSafe()
          ? Predicates.createGuarded(new IsNull(createError(expression)), value)
          : value;
    }
    Expression raising = createRaising(expression);
    return isCaught(expression) ? DeferredErrors.createTry(raising) : raising;
  }

  Expression createError(Expression expression) {
    if (getColumnError(expression) instanceof Column error) {
      return error;
    }
    if (!isCaught(expression)) {
      return NO_ERROR;
    }
    return expression instanceof Comparison(_, Expression left, Expression right)
        ? ErrorRelation.mergeErrors(createError(left), createError(right))
        : DeferredErrors.createErrorOf(createRaising(expression));
  }

  /**
   * Returns whether {@code expression} is a comparison with an operand that can overflow, and whose
   * error {@link #createError} omits. A try around the whole comparison would lose that error.
   */
  private boolean hasRaisingOperand(Expression expression) {
    return expression instanceof Comparison
        && expression.getOperands().stream()
            .anyMatch(
                operand ->
                    isCaught(operand)
                        ? hasRaisingOperand(operand)
                        : ExpressionFailures.canRaiseAfterRewrite(operand));
  }

  /** Returns the error of a row that passes {@link #createTrueOrFailed}. */
  Expression createConditionError(Expression condition) {
    return ErrorRelation.mergeErrors(
        Expressions.getConjuncts(condition).stream().map(this::createError).toList());
  }

  /** Returns a predicate that holds where each conjunct of {@code condition} is true or fails. */
  Expression createTrueOrFailed(Expression condition) {
    return Expressions.createConjunction(
        Expressions.getConjuncts(condition).stream().map(this::relaxConjunct).toList());
  }

  private Expression relaxConjunct(Expression conjunct) {
    if (!isCaught(conjunct)) {
      return createRaising(conjunct);
    }
    if (conjunct instanceof And || conjunct instanceof Or) {
      return conjunct.withOperands(
          conjunct.getOperands().stream().map(this::relaxConjunct).toList());
    }
    Comparison widened = conjunct instanceof Comparison comparison ? widenRange(comparison) : null;
    if (widened != null) {
      return widened;
    }
    if (!(conjunct instanceof Comparison(ComparisonOperator operator, var left, var right))
        || !Predicates.isEquality(operator)
        || Expressions.getColumns(left).isEmpty()
        || Expressions.getColumns(right).isEmpty()) {
      return hasRaisingOperand(conjunct)
          ? new Case(
              List.of(new IsNull(createError(conjunct)), createValue(conjunct), Constant.TRUE))
          : new Coalesce(
              List.of(createValue(new Coalesce(List.of(conjunct, Constant.FALSE))), Constant.TRUE));
    }
    // A failed key matches every row. As an OR of equalities, that is still planned by hashing.
    List<Expression> equalities = new ArrayList<>();
    equalities.add(new Comparison(operator, createValue(left), createValue(right)));
    if (isCaught(left)) {
      equalities.add(createFailureEquality(left, right));
    }
    if (isCaught(right)) {
      equalities.add(createFailureEquality(right, left));
    }
    return new Or(List.copyOf(equalities));
  }

  /**
   * Replaces a failed operand of an inequality by the value that satisfies it for the most rows, so
   * that it is still a range. Returns null for another comparison, or a type without such a value.
   */
  private @Nullable Comparison widenRange(Comparison comparison) {
    Comparison ascending =
        switch (comparison.operator()) {
          case LESS, LESS_OR_EQUAL -> comparison;
          case GREATER, GREATER_OR_EQUAL -> Predicates.commute(comparison);
          default -> null;
        };
    SqlType type = comparison.left().type();
    List<String> limits =
        switch (type.kind()) {
          case SMALLINT -> List.of("-32768", "32767");
          case INTEGER -> List.of("-2147483648", "2147483647");
          case BIGINT -> List.of("-9223372036854775808", "9223372036854775807");
          case REAL, DOUBLE -> List.of("-Infinity", "NaN");
          case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of("-infinity", "infinity");
          default -> List.of();
        };
    if (ascending == null
        || limits.isEmpty()
        || !type.equals(comparison.right().type())
        || !type.equals(SqlType.of(type.kind()))) {
      return null;
    }
    return new Comparison(
        ascending.operator(),
        replaceFailure(ascending.left(), limits.getFirst()),
        replaceFailure(ascending.right(), limits.getLast()));
  }

  private Expression replaceFailure(Expression operand, String literal) {
    if (!isCaught(operand)) {
      return operand;
    }
    Object limit =
        Casts.convertValue(
            literal, SqlType.UNKNOWN, operand.type(), CastMode.IMPLICIT, EvaluationContext.DEFAULT);
    return new Case(
        List.of(
            new IsNull(createError(operand)),
            createValue(operand),
            new Constant(operand.type(), limit)));
  }

  /** Returns an equality between the two sides that holds exactly where {@code operand} fails. */
  private Expression createFailureEquality(Expression operand, Expression otherOperand) {
    return new Comparison(
        ComparisonOperator.EQUAL,
        Predicates.createGuarded(Predicates.createIsNotNull(createError(operand)), Predicates.ZERO),
        new Case(
            List.of(
                new IsNull(Expressions.getColumns(otherOperand).iterator().next()),
                Predicates.ZERO,
                Predicates.ZERO)));
  }

  private Expression getColumnError(Expression expression) {
    Column error = expression instanceof Column column ? columnErrors.get(column) : null;
    return error == null ? NO_ERROR : error;
  }

  boolean isCaught(Expression expression) {
    return !Expressions.isVolatile(expression)
        && (Predicates.readsAny(expression, columnErrors.keySet())
            || ExpressionFailures.canRaiseAny(expression, observedStates));
  }
}
