package dev.convoy.server.statement;

import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.local.LocalPlan;
import dev.convoy.server.local.ResidentTables;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Changes a {@linkplain ResidentRows resident table}, and moves it to its shards once it is too
 * large.
 */
final class ResidentTarget extends WriteTarget {
  private static final long MAX_BYTE_COUNT = 2 << 20;

  private final Batch oldRows;
  private final BitSet deletedRows = new BitSet();
  private final BatchBuilder newRows;
  private long newByteCount;
  private volatile boolean isTooLarge;

  ResidentTarget(StatementContext context, TableDescriptor table) {
    super(context, table);
    oldRows = context.residentTables().getResidentRows().getRows(table);
    newRows = new BatchBuilder(table.getColumnTypes());
  }

  /** Moves the rows of {@code table} to its shards, if it is resident. */
  static void storeTable(StatementContext context, TableDescriptor table) {
    if (open(context, table) instanceof ResidentTarget target) {
      target.storeRows(target.oldRows);
      context.transaction().flush();
    }
  }

  @Override
  void insertRows(Batch rows) {
    if (!tryAddRows(rows)) {
      super.insertRows(rows);
    }
  }

  private synchronized boolean tryAddRows(Batch rows) {
    newByteCount += BatchSizes.measureRows(rows, 0, rows.getRowCount());
    if (newByteCount > MAX_BYTE_COUNT) {
      isTooLarge = true;
      return false;
    }
    newRows.appendAll(rows);
    return true;
  }

  @Override
  void deleteRows(Batch addresses) {
    for (int row = 0; row < addresses.getRowCount(); row++) {
      if (addresses.getVector(0).getValue(row) instanceof Long rowId) {
        deletedRows.set(rowId.intValue());
      }
    }
  }

  @Override
  OptionalLong tryDeleteRange(TimeRangeDelete range) {
    return OptionalLong.empty();
  }

  @Override
  void updateRows(Batch addresses, Batch rows) {
    deleteRows(addresses);
    insertRows(rows);
  }

  @Override
  void checkRows(Batch addresses) {}

  @Override
  void finish() {
    if (!isTooLarge && deletedRows.isEmpty() && newRows.getRowCount() == 0) {
      return;
    }
    int[] keptRows =
        IntStream.range(0, oldRows.getRowCount()).filter(row -> !deletedRows.get(row)).toArray();
    BatchBuilder builder = new BatchBuilder(table.getColumnTypes());
    builder.reserveRows(keptRows.length + newRows.getRowCount());
    builder.appendSelected(oldRows, keptRows, 0, keptRows.length);
    builder.appendAll(newRows.toBatch());
    Batch rows = builder.toBatch();
    PayloadEncoder.checkDistinctKeys(table, rows);
    ResidentTables tables = context.residentTables();
    if (isTooLarge
        || rows.getRowCount() > LocalPlan.MAX_SOURCE_ROW_COUNT
        || BatchSizes.measureRows(rows, 0, rows.getRowCount()) > MAX_BYTE_COUNT
        || !tables.trySetResidentRows(tables.getResidentRows().withRows(table.tableId(), rows))) {
      storeRows(rows);
    }
  }

  private void storeRows(Batch rows) {
    context.residentTables().removeTable(table);
    BatchSlicer slices = new BatchSlicer(rows);
    for (Batch slice = slices.readBatch(); slice != null; slice = slices.readBatch()) {
      super.insertRows(slice);
    }
  }
}
