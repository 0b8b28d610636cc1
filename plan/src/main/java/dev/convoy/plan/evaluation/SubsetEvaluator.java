package dev.convoy.plan.evaluation;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;

/** Evaluates an expression on some rows of a batch. */
record SubsetEvaluator(RowSubset subset, CompiledExpression expression) {
  /**
   * Returns one value for each of the first {@code count} entries of {@code rows}, which ascend.
   */
  Vector evaluate(Batch batch, int[] rows, int count) {
    return expression.evaluate(subset.gatherRows(batch, rows, count));
  }
}
