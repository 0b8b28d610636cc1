package dev.convoy.storage.compaction;

import dev.convoy.runtime.Limits;
import dev.convoy.storage.table.StoredSegment;

/**
 * A segment that may be merged.
 *
 * @param fill its share of the limits of one job
 * @param firstDay with {@code lastDay}, the range of the column that it is ordered by, in days if
 *     that is a time
 * @param collectableRowCount its rows that no snapshot sees
 */
record MergeCandidate(
    StoredSegment stored, double fill, long firstDay, long lastDay, int collectableRowCount) {
  static final double SMALL_FILL = 0.33;
  private static final int MIN_COLLECTABLE_ROW_COUNT = 64;

  boolean isSmall() {
    return fill < SMALL_FILL;
  }

  double getSurvivingFill() {
    return fill - fill * collectableRowCount / stored.segment().getRowCount();
  }

  boolean hasCollectablePercent(int percent) {
    int rowCount = stored.segment().getRowCount();
    return collectableRowCount
        >= Math.min(
            rowCount,
            Math.max(
                Limits.getLimit("collectable rows", 1, MIN_COLLECTABLE_ROW_COUNT),
                (long) rowCount * percent / 100));
  }
}
