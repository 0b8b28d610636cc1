package dev.convoy.storage.segment;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.IntervalVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.ObjectVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes segments. Equal input gives equal bytes. */
public final class SegmentWriter {
  private SegmentWriter() {}

  /**
   * Returns about how many bytes {@code rows} take as flat vectors. It depends only on their
   * values.
   */
  public static long estimateDecodedBytes(Batch rows) {
    long byteCount = 0;
    for (int i = 0; i < rows.getColumnCount(); i++) {
      byteCount += estimateDecodedBytes(rows.getVector(i).flatten(), 0, rows.getRowCount());
    }
    return byteCount;
  }

  /** As {@link #estimateDecodedBytes(Batch)}, for the rows {@code [start, end)} of one column. */
  public static long estimateDecodedBytes(FlatVector vector, int start, int end) {
    long rowCount = (long) end - start;
    return switch (vector) {
      case BytesVector text -> 4 * rowCount + text.getOffsets()[end] - text.getOffsets()[start];
      case ObjectVector arrays when arrays.getType().kind() == TypeKind.ARRAY ->
          BatchSizes.measureRows(arrays, start, end);
      case ObjectVector _, IntervalVector _ -> 48 * rowCount;
      case NumericVector numerics -> BatchSizes.measureRows(numerics, start, end);
      case FlatVector _ -> 8 * rowCount;
    };
  }

  /**
   * Appends a segment to the empty {@code output}.
   *
   * @param rows at least one row: the table's columns, the row ids and the commit versions
   * @param rowIdRanges a superset of the row ids, as a few ranges
   * @param table the stored columns
   */
  public static void writeSegment(
      Batch rows,
      RowLayout layout,
      ValueSet rowIdRanges,
      TableDescriptor table,
      SegmentFormat format,
      ByteWriter output) {
    boolean isIndexed = format != SegmentFormat.UNINDEXED;
    ColumnWriter writer = new ColumnWriter(layout, isIndexed, output);
    List<ColumnHeader> columns = new ArrayList<>();
    SubkeySummaries subkeys = new SubkeySummaries(layout);
    int valueCount = rows.getColumnCount() - 2;
    double[] distinctCounts = new double[valueCount];
    for (int i = 0; i < rows.getColumnCount(); i++) {
      ColumnWriter.Role role =
          i < valueCount
              ? ColumnWriter.Role.VALUE
              : i == valueCount ? ColumnWriter.Role.ROW_ID : ColumnWriter.Role.VERSION;
      columns.add(writer.writeColumn(rows.getVector(i).flatten(), role));
      if (role == ColumnWriter.Role.VALUE) {
        distinctCounts[i] = columns.getLast().hasNulls() ? 0 : writer.getDistinctCount();
        subkeys.offerColumn(
            i, rows.getVector(i).getType(), columns.getLast(), writer.getColumnCodes());
      }
    }
    List<FlatVector> values =
        IntStream.range(0, valueCount).mapToObj(i -> rows.getVector(i).flatten()).toList();
    List<Inversions> inversions = Inversions.writeAll(values, columns, layout, output);
    KeySummary summary = KeySummary.write(values, layout, output);
    List<KeySummary> summaries =
        ImmutableLists.concatenate(List.of(summary), subkeys.writeAll(values, summary, output));
    List<PositionIndex> indexes =
        isIndexed
            ? new PositionIndexWriter(layout, output)
                .writeIndexes(table, rows, columns, distinctCounts)
            : List.of();
    List<WholeKeyIndex> wholeKeyIndexes =
        format == SegmentFormat.SECTIONED
            ? new PositionIndexWriter(layout, output)
                .writeWholeKeyIndexes(table, rows, distinctCounts)
            : List.of();
    new SegmentHeader(
            describeLayout(layout, estimateDecodedBytes(rows), rowIdRanges),
            isConsecutive((LongVector) rows.getVector(valueCount).flatten(), layout),
            columns.toArray(ColumnHeader[]::new),
            inversions,
            summaries,
            indexes,
            wholeKeyIndexes)
        .write(format, output);
  }

  /**
   * Appends a segment to the empty {@code output} that has no table column, row ids of 0, and the
   * non-empty {@code versions} in their order. All blocks but the last are full.
   */
  public static void writeVersions(LongVector versions, ByteWriter output) {
    int rowCount = versions.getRowCount();
    RowLayout layout =
        new RowLayout(
            IntStream.range(0, rowCount).toArray(),
            IntStream.rangeClosed(1, Math.ceilDiv(rowCount, Batch.MAX_ROW_COUNT))
                .map(blockCount -> Math.min(rowCount, blockCount * Batch.MAX_ROW_COUNT))
                .toArray(),
            RowLayout.NONE,
            RowLayout.NONE,
            false);
    LongVector rowIds = new LongVector(SqlType.BIGINT);
    rowIds.reset(rowCount);
    ColumnWriter writer = new ColumnWriter(layout, true, output);
    ColumnHeader[] columns = {
      writer.writeColumn(rowIds, ColumnWriter.Role.VERSION),
      writer.writeColumn(versions, ColumnWriter.Role.VERSION)
    };
    new SegmentHeader(
            describeLayout(
                layout,
                estimateDecodedBytes(new Batch(rowCount, rowIds, versions)),
                ValueSet.ofRange(0, 0)),
            false,
            columns,
            List.of(),
            List.of(KeySummary.NONE),
            List.of(),
            List.of())
        .write(SegmentFormat.SECTIONED, output);
  }

  private static SegmentHeader.Layout describeLayout(
      RowLayout layout, long decodedByteCount, ValueSet rowIdRanges) {
    return new SegmentHeader.Layout(
        decodedByteCount,
        layout.orderOrdinal(),
        layout.clusteringOrdinal(),
        IntStream.concat(IntStream.of(0), Arrays.stream(layout.blockEnds())).toArray(),
        rowIdRanges);
  }

  private static boolean isConsecutive(LongVector rowIds, RowLayout layout) {
    long[] ids = rowIds.getValues();
    int[] rows = layout.rows();
    for (int position = 1; position < rows.length; position++) {
      if (ids[rows[position]] != ids[rows[0]] + position) {
        return false;
      }
    }
    return true;
  }
}
