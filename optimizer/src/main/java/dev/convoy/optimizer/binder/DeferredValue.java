package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import org.jspecify.annotations.Nullable;

/** The source of columns that a bound expression reads and that no plan node produces yet. */
sealed interface DeferredValue {
  /**
   * A subquery, to become the right input of an Apply of kind SINGLE or, with {@code mark}, MARK.
   */
  record Subplan(PlanNode plan, @Nullable Mark mark) implements DeferredValue {}

  /** An expression that is read more than once and must be evaluated only once. */
  record Shared(Expression expression) implements DeferredValue {}
}
