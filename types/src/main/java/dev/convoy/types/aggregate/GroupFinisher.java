package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;

/** Computes an aggregate from all rows of one group. */
interface GroupFinisher {
  /** Appends the result over the rows {@code rows} of {@code arguments}, whose vectors are flat. */
  void appendResult(Batch arguments, int[] rows, FlatVector output);
}
