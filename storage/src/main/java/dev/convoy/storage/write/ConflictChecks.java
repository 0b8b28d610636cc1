package dev.convoy.storage.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.scan.ScanFilter;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableScan;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.RowLocations;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyIndex;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;

/**
 * The write-write and primary-key checks of a prepare. Whether they pass does not depend on the
 * layout. An {@code onLock} returns the result for a row that the given write has locked.
 */
final class ConflictChecks {
  private ConflictChecks() {}

  /**
   * Checks that {@code transaction} may delete the rows at {@code locations}, which were found for
   * {@code rowIds}.
   */
  static CommandResult checkDeletes(
      StoredTable table,
      long[] rowIds,
      RowLocations locations,
      TransactionId transaction,
      Function<WriteStamp, CommandResult> onLock) {
    if (locations.rowCount() < rowIds.length) {
      return Arrays.stream(rowIds).distinct().count() < rowIds.length
          ? rejectRepeatedDelete(table)
          : new CommandResult.Conflict();
    }
    return checkLocks(table, locations, transaction, onLock);
  }

  /** As {@link #checkDeletes}, for the rows that were found. */
  static CommandResult checkLocks(
      StoredTable table,
      RowLocations locations,
      TransactionId transaction,
      Function<WriteStamp, CommandResult> onLock) {
    CommandResult result = CommandResult.ACCEPTED;
    for (Iterator<RowLocations.RowStamps> rows = locations.streamStamps(table).iterator();
        rows.hasNext(); ) {
      RowLocations.RowStamps row = rows.next();
      WriteStamp delete = row.delete();
      if (delete != null) {
        if (delete.isCommitted()) {
          return new CommandResult.Conflict();
        }
        result =
            delete.getTransaction().equals(transaction)
                ? rejectRepeatedDelete(table)
                : onLock.apply(delete);
      } else if (row.insert().isPendingElsewhere(transaction)) {
        result = onLock.apply(row.insert());
      }
    }
    return result;
  }

  /**
   * Checks that no other transaction has deleted one of {@code rowIds}. An open deleter takes
   * precedence, so that a retry after the conflict sees the outcomes of all.
   */
  static CommandResult checkRowsExist(StoredTable table, long[] rowIds, TransactionId transaction) {
    RowLocations locations = RowLocations.find(table, rowIds, transaction);
    List<RowLocations.RowStamps> rows =
        locations
            .streamStamps(table)
            .filter(row -> !row.insert().isPendingElsewhere(transaction))
            .toList();
    boolean hasConflict = rows.size() < rowIds.length;
    for (RowLocations.RowStamps row : rows) {
      WriteStamp delete = row.delete();
      if (delete != null && delete.isPendingElsewhere(transaction)) {
        return new CommandResult.Blocked(delete.getTransaction(), delete.getStatementNumber());
      }
      hasConflict |= delete != null && delete.isCommitted();
    }
    return hasConflict ? new CommandResult.Conflict() : CommandResult.ACCEPTED;
  }

  private static CommandResult rejectRepeatedDelete(StoredTable table) {
    return new CommandResult.Failed(
        SqlState.CARDINALITY_VIOLATION,
        "statement cannot change a row of table \""
            + table.getDescriptor().name()
            + "\" a second time");
  }

  /**
   * Checks that {@code table} has none of {@code keys}, the primary-key columns of the rows to
   * insert. An error takes its names from {@code namedTable}.
   */
  static CommandResult checkPrimaryKeys(
      StoredTable table,
      TableDescriptor namedTable,
      Batch keys,
      TransactionId transaction,
      Visibility visibility,
      Function<WriteStamp, CommandResult> onLock) {
    TableDescriptor descriptor = table.getDescriptor();
    if (keys.getRowCount() == 0 || isOutsideStoredRange(table, keys)) {
      return CommandResult.ACCEPTED;
    }
    List<Integer> ordinals = new ArrayList<>(descriptor.primaryKey());
    ordinals.add(TableDescriptor.ROW_ID_ORDINAL);
    ScanFilter filter = new ScanFilter(ScanRequest.createUnfiltered(descriptor, ordinals));
    filter.addPrimaryKeyHints(keys);
    try (BatchSource scan =
        new TableScan(filter, visibility, table.captureContents(filter, visibility), () -> {})) {
      KeyIndex index = null;
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        index = index == null ? new KeyIndex(keys) : index;
        int row = index.findFirstMatch(batch);
        if (row != KeyIndex.NOT_FOUND) {
          return rejectKey(table, namedTable, batch, row, transaction, onLock);
        }
      }
    }
    return CommandResult.ACCEPTED;
  }

  /** The usual case of ascending keys, which needs neither a sort nor a scan. */
  private static boolean isOutsideStoredRange(StoredTable table, Batch keys) {
    if (!(keys.getVector(0).flatten() instanceof LongVector longs)) {
      return false;
    }
    var statistics = Arrays.stream(longs.getValues(), 0, keys.getRowCount()).summaryStatistics();
    int ordinal = table.getDescriptor().primaryKey().getFirst();
    ValueSet range = ValueSet.ofRange(statistics.getMin(), statistics.getMax());
    return !table.getRecentRows().mayOverlap(ordinal, range)
        && table
            .getSegmentIndex()
            .findSegments(node -> node.getRanges().mayOverlap(ordinal, range))
            .stream()
            .map(stored -> stored.segment().getColumn(ordinal))
            .noneMatch(column -> range.overlaps(column.minimum(), column.maximum()));
  }

  private static CommandResult rejectKey(
      StoredTable table,
      TableDescriptor namedTable,
      Batch keysAndRowIds,
      int row,
      TransactionId transaction,
      Function<WriteStamp, CommandResult> onLock) {
    long rowId =
        (Long)
            requireNonNull(
                keysAndRowIds.getVector(keysAndRowIds.getColumnCount() - 1).getValue(row));
    RowLocations.RowStamps stamps =
        RowLocations.find(table, new long[] {rowId}, transaction)
            .streamStamps(table)
            .findFirst()
            .orElseThrow();
    if (stamps.insert().isPendingElsewhere(transaction)) {
      return onLock.apply(stamps.insert());
    }
    WriteStamp delete = stamps.delete();
    return delete != null
        ? onLock.apply(delete)
        : new CommandResult.Failed(createDuplicateKeyError(namedTable, keysAndRowIds, row));
  }

  /** {@code keys} starts with the primary-key columns of {@code table}. */
  static SqlException createDuplicateKeyError(TableDescriptor table, Batch keys, int row) {
    StringJoiner names = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    for (int i = 0; i < table.primaryKey().size(); i++) {
      ColumnDescriptor column = table.columns().get(table.primaryKey().get(i));
      names.add(column.name());
      values.add(KeyText.formatValue(column.type(), keys.getVector(i), row));
    }
    String conflict = "(" + names + ")=(" + values + ") already exists";
    String keyName = table.isIndexStorage() ? table.name() : table.getPrimaryKeyName();
    return SqlException.createDetailed(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \""
            + keyName
            + (table.primaryKeyName() == null || table.isIndexStorage()
                ? ""
                : "\" of relation \"" + table.name())
            + "\": key "
            + conflict,
        new ErrorDetail.ViolatedConstraint(
            table.schema(), table.name(), keyName, "Key " + conflict + "."));
  }
}
