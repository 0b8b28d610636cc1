package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import java.util.List;

/**
 * A scalar function or operator. The arguments have the representations of the signature's argument
 * types.
 */
public record Call(FunctionSignature function, List<Expression> arguments) implements Expression {
  @Override
  public SqlType type() {
    return function.resultType();
  }

  @Override
  public List<Expression> getOperands() {
    return arguments;
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return new Call(function, newOperands);
  }
}
