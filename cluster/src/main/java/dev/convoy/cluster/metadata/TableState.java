package dev.convoy.cluster.metadata;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import org.jspecify.annotations.Nullable;

/**
 * What the commit log knows of one table's rows.
 *
 * @param version the last commit that changed them
 * @param changedRowCount the rows inserted or deleted since the statistics were collected
 * @param statisticsIndex the metadata entry that last changed {@code statistics}, or 0
 * @param replacementVersion the last commit that copied the table and reassigned its name, or null
 */
@Tag("TableState")
record TableState(
    long version,
    long rowCount,
    long changedRowCount,
    EncodedStatistics statistics,
    long statisticsIndex,
    @Appended @Nullable Long replacementVersion) {
  static final TableState EMPTY = new TableState(0, 0, 0, EncodedStatistics.EMPTY, 0, null);

  /** The relative change at which estimates are worth invalidating cached plans for. */
  static final double STALE_FRACTION = 0.1;

  /** Also refreshes the estimated row count, so that it is right before the table is analyzed. */
  TableState withChange(
      long insertedRowCount, long deletedRowCount, long commitVersion, long index) {
    long newRowCount = rowCount + insertedRowCount - deletedRowCount;
    long newChangedRowCount = changedRowCount + insertedRowCount + deletedRowCount;
    if (statisticsIndex > 0
        && Math.abs(newRowCount - statistics.rowCount())
            <= 2 * STALE_FRACTION * statistics.rowCount()) {
      return new TableState(
          commitVersion,
          newRowCount,
          newChangedRowCount,
          statistics,
          statisticsIndex,
          replacementVersion);
    }
    return new TableState(
        commitVersion,
        newRowCount,
        newChangedRowCount,
        statistics.withRowCount(newRowCount),
        index,
        replacementVersion);
  }

  /** Rows that {@code newStatistics} has not seen still count as changed. */
  TableState withStatistics(EncodedStatistics newStatistics, long analyzedVersion, long index) {
    long unseenRowCount =
        analyzedVersion >= version ? 0 : Math.abs(rowCount - newStatistics.rowCount());
    return new TableState(
        version,
        rowCount,
        unseenRowCount,
        newStatistics.withRowCount(rowCount),
        index,
        replacementVersion);
  }

  TableState withReducedStatistics(long index) {
    return new TableState(
        version, rowCount, changedRowCount, statistics.reduceDetail(), index, replacementVersion);
  }

  TableState withReplacement(long commitVersion) {
    return new TableState(
        version, rowCount, changedRowCount, statistics, statisticsIndex, commitVersion);
  }

  boolean isReplacedAfter(long snapshotVersion) {
    return replacementVersion != null && replacementVersion > snapshotVersion;
  }

  TableChanges getChanges() {
    return new TableChanges(rowCount, changedRowCount);
  }

  boolean hasStaleStatistics() {
    return changedRowCount > STALE_FRACTION * rowCount;
  }
}
