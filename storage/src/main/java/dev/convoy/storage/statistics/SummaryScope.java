package dev.convoy.storage.statistics;

/**
 * Selects the rows that a {@link TableSummary} describes: the segments from {@code firstSegmentId}
 * on, and the recent rows.
 */
public record SummaryScope(long firstSegmentId, int maxSampleSize) {
  private static final int MAX_SAMPLE_SIZE = 2048;
  private static final int MIN_SAMPLE_SIZE = 64;

  public static final SummaryScope WHOLE_TABLE = new SummaryScope(0, MAX_SAMPLE_SIZE);

  /** The samples of all {@code shardCount} shards together are as large as a merged one. */
  public static SummaryScope selectNewRows(long firstSegmentId, int shardCount) {
    return new SummaryScope(
        firstSegmentId,
        Math.clamp(
            TableSummary.MAX_MERGED_SAMPLE_SIZE / shardCount, MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE));
  }

  boolean isWholeTable() {
    return firstSegmentId == 0;
  }
}
