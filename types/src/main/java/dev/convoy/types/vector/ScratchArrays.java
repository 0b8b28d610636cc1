package dev.convoy.types.vector;

/**
 * Sizes the arrays that an operator reuses for each batch, so that a query of a few rows does not
 * allocate them for a full one.
 */
public final class ScratchArrays {
  private static final int SMALL_ROW_COUNT = 128;

  private ScratchArrays() {}

  /**
   * Returns a length for at least {@code rowCount} rows. An array grows at most once within a
   * batch's size.
   */
  public static int getCapacity(int rowCount) {
    return rowCount <= SMALL_ROW_COUNT ? SMALL_ROW_COUNT : Math.max(rowCount, Batch.MAX_ROW_COUNT);
  }

  /** Returns {@code array} if it holds {@code rowCount} elements, and else a new one of zeros. */
  public static int[] reserveRows(int[] array, int rowCount) {
    return array.length >= rowCount ? array : new int[getCapacity(rowCount)];
  }

  public static long[] reserveRows(long[] array, int rowCount) {
    return array.length >= rowCount ? array : new long[getCapacity(rowCount)];
  }
}
