package dev.convoy.types.function;

import dev.convoy.types.SqlType;
import java.util.List;

/** The built-in scalar functions and operators. */
@SuppressWarnings("DoNotCallSuggester")
public final class FunctionRegistry {
  private FunctionRegistry() {}

  public static boolean containsFunction(String name) {
    throw new UnsupportedOperationException();
  }

  public static FunctionSignature resolve(String name, List<SqlType> argumentTypes) {
    throw new UnsupportedOperationException();
  }
}
