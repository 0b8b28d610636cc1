package dev.convoy.plan.expression;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;

/** Decides whether an expression gives equal results in all statements with one time zone. */
public final class Repeatability {
  private Repeatability() {}

  public static boolean isRepeatable(Expression expression) {
    return !Expressions.containsMatch(expression, Repeatability::variesByStatement);
  }

  /**
   * Returns whether {@code node} itself, whatever its operands, is volatile or may read the clock:
   * now() and its relatives, age(x), and casts of words such as 'today'.
   */
  public static boolean variesByStatement(Expression node) {
    return (node instanceof Call call
            && (call.function().isVolatile()
                || call.arguments().isEmpty()
                || call.function().name().equals("age")))
        || (node instanceof Cast cast
            && mayHoldText(cast.operand().type())
            && cast.type().getPhysicalType() != PhysicalType.TEXT);
  }

  private static boolean mayHoldText(SqlType type) {
    return type.getPhysicalType() == PhysicalType.TEXT || type.elementType() != null;
  }
}
