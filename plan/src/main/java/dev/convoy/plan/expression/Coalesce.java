package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * The first non-NULL operand. An operand is evaluated only on the rows for which all earlier ones
 * are NULL.
 */
public record Coalesce(List<Expression> operands) implements Expression {
  @Override
  public SqlType type() {
    return operands.getFirst().type();
  }

  @Override
  public List<Expression> getOperands() {
    return operands;
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Coalesce(newOperands);
  }
}
