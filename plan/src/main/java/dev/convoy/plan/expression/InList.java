package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/** IN over a list of constants, which have the operand's representation and may be NULL. */
public record InList(Expression operand, List<Constant> values) implements Expression {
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
    return new InList(newOperands.getFirst(), values);
  }
}
