package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;

/** A conversion. Only an explicit cast truncates text to the length of {@code type}. */
public record Cast(Expression operand, SqlType type, boolean isExplicit) implements Expression {
  @Override
  public List<Expression> getOperands() {
    return List.of(operand);
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Cast(newOperands.getFirst(), type, isExplicit);
  }
}
