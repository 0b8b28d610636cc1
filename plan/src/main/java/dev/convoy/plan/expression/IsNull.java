package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/** IS NULL. */
public record IsNull(Expression operand) implements Expression {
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
    return new IsNull(newOperands.getFirst());
  }
}
