package dev.convoy.plan.evaluation;

import dev.convoy.types.vector.Batch;

/** Evaluates one predicate on batches. */
public interface CompiledFilter {
  /**
   * Writes the ascending indexes of the rows for which the predicate is true to {@code rows}, which
   * has room for all rows, and returns their count.
   */
  int selectRows(Batch batch, int[] rows);
}
