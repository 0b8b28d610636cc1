package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/** Three-valued NOT. */
public record Not(Expression operand) implements Expression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public List<Expression> getOperands() {
    return List.of(operand);
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Not(newOperands.getFirst());
  }
}
