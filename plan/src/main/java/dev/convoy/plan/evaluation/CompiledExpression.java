package dev.convoy.plan.evaluation;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;

/** Evaluates one expression on batches. */
public interface CompiledExpression {
  /** Returns one value per row, borrowed until the next call and while {@code batch} is valid. */
  Vector evaluate(Batch batch);
}
