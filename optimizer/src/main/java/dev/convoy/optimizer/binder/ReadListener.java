package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Is told each table and view that a statement names in a FROM clause, and each user's type or
 * function that it uses.
 */
public interface ReadListener {
  /** Checks no privilege, so the plan must not run for a role. */
  ReadListener NONE = (_, _, _) -> {};

  /**
   * {@code enclosingView} is the view whose definition has the name, or null for the statement
   * itself.
   */
  void handleRead(String schema, String name, @Nullable ViewDescriptor enclosingView);

  /** As {@link #handleRead}, for a name in a policy, whose schema its author has looked up. */
  default void handlePolicyRead(
      String schema, String name, @Nullable ViewDescriptor enclosingView) {
    handleRead(schema, name, enclosingView);
  }

  /** Receives the schema of a sequence that the statement names in a literal. */
  default void handleSchemaUse(String schema) {}

  /**
   * Returns what receives the ordinal of each column that the statement reads of a relation, also
   * of the target of a write. Null spares tracking the columns.
   */
  default @Nullable IntConsumer findColumnListener(
      String schema, String name, @Nullable ViewDescriptor enclosingView) {
    return null;
  }
}
