package dev.convoy.types.function;

import dev.convoy.types.SqlType;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The set-returning functions. */
@SuppressWarnings("DoNotCallSuggester")
public final class SetFunctions {
  private SetFunctions() {}

  public static boolean containsFunction(String name) {
    throw new UnsupportedOperationException();
  }

  public static FunctionSignature resolve(String name, List<SqlType> argumentTypes) {
    throw new UnsupportedOperationException();
  }

  public static Iterator<@Nullable Object> createIterator(
      String name,
      SqlType resultType,
      List<@Nullable Object> arguments,
      EvaluationContext context) {
    throw new UnsupportedOperationException();
  }
}
