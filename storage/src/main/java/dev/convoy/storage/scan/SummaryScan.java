package dev.convoy.storage.scan;

import dev.convoy.storage.segment.RunSummarizer;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns the stored runs of a scan, and then computes runs from the rows that those do not cover.
 */
public final class SummaryScan implements BatchSource {
  private final Supplier<@Nullable Batch> storedRuns;
  private final BatchSource remainingRows;
  private final List<Statistic> statistics;
  private @Nullable RunSummarizer summarizer;

  private SummaryScan(
      Supplier<@Nullable Batch> storedRuns, BatchSource remainingRows, List<Statistic> statistics) {
    this.storedRuns = storedRuns;
    this.remainingRows = remainingRows;
    this.statistics = statistics;
  }

  /**
   * Takes over the unread {@code scan}, and returns {@code statistics} of its output columns for
   * runs of its rows. Any number of runs may have equal keys.
   */
  public static BatchSource open(BatchSource scan, List<Statistic> statistics) {
    return new SummaryScan(
        scan instanceof TableScan tableScan ? tableScan.detachStoredRuns(statistics) : () -> null,
        scan,
        statistics);
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch runs = storedRuns.get();
    Batch rows = runs == null ? remainingRows.readBatch() : null;
    if (rows == null) {
      return runs;
    }
    if (summarizer == null) {
      summarizer = new RunSummarizer(statistics, rows.getTypes());
    }
    return summarizer.summarizeRuns(rows);
  }

  @Override
  public void close() {
    remainingRows.close();
  }
}
