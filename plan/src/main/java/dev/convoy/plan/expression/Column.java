package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of a plan, and a reference to it. {@code id} is unique in a query; {@code name} is for
 * display.
 */
public record Column(int id, String name, SqlType type) implements Expression {
  @Override
  public List<Expression> getOperands() {
    return List.of();
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return this;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Column column && column.id == id;
  }

  @Override
  public int hashCode() {
    return id;
  }
}
