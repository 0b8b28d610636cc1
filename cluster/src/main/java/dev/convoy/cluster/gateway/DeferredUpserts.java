package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.KeyIndex;
import java.util.List;

/**
 * Adds upserts to the {@link WriteBuffer}. For its flush, it locks and reads their rows, and
 * replaces them by ordinary writes.
 */
record DeferredUpserts(
    Gateway gateway,
    TransactionContext context,
    TransactionSchema schema,
    TransactionWrites writes,
    WriteBuffer buffer) {
  boolean canDefer(DeferredUpsert upsert) {
    TableDescriptor table = upsert.table();
    return !context.isRepeatableRead()
        && !context.getLockWaits().hasLockTimeout()
        && upsert.getRowCount() <= WriteBuffer.getMaxStatementRowCount()
        && listIndexes(table).stream().allMatch(index -> allowsDeferral(table, index.descriptor()))
        && new KeyIndex(upsert.selectKeys()).getDuplicateRow() == KeyIndex.NOT_FOUND;
  }

  private List<IndexState> listIndexes(TableDescriptor table) {
    return schema.getSchema().listIndexes(table.tableId());
  }

  /**
   * The spread keys of an uncommitted index are a schema change of this transaction. The rollback
   * of the flushing statement would discard them, and keep the rows that they have routed.
   */
  private boolean allowsDeferral(TableDescriptor table, IndexDescriptor index) {
    return !index.isUnique()
        && context.getCommittedSchema().findIndex(index.getIndexId()).isPresent()
        && (index.predicateSql() == null
            || (index.hasCurrentPredicate()
                && !ExpressionFailures.needsGuard(
                    new IndexProjection(table, index, gateway.getPredicateBinder())
                        .getPredicate())));
  }

  /** Its rows are counted now, so that the commit notices an upsert that was never evaluated. */
  void addUpsert(WriteBuffer.Upsert entry) {
    buffer.addUpsert(entry);
    writes.getTables().addTable(entry.upsert().table());
    countRows(entry, entry.upsert().getRowCount());
  }

  private void countRows(WriteBuffer.Upsert entry, int rowCount) {
    writes
        .getTables()
        .addChange(
            entry.statementNumber(),
            new CommitRequest.TableChange(entry.upsert().table().tableId(), rowCount, 0));
  }

  /**
   * Locks the keys of all upserts in one round. A failure aborts the transaction, unless the
   * restart of the current statement discards all of them. The metadata of the context may advance.
   */
  void evaluateUpserts() {
    context.confirmSnapshot();
    List<WriteBuffer.Upsert> upserts = buffer.takeUpserts();
    if (upserts.isEmpty()) {
      return;
    }
    LockWaits waits = context.getLockWaits();
    boolean hasStatementEnded = upserts.getFirst().statementNumber() < waits.getRestartStatement();
    boolean isReordering = waits.isReordering();

    // A statement that has ended cannot run again in another order, so it must wait for its rows.
    waits.setReordering(isReordering && !hasStatementEnded);
    try (var _ = context.pinMetadata()) {
      try {
        writeRows(upserts);
      } catch (TooLargeException _) {
        upserts.forEach(this::writeInParts);
      }
      context.recordUpsertReads();
    } catch (RuntimeException | Error failure) {
      if (hasStatementEnded) {
        context.getParticipants().failTransaction(SqlException.from(failure));
        context.getParticipants().checkFailure();
      }
      throw failure;
    } finally {
      waits.setReordering(isReordering);
    }
  }

  /**
   * The stored rows exceed the limit of one read. Their keys are locked, and nothing is written.
   */
  private static final class TooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLargeException(SqlException cause) {
      super(cause);
    }
  }

  private void writeInParts(WriteBuffer.Upsert entry) {
    try {
      // The read does not see the earlier parts, which have other keys.
      writeRows(List.of(entry));
    } catch (TooLargeException failure) {
      int rowCount = entry.upsert().getRowCount();
      if (rowCount == 1) {
        throw SqlException.from(requireNonNull(failure.getCause()));
      }
      writeInParts(entry.selectRange(0, rowCount / 2));
      writeInParts(entry.selectRange(rowCount / 2, rowCount));
    }
  }

  private void writeRows(List<WriteBuffer.Upsert> upserts) {
    List<UpsertRead> reads;
    LockedRows rows;
    CatalogContents committedSchema;
    do {
      committedSchema = context.getCommittedSchema();
      reads = upserts.stream().map(entry -> createRead(entry.upsert())).toList();
      rows = lockRows(upserts.getLast().statementNumber(), reads);
      if (rows.hasChanged()) {
        context.setMetadata(gateway.getMetadataReader().getLatestMetadata());
      }
    } while (haveIndexesChanged(upserts, committedSchema));
    for (int index = 0; index < upserts.size(); index++) {
      writeUpsert(upserts.get(index), reads.get(index), rows.rowsByRead().get(index));
    }
  }

  private UpsertRead createRead(DeferredUpsert upsert) {
    return new UpsertRead(
        upsert,
        IndexedTableWriter.listAddressOrdinals(
            upsert.table(), listIndexes(upsert.table()), gateway.getPredicateBinder()));
  }

  /** The writes get the number of the upsert's statement, so no later rollback discards them. */
  private void writeUpsert(WriteBuffer.Upsert entry, UpsertRead read, List<Batch> storedRows) {
    StatementLocks locks = new StatementLocks();
    locks.addRead(read.getRead(), storedRows);
    IndexedTableWriter writer = writes.createWriter(entry.upsert().table(), entry::statementNumber);
    read.writeRows(storedRows, writer);
    writer
        .finish(locks)
        .forEach(change -> writes.getTables().addChange(entry.statementNumber(), change));
    countRows(entry, -entry.upsert().getRowCount());
    Participants participants = context.getParticipants();
    participants.await(participants.drain());
    if (buffer.isFull()) {
      buffer.sendWrites();
    }
  }

  /**
   * A rollback of {@code statementNumber} releases all keys. The earlier upserts keep theirs
   * through their prepares, which the flush sends next.
   */
  private LockedRows lockRows(int statementNumber, List<UpsertRead> reads) {

    try {
      // No client has seen these rows, and the prepares check them, so any snapshot will do.
      return writes.lockUntilEnd(statementNumber, reads.stream().map(UpsertRead::getRead).toList());
    } catch (SqlException failure) {
      throw failure.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED
          ? new TooLargeException(failure)
          : failure;
    }
  }

  /** Other indexes need other columns of the stored rows. */
  private boolean haveIndexesChanged(
      List<WriteBuffer.Upsert> upserts, CatalogContents earlierSchema) {
    CatalogContents laterSchema = context.getCommittedSchema();
    return upserts.stream()
        .map(entry -> entry.upsert().table().tableId())
        .anyMatch(
            tableId ->
                !laterSchema.listIndexes(tableId).equals(earlierSchema.listIndexes(tableId)));
  }
}
