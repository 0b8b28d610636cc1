package dev.convoy.execution.join;

import dev.convoy.types.vector.Batch;

/** One batch of candidate pairs of a probe row and a build row. */
final class RowPairs {
  final int[] probeRows = new int[Batch.MAX_ROW_COUNT];
  final int[] buildRows = new int[Batch.MAX_ROW_COUNT];
  int count;

  /** Keeps the pairs at the ascending {@code indexes[0, newCount)}. */
  void retainPairs(int[] indexes, int newCount) {
    for (int i = 0; newCount < count && i < newCount; i++) {
      probeRows[i] = probeRows[indexes[i]];
      buildRows[i] = buildRows[indexes[i]];
    }
    count = newCount;
  }
}
