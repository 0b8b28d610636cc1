package dev.convoy.storage.write;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.RowIds;
import dev.convoy.storage.segment.DenseValues;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.SegmentFormat;
import dev.convoy.storage.segment.SegmentWriter;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.StoredColumns;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BoxedValueCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes inserted rows once, on the gateway. A payload is a segment or a list of rows, then one
 * byte that says which.
 */
public final class PayloadEncoder {
  /** The most rows in a payload. Larger payloads scan faster and need less compaction. */
  public static final int MAX_ROW_COUNT = 1 << 18;

  private static final byte ROWS = 1;
  private static final byte SEGMENT = 2;
  // A bit of the last byte.
  private static final byte REINSERTED = 4;
  private static final int MIN_SEGMENT_ROW_COUNT = 512;
  private static final int MIN_SEGMENT_BYTES = 1 << 18;
  // Replicas hold row lists in the heap until the commit, which would limit the size of a load.
  private static final int MIN_BULK_SEGMENT_BYTES = 1 << 15;

  private static final long MAX_ID_RANGE_LENGTH = 1 << 26;
  private static final int MAX_ID_RANGE_COUNT = 32;

  private PayloadEncoder() {}

  /**
   * Encodes {@code rows}, which have all columns of {@code table}. They get the cluster-unique ids
   * from {@code firstRowId} to {@code firstRowId + rowCount - 1}. Raises 23505 if two have the same
   * primary key.
   */
  public static byte[] encodeRows(TableDescriptor table, Batch rows, long firstRowId) {
    return encodeRows(table, rows, firstRowId, new LongVector(SqlType.BIGINT), false);
  }

  /**
   * As {@link #encodeRows(TableDescriptor, Batch, long)}, and writes each row's id to {@code
   * rowIds}.
   *
   * @param rows may end with a further column: the id of the row that each replaces, or NULL. That
   *     row has the same primary key and shard key, and the same or an earlier prepare deletes it.
   *     See {@link RowIds}.
   * @param isBulk whether {@code rows} filled a buffer, so that more may follow
   */
  public static byte[] encodeRows(
      TableDescriptor table, Batch rows, long firstRowId, LongVector rowIds, boolean isBulk) {
    int rowCount = rows.getRowCount();
    int columnCount = table.columns().size();
    checkDistinctKeys(table, rows);
    TableDescriptor storedTable = StoredColumns.describe(table);
    Batch storedRows =
        StoredColumns.insertDroppedColumns(
            table, rows.selectColumns(IntStream.range(0, columnCount).toArray()));
    RowLayout layout = chooseLayout(storedTable, storedRows, isBulk);
    rowIds.reset(rowCount);
    // Original ids follow the stored order, so they take no space.
    for (int position = 0; position < rowCount; position++) {
      rowIds.getValues()[layout == null ? position : layout.rows()[position]] =
          firstRowId + position;
    }
    if (rows.getColumnCount() > columnCount) {
      assignSuccessors((LongVector) rows.getVector(columnCount).flatten(), rowIds);
    }
    return writePayload(
        appendColumns(storedRows, rowIds), layout, storedTable, SegmentFormat.SECTIONED);
  }

  private static void assignSuccessors(LongVector replacedIds, LongVector rowIds) {
    for (int row = 0; row < rowIds.getRowCount(); row++) {
      long replacedId = replacedIds.getValues()[row];
      if (!replacedIds.isNull(row) && RowIds.hasSuccessor(replacedId)) {
        rowIds.getValues()[row] = RowIds.getSuccessor(replacedId);
      }
    }
  }

  /** Encodes stored rows, whose last column holds their ids. Their keys are not checked again. */
  public static byte[] encodeCopiedRows(TableDescriptor table, Batch rows, boolean isBulk) {
    int columnCount = table.columns().size();
    TableDescriptor storedTable = StoredColumns.describe(table);
    Batch storedRows =
        StoredColumns.insertDroppedColumns(
            table, rows.selectColumns(IntStream.range(0, columnCount).toArray()));
    byte[] payload =
        writePayload(
            appendColumns(storedRows, rows.getVector(columnCount)),
            chooseLayout(storedTable, storedRows, isBulk),
            storedTable,
            SegmentFormat.SECTIONED);
    markReinserted(payload);
    return payload;
  }

  /** Encodes the rows of an index, whose last column holds their ids. */
  public static byte[] encodeIndexRows(TableDescriptor storage, Batch rows, boolean isBulk) {
    checkDistinctKeys(storage, rows);
    return writePayload(
        rows, chooseLayout(storage, rows, isBulk), storage, SegmentFormat.SECTIONED);
  }

  /** Returns the non-empty {@code payload} of {@code storedTable} as a segment. */
  public static byte[] convertToSegment(TableDescriptor storedTable, byte[] payload) {
    return convertToSegment(storedTable, payload, SegmentFormat.SECTIONED);
  }

  static byte[] convertToSegment(
      TableDescriptor storedTable, byte[] payload, SegmentFormat format) {
    if (isSegment(payload)) {
      return payload;
    }
    Batch rows = readRowList(payload, StoredTable.getTypesWithRowId(storedTable));
    byte[] converted =
        writePayload(
            rows, RowLayout.compute(storedTable, rows, RowLayout.NONE), storedTable, format);
    if (isReinserted(payload)) {
      markReinserted(converted);
    }
    return converted;
  }

  /** Returns null for rows that are too few for a segment. */
  private static @Nullable RowLayout chooseLayout(
      TableDescriptor table, Batch rows, boolean isBulk) {
    return rows.getRowCount() >= Limits.getLimit("segment rows", 2, MIN_SEGMENT_ROW_COUNT)
            || SegmentWriter.estimateDecodedBytes(rows)
                >= (isBulk ? MIN_BULK_SEGMENT_BYTES : MIN_SEGMENT_BYTES)
        ? RowLayout.compute(table, rows, RowLayout.NONE)
        : null;
  }

  /** The last column of {@code rows} holds their ids. */
  private static byte[] writePayload(
      Batch rows, @Nullable RowLayout layout, TableDescriptor table, SegmentFormat format) {
    if (rows.getRowCount() == 0) {
      return new byte[0];
    }
    ByteWriter output =
        new ByteWriter(Math.toIntExact(256 + SegmentWriter.estimateDecodedBytes(rows) / 4));
    if (layout == null) {
      writeRowList(rows, output);
    } else {
      LongVector versions = new LongVector(SqlType.BIGINT);
      versions.reset(rows.getRowCount());
      LongVector rowIds = (LongVector) rows.getVector(rows.getColumnCount() - 1).flatten();
      SegmentWriter.writeSegment(
          appendColumns(rows, versions), layout, computeIdRanges(rowIds), table, format, output);
    }
    output.writeByte(layout == null ? ROWS : SEGMENT);
    return output.toByteArray();
  }

  /**
   * Returns a few ranges that contain {@code rowIds}. The ids of different gateways are far apart.
   */
  private static ValueSet computeIdRanges(LongVector rowIds) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long[] ids = rowIds.getValues();
    for (int row = 0; row < rowIds.getRowCount(); row++) {
      minimum = Math.min(minimum, ids[row]);
      maximum = Math.max(maximum, ids[row]);
    }
    return Long.compareUnsigned(maximum - minimum, MAX_ID_RANGE_LENGTH) < 0
        ? ValueSet.ofRange(minimum, maximum)
        : ValueSet.ofValues(Arrays.copyOf(ids, rowIds.getRowCount())).coarsen(MAX_ID_RANGE_COUNT);
  }

  public static Batch appendColumns(Batch rows, Vector... columns) {
    Vector[] vectors = new Vector[rows.getColumnCount() + columns.length];
    Arrays.setAll(
        vectors,
        i -> i < rows.getColumnCount() ? rows.getVector(i) : columns[i - rows.getColumnCount()]);
    return new Batch(rows.getRowCount(), vectors);
  }

  private static Batch selectPrimaryKey(TableDescriptor table, Batch rows) {
    return rows.selectColumns(table.primaryKey().stream().mapToInt(Integer::intValue).toArray());
  }

  /** Raises 23505 if two of {@code rows} have the same primary key. */
  public static void checkDistinctKeys(TableDescriptor table, Batch rows) {
    Batch keys = selectPrimaryKey(table, rows);
    if (keys.getColumnCount() == 0 || isAscending(keys) || hasDenseDistinctColumn(keys)) {
      return;
    }
    int row = new KeyIndex(keys).getDuplicateRow();
    if (row != KeyIndex.NOT_FOUND) {
      throw ConflictChecks.createDuplicateKeyError(table, keys, row);
    }
  }

  /** Returns whether any one key column ascends strictly, which makes all keys distinct. */
  private static boolean isAscending(Batch keys) {
    for (int i = 0; i < keys.getColumnCount(); i++) {
      FlatVector key = keys.getVector(i).flatten();
      int row = 1;
      while (row < keys.getRowCount() && key.compareRows(row - 1, key, row) < 0) {
        row++;
      }
      if (row == keys.getRowCount()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasDenseDistinctColumn(Batch keys) {
    for (int i = 0; i < keys.getColumnCount(); i++) {
      if (keys.getVector(i) instanceof LongVector longs && !longs.mayHaveNulls()) {
        DenseValues dense = DenseValues.tryCreate(longs.getValues(), keys.getRowCount());
        if (dense != null && dense.getDistinctCount() == keys.getRowCount()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether {@code payload}, without its last byte, is a segment. Otherwise it is a row
   * list.
   */
  static boolean isSegment(byte[] payload) {
    return (payload[payload.length - 1] & SEGMENT) != 0;
  }

  /**
   * Declares that every row in the non-empty {@code payload} has the primary key of a row that its
   * statement has deleted. That delete locks the key, so replicas do not search for it.
   */
  public static void markReinserted(byte[] payload) {
    payload[payload.length - 1] |= REINSERTED;
  }

  static boolean isReinserted(byte[] payload) {
    return (payload[payload.length - 1] & REINSERTED) != 0;
  }

  public static void writeRowList(Batch rows, ByteWriter output) {
    output.writeVarLong(rows.getRowCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
      for (int i = 0; i < rows.getColumnCount(); i++) {
        BoxedValueCodec.write(rows.getVector(i).getValue(row), output);
      }
    }
  }

  public static Batch readRowList(byte[] bytes, List<SqlType> types) {
    ByteReader input = new ByteReader(bytes);
    int rowCount = input.readLength();
    FlatVector[] vectors = types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    for (FlatVector vector : vectors) {
      vector.reserveRows(rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      for (FlatVector vector : vectors) {
        BoxedValueCodec.readInto(input, vector);
      }
    }
    return new Batch(rowCount, vectors);
  }
}
