package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * Compares two operands that have the same representation ({@link SqlType#hasSameRepresentation}).
 */
public record Comparison(ComparisonOperator operator, Expression left, Expression right)
    implements Expression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public List<Expression> getOperands() {
    return List.of(left, right);
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Comparison(operator, newOperands.get(0), newOperands.get(1));
  }
}
