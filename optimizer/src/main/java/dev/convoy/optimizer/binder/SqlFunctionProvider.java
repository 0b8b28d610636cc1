package dev.convoy.optimizer.binder;

import dev.convoy.types.format.ObjectNames;
import java.util.Optional;

/**
 * Supplies the functions that depend on the session or the catalog, such as {@code current_user}
 * (also for its key word), {@code current_setting} and {@code format_type}. They take precedence
 * over built-in functions.
 */
@FunctionalInterface
public interface SqlFunctionProvider {
  SqlFunctionProvider NONE = (name, argumentCount) -> Optional.empty();

  Optional<SqlFunction> findFunction(String name, int argumentCount);

  /** Returns the names that casts from and to types such as regclass use. */
  default ObjectNames getObjectNames() {
    return ObjectNames.NONE;
  }
}
