package dev.convoy.execution.join;

import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One batch of candidate pairs of a probe row and a build row. */
final class RowPairs {
  private static final int[] ROW_NUMBERS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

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

  /** Returns whether {@code rows[0, count)} are all of {@code rowCount} rows, in order. */
  static boolean isIdentity(int[] rows, int count, int rowCount) {
    return Arrays.equals(rows, 0, count, ROW_NUMBERS, 0, rowCount);
  }

  /**
   * Pairs each probe row that has a group with the only row of that group, whose number is the
   * group id.
   */
  void setUniqueMatches(int[] groupIds, int rowCount) {
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      signs |= groupIds[row];
    }
    if (signs >= 0) {
      System.arraycopy(ROW_NUMBERS, 0, probeRows, 0, rowCount);
      System.arraycopy(groupIds, 0, buildRows, 0, rowCount);
      count = rowCount;
      return;
    }
    int matchCount = 0;
    for (int row = 0; row < rowCount; row++) {
      probeRows[matchCount] = row;
      buildRows[matchCount] = groupIds[row];
      matchCount += ~groupIds[row] >>> 31;
    }
    count = matchCount;
  }
}
