package dev.convoy.cluster;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;

/** Turns the SQL text of a partial index's predicate into an expression. */
@FunctionalInterface
public interface PredicateBinder {
  /**
   * Returns the predicate of {@code index}. The result depends only on the arguments, and is
   * cached.
   *
   * @param columns represents the columns of {@code table}, by ordinal
   */
  Expression bindPredicate(TableDescriptor table, IndexDescriptor index, List<Column> columns);
}
