package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A boxed value. */
@Tag("Constant")
public record Constant(SqlType type, @Nullable Object value) implements Expression {
  public static final Constant TRUE = new Constant(SqlType.BOOLEAN, true);
  public static final Constant FALSE = new Constant(SqlType.BOOLEAN, false);

  @Override
  public List<Expression> getOperands() {
    return List.of();
  }

  @Override
  public Expression withOperands(List<Expression> newOperands) {
    return this;
  }
}
