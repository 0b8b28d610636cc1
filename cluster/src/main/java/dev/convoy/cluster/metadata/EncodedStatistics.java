package dev.convoy.cluster.metadata;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.types.io.RecordCodec;
import java.util.List;

/**
 * Table statistics as the metadata group keeps them. It passes the columns on without decoding
 * them, and their format is not part of the stored format: statistics can be collected again.
 */
public record EncodedStatistics(long rowCount, byte[] encodedColumns) {
  static final EncodedStatistics EMPTY = new EncodedStatistics(0, new byte[0]);

  private record Columns(List<ColumnStatistics> columns) {}

  public static EncodedStatistics encode(TableStatistics statistics) {
    return new EncodedStatistics(
        (long) statistics.rowCount(), RecordCodec.encode(new Columns(statistics.columns())));
  }

  EncodedStatistics withRowCount(long newRowCount) {
    return new EncodedStatistics(newRowCount, encodedColumns);
  }

  /** Leaves out columns that were never collected, or that another release has encoded. */
  TableStatistics decode() {
    try {
      return new TableStatistics(
          (double) rowCount, RecordCodec.decode(encodedColumns, Columns.class).columns());
    } catch (RuntimeException e) {
      return new TableStatistics((double) rowCount, List.of());
    }
  }
}
