package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * The predicate that a LONG column is not NULL and lies in {@code [minimum, maximum]}, in stored
 * values.
 */
public record LongRange(Column column, long minimum, long maximum) {
  /** Returns the range that is equivalent to {@code predicate} as a filter, if there is one. */
  public static @Nullable LongRange fromPredicate(Expression predicate) {
    return switch (predicate) {
      case Not(IsNull(Column column)) when column.type().getPhysicalType() == PhysicalType.LONG ->
          new LongRange(column, Long.MIN_VALUE, Long.MAX_VALUE);
      case Comparison(ComparisonOperator operator, Column column, Constant constant) ->
          fromComparison(operator, column, constant.value());
      case Comparison(ComparisonOperator operator, Constant constant, Column column) ->
          fromComparison(operator.commute(), column, constant.value());
      default -> null;
    };
  }

  private static @Nullable LongRange fromComparison(
      ComparisonOperator operator, Column column, @Nullable Object value) {
    if (value == null || column.type().getPhysicalType() != PhysicalType.LONG) {
      return null;
    }
    long bound = LongVector.toLong(column.type(), value);
    return switch (operator) {
      case EQUAL, NOT_DISTINCT, IDENTICAL -> new LongRange(column, bound, bound);
      case LESS ->
          bound == Long.MIN_VALUE ? null : new LongRange(column, Long.MIN_VALUE, bound - 1);
      case LESS_OR_EQUAL -> new LongRange(column, Long.MIN_VALUE, bound);
      case GREATER ->
          bound == Long.MAX_VALUE ? null : new LongRange(column, bound + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new LongRange(column, bound, Long.MAX_VALUE);
      case NOT_EQUAL -> null;
    };
  }

  public LongRange intersect(LongRange other) {
    return new LongRange(
        column, Math.max(minimum, other.minimum), Math.min(maximum, other.maximum));
  }
}
