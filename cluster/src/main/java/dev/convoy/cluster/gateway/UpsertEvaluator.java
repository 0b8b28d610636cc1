package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.List;

/** Locks and reads the rows of deferred upserts, and replaces those by ordinary writes. */
record UpsertEvaluator(Gateway gateway, TransactionContext context, TransactionWrites writes) {
  /**
   * Locks the keys of all {@code upserts} in one round. A failure aborts the transaction, unless
   * the restart of the current statement discards all of them. The metadata of the context may
   * advance.
   */
  void evaluateUpserts(List<WriteBuffer.Upsert> upserts) {
    LockWaits waits = context.getLockWaits();
    boolean hasStatementEnded = upserts.getFirst().statementNumber() < waits.getRestartStatement();
    boolean isReordering = waits.isReordering();
    long version = context.getMetadata().version();
    // A statement that has ended cannot run again in another order, so it must wait for its rows.
    waits.setReordering(isReordering && !hasStatementEnded);
    try (var _ = context.pinMetadata()) {
      try {
        writeRows(upserts, upserts.getLast().statementNumber());
      } catch (TooLargeException _) {
        upserts.forEach(this::writeInParts);
      }
      // The index rows are routed by the latest spread keys, which a reader must know.
      MetadataSnapshot latest = gateway.getMetadataReader().getLatestMetadata();
      if (!latest.catalog().schema().equals(context.getCommittedSchema())) {
        context.setMetadata(latest);
      }
    } catch (RuntimeException | Error failure) {
      if (hasStatementEnded) {
        context.getParticipants().failTransaction(SqlException.from(failure));
        context.getParticipants().checkFailure();
      }
      throw failure;
    } finally {
      waits.setReordering(isReordering);
    }
    if (isReordering && context.getMetadata().version() != version) {
      // Statements that run out of order must all read one snapshot.
      throw SqlException.createChangedLockedRow();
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
      writeRows(List.of(entry), entry.statementNumber());
    } catch (TooLargeException failure) {
      int rowCount = entry.upsert().getRowCount();
      if (rowCount == 1) {
        throw SqlException.from(requireNonNull(failure.getCause()));
      }
      writeInParts(entry.selectRange(0, rowCount / 2));
      writeInParts(entry.selectRange(rowCount / 2, rowCount));
    }
  }

  private void writeRows(List<WriteBuffer.Upsert> upserts, int readingStatement) {
    List<UpsertRead> reads;
    LockedRows rows;
    CatalogContents schema;
    do {
      schema = context.getCommittedSchema();
      reads =
          upserts.stream()
              .map(
                  entry ->
                      new UpsertRead(
                          entry.upsert(), writes.listAddressOrdinals(entry.upsert().table())))
              .toList();
      rows = lockRows(upserts.getFirst().statementNumber(), reads, readingStatement);
      if (rows.hasChanged()) {
        context.setMetadata(gateway.getMetadataReader().getLatestMetadata());
      }
    } while (haveIndexesChanged(upserts, schema));
    for (int index = 0; index < upserts.size(); index++) {
      UpsertRead read = reads.get(index);
      List<Batch> storedRows = rows.rowsByRead().get(index);
      StatementLocks locks = new StatementLocks();
      locks.addRead(read.getRead(), storedRows);
      writes.writeUpsert(upserts.get(index), locks, writer -> read.writeRows(storedRows, writer));
    }
  }

  private LockedRows lockRows(int statementNumber, List<UpsertRead> reads, int readingStatement) {

    try {
      // No client has seen these rows, and the prepares check them, so any snapshot will do.
      return writes.lockUntilEnd(
          statementNumber, reads.stream().map(UpsertRead::getRead).toList(), readingStatement);
    } catch (SqlException failure) {
      throw failure.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED
          ? new TooLargeException(failure)
          : failure;
    }
  }

  /** Other indexes need other columns of the stored rows. */
  private boolean haveIndexesChanged(
      List<WriteBuffer.Upsert> upserts, CatalogContents earlierSchema) {
    CatalogContents schema = context.getCommittedSchema();
    return upserts.stream()
        .map(entry -> entry.upsert().table().tableId())
        .anyMatch(
            tableId -> !schema.listIndexes(tableId).equals(earlierSchema.listIndexes(tableId)));
  }
}
