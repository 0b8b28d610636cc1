package dev.convoy.plan.expression;

import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import java.util.List;

/**
 * A placeholder stands for a constant that is not NULL, and whose value the optimizer cannot read.
 * It is replaced by that constant before the plan runs.
 */
public final class Placeholders {
  private static final String PREFIX = "$";

  private Placeholders() {}

  public static Call create(int index, SqlType type) {
    return new Call(
        new FunctionSignature(PREFIX + index, List.of(), type, false, true, false), List.of());
  }

  public static boolean isPlaceholder(Expression expression) {
    return expression instanceof Call call && call.function().name().startsWith(PREFIX);
  }

  public static int getIndex(Call placeholder) {
    return Integer.parseInt(placeholder.function().name().substring(PREFIX.length()));
  }
}
