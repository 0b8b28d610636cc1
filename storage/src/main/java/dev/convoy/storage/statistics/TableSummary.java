package dev.convoy.storage.statistics;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.storage.segment.DistinctSketch;
import dev.convoy.storage.segment.RowSorter;
import dev.convoy.types.Tag;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The statistics of one table on one shard.
 *
 * @param sample a uniform sample of the rows, as an encoded batch
 * @param nextSegmentId the first segment of the table that did not exist yet
 */
@Tag("TableSummary")
public record TableSummary(
    long rowCount, List<ColumnSummary> columns, byte[] sample, long nextSegmentId) {
  static final int MAX_MERGED_SAMPLE_SIZE = 16_384;
  private static final int MAX_SAMPLE_BYTE_COUNT = 128 * 1024;
  private static final int BUCKET_COUNT = 100;
  static final int MAX_FREQUENT_VALUE_COUNT = 32;
  // Fewer occurrences in a sample say little about a value's frequency.
  private static final int MIN_SAMPLED_OCCURRENCES = 8;
  private static final int MAX_VALUE_LENGTH = 256;
  private static final double MAX_CLUSTERED_RANGE_FRACTION = 0.25;

  /**
   * One column. {@code minimum} and {@code maximum} are stored values of a LONG column.
   *
   * @param blockRangeFraction the mean share of the column's range that one block covers
   */
  @Tag("ColumnSummary")
  public record ColumnSummary(
      byte[] distinctSketch, long minimum, long maximum, double blockRangeFraction) {}

  /**
   * Merges the summaries of all shards of a sharded table, or of one shard of a replicated table.
   */
  public static TableStatistics merge(TableDescriptor table, List<TableSummary> summaries) {
    List<TableSummary> populated =
        summaries.stream().filter(summary -> summary.rowCount() > 0).toList();
    long rowCount = populated.stream().mapToLong(TableSummary::rowCount).sum();
    Batch sample = mergeSamples(table, populated, rowCount);
    if (sample.getRowCount() == 0) {
      return new TableStatistics((double) rowCount, List.of());
    }
    return new TableStatistics(
        (double) rowCount,
        IntStream.range(0, table.columns().size())
            .mapToObj(
                ordinal ->
                    mergeColumn(
                        populated.stream().map(summary -> summary.columns().get(ordinal)).toList(),
                        sample.getVector(ordinal).flatten(),
                        rowCount,
                        table.primaryKey().equals(List.of(ordinal))))
            .toList());
  }

  /** Returns a summary whose sample is thinned to about {@code maxBytes}, or to one row. */
  public TableSummary limitSample(TableDescriptor table, long maxBytes) {
    if (sample.length <= maxBytes) {
      return this;
    }
    Batch rows = BatchCodec.read(new ByteReader(sample), table.getColumnTypes());
    BatchBuilder thinned = new BatchBuilder(table.getColumnTypes());
    appendEvenlySpacedRows(
        rows, Math.max(1, rows.getRowCount() * maxBytes / sample.length), thinned);
    ByteWriter output = new ByteWriter();
    BatchCodec.write(thinned.toBatch(), output);
    return new TableSummary(rowCount, columns, output.toByteArray(), nextSegmentId);
  }

  private static void appendEvenlySpacedRows(Batch rows, long maxRowCount, BatchBuilder target) {
    long count = Math.min(rows.getRowCount(), maxRowCount);
    for (long row = 0; row < count; row++) {
      target.appendRow(rows, (int) (row * rows.getRowCount() / count));
    }
  }

  /** Thins the samples to one sampling rate. */
  private static Batch mergeSamples(
      TableDescriptor table, List<TableSummary> summaries, long rowCount) {
    List<Batch> samples =
        summaries.stream()
            .map(
                summary ->
                    BatchCodec.read(new ByteReader(summary.sample()), table.getColumnTypes()))
            .toList();
    double rate = Math.min(1, (double) MAX_MERGED_SAMPLE_SIZE / rowCount);
    for (int i = 0; i < samples.size(); i++) {
      rate = Math.min(rate, (double) samples.get(i).getRowCount() / summaries.get(i).rowCount());
    }
    BatchBuilder merged = new BatchBuilder(table.getColumnTypes());
    for (int i = 0; i < samples.size(); i++) {
      appendEvenlySpacedRows(
          samples.get(i), Math.round(rate * summaries.get(i).rowCount()), merged);
    }
    return merged.toBatch();
  }

  private static ColumnStatistics mergeColumn(
      List<ColumnSummary> summaries, FlatVector sample, long rowCount, boolean isKey) {
    int sampleSize = sample.getRowCount();
    int[] rows = IntStream.range(0, sampleSize).filter(row -> !sample.isNull(row)).toArray();
    RowSorter.sortRows(sample, rows, 0, rows.length);
    DistinctSketch sketch = new DistinctSketch();
    summaries.forEach(summary -> sketch.addSketch(summary.distinctSketch()));
    double nonNullFraction = (double) rows.length / sampleSize;
    double distinctCount =
        isKey
            ? (double) rowCount
            : Math.min(Math.rint(sketch.getEstimate()), Math.max(1, rowCount * nonNullFraction));
    List<Object> bounds = new ArrayList<>();
    int bucketCount = Math.clamp(rows.length - 1L, 1, BUCKET_COUNT);
    for (int i = 0; rows.length > 0 && i <= bucketCount; i++) {
      Object value =
          requireNonNull(sample.getValue(rows[(int) ((rows.length - 1L) * i / bucketCount)]));
      bounds.add(
          value instanceof String text && isLong(text)
              ? text.substring(0, text.offsetByCodePoints(0, MAX_VALUE_LENGTH / 2))
              : value);
    }
    if (sample instanceof LongVector && !bounds.isEmpty()) {
      bounds.set(
          0,
          LongVector.toBoxed(
              sample.getType(),
              summaries.stream().mapToLong(ColumnSummary::minimum).min().orElseThrow()));
      bounds.set(
          bucketCount,
          LongVector.toBoxed(
              sample.getType(),
              summaries.stream().mapToLong(ColumnSummary::maximum).max().orElseThrow()));
    }
    double averageByteCount =
        sample instanceof BytesVector text
            ? (double) text.getOffsets()[sampleSize] / Math.max(1, rows.length)
            : Long.BYTES;
    boolean isClustered =
        summaries.stream().mapToDouble(ColumnSummary::blockRangeFraction).average().orElse(1)
            <= MAX_CLUSTERED_RANGE_FRACTION;
    int minOccurrenceCount = sampleSize >= rowCount ? 2 : MIN_SAMPLED_OCCURRENCES;
    return new ColumnStatistics(
        distinctCount,
        1 - nonNullFraction,
        averageByteCount,
        bounds,
        findFrequentValues(sample, rows, minOccurrenceCount, distinctCount),
        isClustered,
        encodeSample(sample));
  }

  /**
   * Returns evenly spaced rows of {@code sample} as one batch, or nothing if they are too large to
   * replicate.
   */
  private static byte[] encodeSample(FlatVector sample) {
    int rowCount = Math.min(sample.getRowCount(), Batch.MAX_ROW_COUNT);
    Batch source = new Batch(sample.getRowCount(), sample);
    BatchBuilder thinned = new BatchBuilder(List.of(sample.getType()));
    for (int row = 0; row < rowCount; row++) {
      thinned.appendRow(source, row * sample.getRowCount() / rowCount);
    }
    ByteWriter encoded = new ByteWriter();
    BatchCodec.write(thinned.toBatch(), encoded);
    return encoded.getSize() > MAX_SAMPLE_BYTE_COUNT ? new byte[0] : encoded.toByteArray();
  }

  private static boolean isLong(Object value) {
    return value instanceof String text && text.length() > MAX_VALUE_LENGTH;
  }

  /**
   * Returns all repeated values of a column with few values, else those that are clearly above the
   * mean frequency.
   */
  private static List<ColumnStatistics.FrequentValue> findFrequentValues(
      FlatVector sample, int[] sortedRows, int minOccurrenceCount, double distinctCount) {
    double threshold =
        Math.max(
            minOccurrenceCount,
            distinctCount <= MAX_FREQUENT_VALUE_COUNT ? 0 : 2 * sortedRows.length / distinctCount);
    List<ColumnStatistics.FrequentValue> values = new ArrayList<>();
    for (int start = 0, end; start < sortedRows.length; start = end) {
      end = start + 1;
      while (end < sortedRows.length
          && sample.compareRows(sortedRows[start], sample, sortedRows[end]) == 0) {
        end++;
      }
      Object value = requireNonNull(sample.getValue(sortedRows[start]));
      if (end - start >= threshold && !isLong(value)) {
        values.add(
            new ColumnStatistics.FrequentValue(
                value, (double) (end - start) / sample.getRowCount()));
      }
    }
    return values.stream()
        .sorted(Comparator.comparingDouble(ColumnStatistics.FrequentValue::fraction).reversed())
        .limit(MAX_FREQUENT_VALUE_COUNT)
        .toList();
  }
}
