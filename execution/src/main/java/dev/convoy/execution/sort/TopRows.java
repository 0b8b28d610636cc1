package dev.convoy.execution.sort;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;

/** The first rows of each key among the rows added so far. */
interface TopRows {
  void addBatch(Batch batch);

  /** Returns the kept rows, those of each key together and in order. */
  BatchSource finish();

  long getRetainedBytes();
}
