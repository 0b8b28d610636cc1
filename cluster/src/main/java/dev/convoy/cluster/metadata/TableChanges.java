package dev.convoy.cluster.metadata;

/** A table's rows, and those inserted or deleted since its statistics were last set. */
public record TableChanges(long rowCount, long changedRowCount) {
  /** Fewer changes are not worth a summary of the new rows. */
  public static final long MIN_CHANGED_ROW_COUNT = 4096;

  /**
   * Returns whether the whole table must be analyzed, if {@code earlierCount} further rows have
   * changed between its last analysis and its last statistics.
   */
  public boolean needsAnalysis(long earlierCount) {
    return earlierCount + changedRowCount > TableState.STALE_FRACTION * rowCount;
  }
}
