package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/** Three-valued AND. An operand is evaluated only on the rows for which no earlier one is false. */
public record And(List<Expression> operands) implements Expression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public List<Expression> getOperands() {
    return operands;
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new And(newOperands);
  }
}
