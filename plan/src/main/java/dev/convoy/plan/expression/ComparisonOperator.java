package dev.convoy.plan.expression;

/** The SQL comparisons, which give NULL for a NULL operand, and the two null-safe equalities. */
public enum ComparisonOperator {
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  /** IS NOT DISTINCT FROM. */
  NOT_DISTINCT,
  /** As NOT_DISTINCT, but also tells 1.0 from 1.00, 0 from -0 and 1 month from 30 days. */
  IDENTICAL;

  /** Returns the operator that gives the same result with the operands exchanged. */
  public ComparisonOperator commute() {
    return switch (this) {
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      case EQUAL, NOT_EQUAL, NOT_DISTINCT, IDENTICAL -> this;
    };
  }

  /** Returns whether {@code a operator b} bounds a from below. */
  public boolean isLowerBound() {
    return this == GREATER || this == GREATER_OR_EQUAL;
  }

  /** Returns whether {@code a operator b} bounds a from above. */
  public boolean isUpperBound() {
    return this == LESS || this == LESS_OR_EQUAL;
  }

  public boolean isNullSafe() {
    return this == NOT_DISTINCT || this == IDENTICAL;
  }
}
