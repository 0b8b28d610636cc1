package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.copy.NotNullConstraint;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.Vector;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that the snapshot from which INSERT ON CONFLICT has decided its rows still holds. */
record UpsertChecks(
    StatementContext context,
    BoundStatement.Write write,
    WriteTarget target,
    @Nullable WrittenKeys writtenKeys) {
  private static final int MIN_CHECKED_RETRY_COUNT = 1;

  /** A slow statement gets four retries, of which the last must be without the check. */
  private static final int MAX_UNTIMED_RETRY_COUNT = 3;

  private static final int MAX_CHECKED_RETRY_COUNT = 32;
  private static final Duration MAX_CHECKED_RETRY_TIME = Duration.ofSeconds(2);

  private static final int MAX_DUPLICATE_RETRY_COUNT = 16;

  /**
   * Returns the rows of {@code batch} that are written, and queues the check of the others unless
   * the statement has locked them.
   */
  Batch removeSkippedRows(Batch batch, boolean isLocked) {
    Vector flags = batch.getVector(write.getAddressColumnCount() + write.table().columns().size());
    IntPredicate isWritten = row -> Boolean.TRUE.equals(flags.getValue(row));
    if (!isLocked && checksSkippedRows()) {
      target.checkRows(RowWriter.selectRows(selectKeyColumns(batch), isWritten.negate()));
    }
    Batch written = RowWriter.selectRows(batch, isWritten);
    if (!isLocked && isVolatileUpdate(write)) {
      checkConstraintsAfterWait(written);
    }
    // An invalid row must raise its error also if it repeats a key.
    return writtenKeys == null
        ? written
        : RowWriter.selectRows(written, writtenKeys.createInserter(checkConstraints(written)));
  }

  private Batch selectKeyColumns(Batch rows) {
    return rows.selectColumns(
        IntStream.range(0, RowAddress.countKeyColumns(write.table())).toArray());
  }

  /** Returns whether {@link FailedUpsert} cannot compute the rows of {@code write} again. */
  static boolean isVolatileUpdate(BoundStatement.Write write) {
    return write.deletesRows() && new PlanProperties().isVolatile(write.query().plan());
  }

  /** Returns the table's columns of {@code written}. */
  private Batch checkConstraints(Batch written) {
    int firstColumn = write.getAddressColumnCount();
    Batch rows =
        written.selectColumns(
            IntStream.range(firstColumn, firstColumn + write.table().columns().size()).toArray());
    NotNullConstraint.checkRows(write.table(), rows);
    target.enforceChecks(rows);
    return rows;
  }

  /**
   * An invalid proposed row, which has no row id, fails at once. The result of an action fails only
   * if no other transaction changes the rows from which it was computed.
   */
  private void checkConstraintsAfterWait(Batch written) {
    try {
      var _ = checkConstraints(written);
    } catch (SqlException failure) {
      IntPredicate isProposed = written.getVector(0)::isNull;
      var _ = checkConstraints(RowWriter.selectRows(written, isProposed));
      target.checkRows(RowWriter.selectRows(selectKeyColumns(written), isProposed.negate()));
      context.transaction().flush();
      throw failure;
    }
  }

  /**
   * Each retry has a new snapshot, whose outcome is valid at that instant. A statement that always
   * checked would never pass beside steady updates of the rows that it skips. But after a wait,
   * other transactions may have locked rows which the statement has yet to wait for.
   */
  private boolean checksSkippedRows() {
    StatementTrace trace = context.trace();
    return trace.getRetryCount() <= MIN_CHECKED_RETRY_COUNT
        || (trace.hasLastAttemptWaited()
            && trace.getRetryCount() <= MAX_CHECKED_RETRY_COUNT
            && (trace.getRetryCount() <= MAX_UNTIMED_RETRY_COUNT
                || trace.getRetryNanos() < MAX_CHECKED_RETRY_TIME.toNanos()));
  }

  /**
   * Runs {@code action}, which writes the rows, and awaits their checks. It must write only the
   * proposed keys, so that a duplicate is a row that was inserted after the snapshot.
   */
  long detectConflicts(LongSupplier action) {
    if (!(target instanceof ResidentTarget)
        && write.conflictKeys().stream().anyMatch(key -> key.indexName() != null)) {
      // The writer of a conflict key may commit, and the duplicate row then takes the action.
      context.transaction().awaitUniqueKeysOnDuplicate(write.table());
    }
    try {
      long rowCount = action.getAsLong();
      context.finishWrites();
      return rowCount;
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.UNIQUE_VIOLATION
          && (isOfConflictKey(failure) || tryRecordPossibleConflict(failure))) {
        throw SqlException.createConcurrentUpdate(failure);
      }
      throw failure;
    }
  }

  /**
   * Shards check the keys in parallel, so a row that was inserted after the snapshot may have a
   * conflict key as well as the key of {@code duplicate}. Returns whether only a retry can tell.
   */
  private boolean tryRecordPossibleConflict(SqlException duplicate) {
    String message = Objects.requireNonNull(duplicate.getMessage());
    List<String> earlierMessages = context.trace().getDuplicateMessages();
    if (!context.trace().isRetryable()
        || earlierMessages.contains(message)
        || earlierMessages.size() == MAX_DUPLICATE_RETRY_COUNT) {
      return false;
    }
    try (Snapshot latest = context.node().cluster().acquireSnapshot()) {
      if (latest.getTableVersion(write.table().tableId()) <= context.snapshot().getVersion()) {
        return false;
      }
    }
    context.trace().addDuplicateMessage(message);
    return true;
  }

  private boolean isOfConflictKey(SqlException duplicate) {
    String indexName =
        duplicate.getDetail() instanceof ErrorDetail.ViolatedConstraint violated
                && violated.schema().equals(IndexDescriptor.STORAGE_SCHEMA)
            ? violated.constraintName()
            : null;
    return write.conflictKeys().stream()
        .anyMatch(key -> Objects.equals(key.indexName(), indexName));
  }
}
