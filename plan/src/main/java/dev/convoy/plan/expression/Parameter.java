package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a constant whose value the plan does not contain. The argument with {@code index}
 * replaces it before the plan runs. The optimizer assumes that this argument is not NULL.
 *
 * @param sample a typical value, or null. Only estimates may depend on it.
 */
public record Parameter(int index, SqlType type, @Nullable Object sample) implements Expression {
  public Parameter(int index, SqlType type) {
    this(index, type, null);
  }

  @Override
  public List<Expression> getOperands() {
    return List.of();
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return this;
  }
}
