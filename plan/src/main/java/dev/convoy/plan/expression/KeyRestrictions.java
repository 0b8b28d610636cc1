package dev.convoy.plan.expression;

import java.util.List;

/** Recognizes the conjuncts that restrict a column to listed values. */
public final class KeyRestrictions {
  private KeyRestrictions() {}

  /** Returns the values to which {@code conjunct} restricts {@code key}; none if it does not. */
  public static List<Constant> findValues(Expression conjunct, Column key) {
    return switch (conjunct) {
      case Comparison(var operator, Column column, Constant value)
          when operator == ComparisonOperator.EQUAL && column.equals(key) ->
          List.of(value);
      case Comparison(var operator, Constant value, Column column)
          when operator == ComparisonOperator.EQUAL && column.equals(key) ->
          List.of(value);
      case InList(Column column, List<Constant> values) when column.equals(key) -> values;
      default -> List.of();
    };
  }

  /** As {@link #findValues}, but the value may also be a {@link Parameter}. */
  public static List<? extends Expression> findOperands(Expression conjunct, Column key) {
    return conjunct instanceof Comparison(var operator, Column column, Parameter value)
            && operator == ComparisonOperator.EQUAL
            && column.equals(key)
        ? List.of(value)
        : findValues(conjunct, key);
  }
}
