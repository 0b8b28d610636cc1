package dev.convoy.optimizer.binder;

import java.util.Optional;

/**
 * Supplies the functions that depend on the session or the catalog, such as {@code current_user}
 * (also for its key word), {@code current_setting} and {@code format_type}. They take precedence
 * over built-in functions.
 *
 * <p>The type {@code oid} is bigint. A cast of text to {@code regclass} calls {@code
 * regclassin(text)}, which returns the oid, and a cast of an integer calls {@code
 * regclassout(bigint)}, which returns the name; likewise for the other {@code reg} types.
 */
@FunctionalInterface
public interface SqlFunctionProvider {
  SqlFunctionProvider NONE = (name, argumentCount) -> Optional.empty();

  Optional<SqlFunction> findFunction(String name, int argumentCount);
}
