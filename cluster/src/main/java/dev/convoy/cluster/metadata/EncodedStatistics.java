package dev.convoy.cluster.metadata;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Table statistics as the metadata group keeps them. It passes the columns on without decoding
 * them, and their format is not part of the stored format: statistics can be collected again.
 */
@Tag("EncodedStatistics")
public record EncodedStatistics(long rowCount, byte[] encodedColumns) {
  static final EncodedStatistics EMPTY = new EncodedStatistics(0, new byte[0]);

  private static final int MAX_BYTES = 4 << 20;

  @Tag("Columns")
  private record Columns(
      List<ColumnStatistics> columns, @Appended TableStatistics.@Nullable Analysis analysis) {}

  public static EncodedStatistics encode(TableStatistics statistics) {
    EncodedStatistics encoded = encodeFully(statistics);
    while (encoded.getByteCount() > MAX_BYTES) {
      encoded = encoded.reduceDetail();
    }
    return encoded;
  }

  private static EncodedStatistics encodeFully(TableStatistics statistics) {
    return new EncodedStatistics(
        (long) statistics.rowCount(),
        RecordCodec.encode(new Columns(statistics.columns(), statistics.analysis())));
  }

  int getByteCount() {
    return encodedColumns.length;
  }

  /**
   * Drops the new rows, or else the samples, or else the histograms and frequent values, or else
   * the columns.
   */
  EncodedStatistics reduceDetail() {
    TableStatistics statistics = decode();
    TableStatistics.Analysis analysis = statistics.analysis();
    List<ColumnStatistics> columns = statistics.columns();
    if (analysis != null && !analysis.newRows().columns().isEmpty()) {
      return encodeFully(
          new TableStatistics(
              (double) rowCount, columns, analysis.withNewRows(TableStatistics.NewRows.NONE)));
    }
    boolean hasSamples = columns.stream().anyMatch(column -> column.sample().length > 0);
    EncodedStatistics reduced =
        encodeFully(
            new TableStatistics(
                (double) rowCount,
                columns.stream().map(column -> reduceColumn(column, hasSamples)).toList(),
                analysis));
    return reduced.getByteCount() < getByteCount() ? reduced : EMPTY.withRowCount(rowCount);
  }

  /** Always keeps the minimum, the maximum and the most frequent value, which reveals skew. */
  private static ColumnStatistics reduceColumn(ColumnStatistics column, boolean keepsHistogram) {
    List<Object> bounds = column.histogramBounds();
    return new ColumnStatistics(
        column.distinctCount(),
        column.nullFraction(),
        column.averageByteCount(),
        keepsHistogram || bounds.size() <= 2
            ? bounds
            : List.of(bounds.getFirst(), bounds.getLast()),
        keepsHistogram
            ? column.frequentValues()
            : column.frequentValues().stream().limit(1).toList(),
        column.isClustered());
  }

  EncodedStatistics withRowCount(long newRowCount) {
    return new EncodedStatistics(newRowCount, encodedColumns);
  }

  /** Leaves out columns that were never collected, or that another release has encoded. */
  TableStatistics decode() {
    try {
      Columns decoded = RecordCodec.decode(encodedColumns, Columns.class);
      return new TableStatistics((double) rowCount, decoded.columns(), decoded.analysis());
    } catch (RuntimeException e) {
      return new TableStatistics((double) rowCount, List.of());
    }
  }
}
