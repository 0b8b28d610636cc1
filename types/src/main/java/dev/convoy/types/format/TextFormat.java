package dev.convoy.types.format;

import dev.convoy.types.SqlType;
import dev.convoy.types.function.EvaluationContext;

/** The text form of values. */
@SuppressWarnings("DoNotCallSuggester")
public final class TextFormat {
  private TextFormat() {}

  public static Object parse(SqlType type, String text, EvaluationContext context) {
    throw new UnsupportedOperationException();
  }

  public static String format(SqlType type, Object value, EvaluationContext context) {
    throw new UnsupportedOperationException();
  }

  public static ValueParser createParser(SqlType type, EvaluationContext context) {
    throw new UnsupportedOperationException();
  }
}
