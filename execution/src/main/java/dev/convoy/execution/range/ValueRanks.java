package dev.convoy.execution.range;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.sort.RowOrder;
import dev.convoy.execution.sort.RowSorter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;

/**
 * Numbers the distinct values of sort keys from 0. {@code representatives[r]} is a row with rank r.
 */
record ValueRanks(int[] ranks, int[] representatives) {
  static ValueRanks compute(Batch rows, RowOrder order, OperatorContext context) {
    int[] sorted = RowSorter.sortRows(rows, order, context);
    FlatVector[] keys = order.getKeyVectors(rows);
    int[] ranks = new int[sorted.length];
    int rankCount = 0;
    for (int row : sorted) {
      if (rankCount == 0 || order.compareRows(keys, row, keys, sorted[rankCount - 1]) != 0) {
        sorted[rankCount++] = row;
      }
      ranks[row] = rankCount - 1;
    }
    return new ValueRanks(ranks, Arrays.copyOf(sorted, rankCount));
  }
}
