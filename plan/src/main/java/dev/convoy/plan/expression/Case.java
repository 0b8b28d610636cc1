package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * A searched CASE: {@code operands} are condition and result pairs, then the ELSE result. A branch
 * is evaluated only on its rows.
 */
public record Case(List<Expression> operands) implements Expression {
  @Override
  public SqlType type() {
    return operands.getLast().type();
  }

  @Override
  public List<Expression> getOperands() {
    return operands;
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Case(newOperands);
  }
}
