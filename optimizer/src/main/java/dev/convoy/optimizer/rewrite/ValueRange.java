package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of non-NULL boxed values. A null end is unbounded. */
record ValueRange(@Nullable End lower, @Nullable End upper) {
  /** One end of a range. */
  record End(Object value, boolean isInclusive) {}

  static ValueRange createPoint(Object value) {
    return new ValueRange(new End(value, true), new End(value, true));
  }

  /**
   * Returns the values x for which {@code x operator y} is true for some y in this range, if they
   * are bounded.
   */
  @Nullable ValueRange findMatchingRange(ComparisonOperator operator) {
    if (Predicates.isEquality(operator)) {
      return this;
    }
    boolean isInclusive = Predicates.isInclusive(operator);
    if (operator.isLowerBound() && lower != null) {
      return new ValueRange(new End(lower.value(), isInclusive && lower.isInclusive()), null);
    }
    if (operator.isUpperBound() && upper != null) {
      return new ValueRange(null, new End(upper.value(), isInclusive && upper.isInclusive()));
    }
    return null;
  }

  ValueRange intersect(ValueRange other) {
    return new ValueRange(
        isAtLeastAsTight(lower, other.lower, 1) ? lower : other.lower,
        isAtLeastAsTight(upper, other.upper, -1) ? upper : other.upper);
  }

  ValueRange createHull(ValueRange other) {
    return new ValueRange(
        isAtLeastAsTight(lower, other.lower, 1) ? other.lower : lower,
        isAtLeastAsTight(upper, other.upper, -1) ? other.upper : upper);
  }

  boolean contains(ValueRange other) {
    return isAtLeastAsTight(other.lower, lower, 1) && isAtLeastAsTight(other.upper, upper, -1);
  }

  boolean isEmpty() {
    if (lower == null || upper == null) {
      return false;
    }
    int order = BoxedValues.compare(lower.value(), upper.value());
    return order > 0 || (order == 0 && !(lower.isInclusive() && upper.isInclusive()));
  }

  /** Returns the only value of the range, or null if it has several or none. */
  @Nullable Object findSingleValue() {
    return lower != null
            && upper != null
            && !isEmpty()
            && BoxedValues.compare(lower.value(), upper.value()) == 0
        ? lower.value()
        : null;
  }

  /** Returns the conjuncts that restrict {@code operand} to this range. */
  List<Expression> toConjuncts(Expression operand) {
    Object value = findSingleValue();
    if (value != null) {
      return List.of(createComparison(ComparisonOperator.EQUAL, operand, value));
    }
    List<Expression> conjuncts = new ArrayList<>();
    if (lower != null) {
      conjuncts.add(
          createComparison(
              lower.isInclusive()
                  ? ComparisonOperator.GREATER_OR_EQUAL
                  : ComparisonOperator.GREATER,
              operand,
              lower.value()));
    }
    if (upper != null) {
      conjuncts.add(
          createComparison(
              upper.isInclusive() ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.LESS,
              operand,
              upper.value()));
    }
    return conjuncts;
  }

  /**
   * Returns a constant in the representation of {@code type}, whose own range may not hold {@code
   * value}.
   */
  static Constant createConstant(SqlType type, Object value) {
    if (isWithinType(type, value) || type.getPhysicalType() != PhysicalType.LONG) {
      return new Constant(type, value);
    }
    return new Constant(
        type.isInteger()
            ? SqlType.BIGINT
            : SqlType.createNumeric(SqlType.MAX_LONG_PRECISION, type.scale()),
        value);
  }

  /**
   * Only such a {@code value} may replace an operand of {@code type}: a function omits the overflow
   * checks that the types of its operands make unnecessary.
   */
  static boolean isWithinType(SqlType type, Object value) {
    return switch (value) {
      case Long number when type.kind() == TypeKind.SMALLINT -> number == number.shortValue();
      case Long number when type.kind() == TypeKind.INTEGER -> number == number.intValue();
      case BigDecimal number when type.precision() > 0 ->
          number.abs().compareTo(BigDecimal.ONE.movePointRight(type.precision() - type.scale()))
              < 0;
      default -> true;
    };
  }

  private static Comparison createComparison(
      ComparisonOperator operator, Expression operand, Object value) {
    return new Comparison(operator, operand, createConstant(operand.type(), value));
  }

  /** {@code direction} is 1 for lower ends and -1 for upper ends. */
  private static boolean isAtLeastAsTight(@Nullable End end, @Nullable End other, int direction) {
    if (end == null || other == null) {
      return other == null;
    }
    int order = direction * Integer.signum(BoxedValues.compare(end.value(), other.value()));
    return order > 0 || (order == 0 && (other.isInclusive() || !end.isInclusive()));
  }
}
