package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Expression;
import dev.convoy.types.format.ObjectNames;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the functions that depend on the session or the catalog, such as {@code current_user}
 * (also for its key word), {@code current_setting} and {@code format_type}. They take precedence
 * over built-in functions.
 */
@FunctionalInterface
public interface SqlFunctionProvider {
  SqlFunctionProvider NONE = (name, argumentCount) -> Optional.empty();

  Optional<SqlFunction> findFunction(String name, int argumentCount);

  /** Returns what replaces each call of {@code name} without arguments, or null. */
  default @Nullable Expression findValue(String name) {
    return null;
  }

  /** Returns the provider for the body of a function with SET search_path = {@code schemas}. */
  default SqlFunctionProvider withSearchPath(List<String> schemas) {
    return this;
  }

  /** Returns the names that casts from and to types such as regclass use. */
  default ObjectNames getObjectNames() {
    return ObjectNames.NONE;
  }

  /**
   * Returns the text of the custom parameter {@code name}, which is NULL if it is undefined.
   * Returns null for other parameters, unless a function's SET clause overrides the session's.
   */
  default @Nullable Expression findSetting(String name) {
    return null;
  }
}
