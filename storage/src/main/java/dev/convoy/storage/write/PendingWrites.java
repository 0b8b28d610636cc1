package dev.convoy.storage.write;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.scan.ScanFilter;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableScan;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.RowLocations;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.Visibility;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that undecided transactions have inserted or deleted. Changes nothing.
 *
 * @param isUndecided selects among the pending transactions
 */
public record PendingWrites(TableDescriptor table, Predicate<TransactionId> isUndecided) {
  /**
   * Returns the primary key and the id of the inserted or of the deleted rows, without blocking
   * commands. Unless {@code keys} is null, rows with other primary keys may be missing.
   */
  public BatchSource scanRows(ReplicaState state, @Nullable Batch keys, boolean selectsDeletes) {
    StoredTable stored = state.tables.get(table.tableId());
    if (stored == null) {
      return BatchSource.of(List.of());
    }
    List<Integer> ordinals = new ArrayList<>(table.primaryKey());
    ordinals.add(TableDescriptor.ROW_ID_ORDINAL);
    ScanFilter filter = new ScanFilter(ScanRequest.createUnfiltered(table, ordinals));
    if (keys != null) {
      filter.addPrimaryKeyHints(keys);
    }
    long last = WriteStamp.PENDING;
    Visibility visibility =
        selectsDeletes
            ? new Visibility(
                0,
                last,
                stamp -> !stamp.isAborted(),
                new DeleteFilter(last, last, this::isSelected),
                true)
            : new Visibility(
                last, last, this::isSelected, new DeleteFilter(last, last, _ -> false), false);
    return new TableScan(filter, visibility, stored.captureContents(filter, visibility), () -> {});
  }

  /** Returns the write that holds a row, unless it has been decided. No command may be running. */
  public Optional<CommandResult.Blocked> findWriter(
      ReplicaState state, long rowId, TransactionId reader) {
    StoredTable stored = state.tables.get(table.tableId());
    return stored == null
        ? Optional.empty()
        : RowLocations.find(stored, new long[] {rowId}, reader)
            .streamStamps(stored)
            .flatMap(row -> Stream.of(row.insert(), row.delete()))
            .filter(stamp -> stamp != null && isSelected(stamp))
            .map(
                stamp ->
                    new CommandResult.Blocked(stamp.getTransaction(), stamp.getStatementNumber()))
            .findFirst();
  }

  private boolean isSelected(WriteStamp stamp) {
    return stamp.isPending() && isUndecided.test(stamp.getTransaction());
  }
}
