package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ViewDescriptor;
import org.jspecify.annotations.Nullable;

/** Is told each table and view that a statement names in a FROM clause. */
public interface ReadListener {
  /**
   * {@code enclosingView} is the view whose definition has the name, or null for the statement
   * itself.
   */
  void handleRead(String schema, String name, @Nullable ViewDescriptor enclosingView);
}
