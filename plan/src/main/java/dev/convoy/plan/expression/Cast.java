package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import dev.convoy.types.function.CastMode;
import java.util.List;

/** A conversion of {@code operand} to {@code type}. */
public record Cast(Expression operand, SqlType type, CastMode mode) implements Expression {
  public Cast(Expression operand, SqlType type, boolean isExplicit) {
    this(operand, type, isExplicit ? CastMode.EXPLICIT : CastMode.IMPLICIT);
  }

  public boolean isExplicit() {
    return mode == CastMode.EXPLICIT;
  }

  @Override
  public List<Expression> getOperands() {
    return List.of(operand);
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Cast(newOperands.getFirst(), type, mode);
  }
}
