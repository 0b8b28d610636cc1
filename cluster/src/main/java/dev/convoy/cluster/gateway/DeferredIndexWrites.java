package dev.convoy.cluster.gateway;

import com.google.common.collect.Sets;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The index writes of a transaction's small updates and deletes, kept until the commit or a query
 * needs them. The locks on the table rows protect the index rows meanwhile.
 *
 * <p>They are sent together, under a statement number of their own. They stay here afterwards,
 * because a rollback to a savepoint can discard that statement, and keep those that made them.
 */
final class DeferredIndexWrites {
  private static final long ENTRY_OVERHEAD_BYTES = 256;

  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;

  private static final class Entry {
    final IndexRows rows;
    final int statementNumber;

    /** The statement that has sent the rows, or 0. */
    int sendingStatementNumber;

    Entry(IndexRows rows, int statementNumber) {
      this.rows = rows;
      this.statementNumber = statementNumber;
    }
  }

  synchronized boolean hasCapacity(long addedByteCount) {
    return byteCount + addedByteCount <= WriteMemory.SMALL_WRITE_BYTES;
  }

  synchronized void addRows(IndexRows rows, int statementNumber) {
    if (rows.batch().getRowCount() > 0) {
      entries.add(new Entry(rows, statementNumber));
      byteCount += estimateBytes(rows);
    }
  }

  private static long estimateBytes(IndexRows rows) {
    return ENTRY_OVERHEAD_BYTES + rows.batch().getRetainedBytes();
  }

  /** Returns the ids of the indexes that have unsent rows. */
  List<Long> listIndexIds() {
    return listUnsentRows().stream().map(IndexRows::getIndexId).distinct().toList();
  }

  /** Returns the ids of the unsent rows that are deleted from an index, or else inserted. */
  Set<Long> collectRowIds(long indexId, boolean isDelete) {
    Set<Long> rowIds = new HashSet<>();
    listUnsentRows().stream()
        .filter(rows -> rows.getIndexId() == indexId && rows.isDelete() == isDelete)
        .flatMapToLong(IndexRows::streamRowIds)
        .forEach(rowIds::add);
    return rowIds;
  }

  private synchronized List<IndexRows> listUnsentRows() {
    return entries.stream()
        .filter(entry -> entry.sendingStatementNumber == 0)
        .map(entry -> entry.rows)
        .toList();
  }

  /**
   * Prepares the unsent rows of {@code indexIds} as the statement of {@code context}, and skips
   * those of other indexes. A row that is both inserted and deleted is not sent at all.
   *
   * @param assumesSpreadRows see {@link IndexDeletes#assumeSpreadRows}
   */
  void sendRows(WriteContext context, List<Long> indexIds, boolean assumesSpreadRows) {
    Map<TableWriter, Supplier<Map<Integer, LongVector>>> lookups = new LinkedHashMap<>();
    for (long indexId : indexIds) {
      List<IndexRows> indexRows =
          listUnsentRows().stream().filter(rows -> rows.getIndexId() == indexId).toList();
      Set<Long> transientIds =
          Sets.intersection(collectRowIds(indexId, true), collectRowIds(indexId, false));
      TableDescriptor storage = indexRows.getLast().storage();
      TableWriter writer = new TableWriter(context, storage, (_, _) -> {});
      IndexDeletes deletes = new IndexDeletes(context, storage, true);
      if (assumesSpreadRows) {
        deletes.assumeSpreadRows();
      }
      for (IndexRows rows : indexRows) {
        IndexRows remaining = rows.filterRows(rowId -> !transientIds.contains(rowId));
        if (rows.isDelete()) {
          deletes.addRows(remaining);
        } else {
          remaining.insertInto(writer);
        }
      }
      lookups.put(writer, deletes.startLookups(() -> createLostLocksFailure(storage)));
    }
    lookups.forEach((writer, lookup) -> lookup.get().forEach(writer::deleteRows));
    Participants participants = context.participants();
    participants.combineWrites(() -> lookups.keySet().forEach(TableWriter::sendBuffers));
    participants.await(participants.drain());
    markSent(context.statementNumber());
  }

  private static SqlException createLostLocksFailure(TableDescriptor storage) {
    return SqlException.createConflict(
        ConflictReason.TRANSACTION_INVALID,
        "the transaction was aborted, because index \"" + storage.name() + "\" no longer has rows that it had locked",
        null);
  }

  private synchronized void markSent(int statementNumber) {
    for (Entry entry : entries) {
      if (entry.sendingStatementNumber == 0) {
        entry.sendingStatementNumber = statementNumber;
      }
    }
  }

  /** Discards the rows of the statements from {@code firstStatement} on. What those have sent becomes unsent. */
  synchronized void rollBack(int firstStatement) {
    entries.removeIf(entry -> entry.statementNumber >= firstStatement);
    byteCount = 0;
    for (Entry entry : entries) {
      byteCount += estimateBytes(entry.rows);
      if (entry.sendingStatementNumber >= firstStatement) {
        entry.sendingStatementNumber = 0;
      }
    }
  }
}
