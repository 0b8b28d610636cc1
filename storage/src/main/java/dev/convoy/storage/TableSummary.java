package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import java.util.List;

/**
 * The statistics of one table on one shard.
 *
 * @param sample a uniform sample of the rows, as an encoded batch
 */
@SuppressWarnings("DoNotCallSuggester")
public record TableSummary(long rowCount, List<ColumnSummary> columns, byte[] sample) {
  /**
   * One column. {@code minimum} and {@code maximum} are stored values of a LONG column.
   *
   * @param blockRangeFraction the mean share of the column's range that one block covers
   */
  public record ColumnSummary(
      byte[] distinctSketch, long minimum, long maximum, double blockRangeFraction) {}

  /**
   * Merges the summaries of all shards of a sharded table, or of one shard of a replicated table.
   */
  public static TableStatistics merge(TableDescriptor table, List<TableSummary> summaries) {
    throw new UnsupportedOperationException();
  }
}
