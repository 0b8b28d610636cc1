package dev.convoy.types.vector;

import java.util.Arrays;

/** Groups the row indexes of a batch by partition, keeping their order. Reusable. */
public final class RowPartitioner {
  private final int[] ends;
  private int[] rows = new int[0];

  public RowPartitioner(int partitionCount) {
    ends = new int[partitionCount + 1];
  }

  /**
   * Groups the rows {@code [0, rowCount)}, of which row {@code i} belongs to {@code partitions[i]}.
   */
  public void partitionRows(int[] partitions, int rowCount) {
    if (rows.length < rowCount) {
      rows = new int[rowCount];
    }
    Arrays.fill(ends, 0);
    for (int row = 0; row < rowCount; row++) {
      ends[partitions[row] + 1]++;
    }
    for (int i = 1; i < ends.length; i++) {
      ends[i] += ends[i - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      rows[ends[partitions[row]]++] = row;
    }
  }

  /** Returns the row indexes; those of a partition start at its offset. */
  public int[] getRows() {
    return rows;
  }

  public int getOffset(int partition) {
    return partition == 0 ? 0 : ends[partition - 1];
  }

  public int getRowCount(int partition) {
    return ends[partition] - getOffset(partition);
  }
}
