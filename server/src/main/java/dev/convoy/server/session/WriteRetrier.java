package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.runtime.Limits;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the attempts of a write: after a conflict, it rolls the statement back and repeats it. */
final class WriteRetrier {
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_BACKOFF_MICROSECONDS = 50_000;
  private static final int MIN_CONFLICT_RETRY_COUNT = 4;

  /** A statement with fewer rows rarely meets a conflict twice. */
  private static final int MIN_LOCKED_ROW_COUNT = 1000;

  private final SessionActivity activity;
  private final TransactionState transactions;
  private final StatementContexts contexts;

  /** What an attempt locks before it takes its snapshot. */
  enum Prelocking {
    NONE,
    /** The rows that the statement selects now. Others may qualify, and change, afterwards. */
    ROWS,
    TABLE
  }

  WriteRetrier(
      SessionActivity activity, TransactionState transactions, StatementContexts contexts) {
    this.activity = activity;
    this.transactions = transactions;
    this.contexts = contexts;
  }

  /**
   * Runs a write until its constraints are checked, or until it is committed if nothing follows it.
   */
  StatementResult runWrite(
      Statement statement,
      StatementTrace trace,
      Successor successor,
      Function<StatementContext, StatementResult> write) {
    return runWrite(statement, trace, successor, write, null);
  }

  /** {@code rowLocker} locks the rows of a write that further attempts alone may not finish. */
  StatementResult runWrite(
      Statement statement,
      StatementTrace trace,
      Successor successor,
      Function<StatementContext, StatementResult> write,
      @Nullable BiConsumer<StatementContext, Prelocking> rowLocker) {
    trace.setInBlock(transactions.getStatus() != TransactionStatus.IDLE);
    trace.setEndsTransaction(
        successor == Successor.SYNC && transactions.getStatus() == TransactionStatus.IDLE);
    boolean isAutocommit = successor == Successor.SYNC && transactions.isImplicitAndUnused();
    boolean canRetry =
        !(statement instanceof Statement.CopyFrom)
            && (isAutocommit || !transactions.isRepeatableRead());
    if (!(statement instanceof Statement.Analyze || statement instanceof Statement.LockTable)) {
      contexts.checkNotReadOnly();
    }
    Transaction.Savepoint savepoint =
        canRetry && !transactions.isRepeatableRead()
            ? transactions.getTransaction().createSavepoint()
            : null;

    TemporaryTables.State temporaryState = transactions.getTemporaryTables().getState();
    int alterationCount = transactions.getSequences().getAlterationCount();

    trace.setRetryable(canRetry);
    long lockWaitNanos = 0;
    // The attempts that a resharding has failed do not count toward the retry time.
    long switchNanos = 0;
    Prelocking prelocking = Prelocking.NONE;
    for (int retryCount = 0; ; retryCount++) {
      StatementContext context =
          retryCount == 0 && savepoint != null && PreparedQuery.changesOnlyRows(statement)
              ? contexts.openTentativeContext(trace)
              : contexts.openContext(trace);
      if (savepoint != null) {
        context.transaction().setRestartPoint(savepoint);
      }
      ConflictReason reason;
      long previousLockWaitNanos = context.transaction().getLockWaitNanos();
      try (var _ = context.snapshot()) {
        if (prelocking == Prelocking.NONE || rowLocker == null) {
          return runAttempt(context, write, isAutocommit);
        }
        rowLocker.accept(context, prelocking);
        // REPEATABLE READ needs a later snapshot too.
        context.transaction().discardUnusedSnapshot();
        StatementContext laterContext = contexts.openContext(trace);
        try (var _ = laterContext.snapshot()) {
          return runAttempt(laterContext, write, isAutocommit);
        }
      } catch (SqlException failure) {
        reason = failure.getConflictReason();

        lockWaitNanos += context.transaction().getLockWaitNanos() - previousLockWaitNanos;
        long rowWaitNanos = Math.max(0, lockWaitNanos - trace.getTableWaitNanos());

        if (!canRetry
            || failure.getState() != SqlState.SERIALIZATION_FAILURE
            || (!isAutocommit && needsNewTransaction(failure, requireNonNull(savepoint)))) {
          throw failure;
        }
        boolean hasExpired =
            hasRetryTimeExpired(trace, failure, retryCount, rowWaitNanos, switchNanos);
        if (isRowConflict(reason) && rowLocker != null && prelocking != Prelocking.TABLE) {
          prelocking = hasExpired ? Prelocking.TABLE : selectPrelocking(retryCount, trace);
        } else if (!hasExpired) {
          prelocking = isRowConflict(reason) ? prelocking : Prelocking.NONE;
        } else {
          if (!hasShardMapChanged(context)) {
            throw failure;
          }
          switchNanos = trace.getDurationNanos() - trace.getTableWaitNanos();
          lockWaitNanos = trace.getTableWaitNanos();
        }
      } finally {
        trace.addNanos(
            Phase.LOCK_WAIT, context.transaction().getLockWaitNanos() - previousLockWaitNanos);
      }
      // After a row conflict the statement keeps its locks, so that nothing overtakes it.
      boolean keepsLocks =
          savepoint != null
              && (reason == ConflictReason.CONCURRENT_UPDATE
                  || reason == ConflictReason.LOCKED_ROW_CHANGED);
      if (savepoint == null
          || (isAutocommit && (!keepsLocks || transactions.isImplicitAndUnused()))) {
        transactions.discardWrites();
      } else {
        context.transaction().rollbackToSavepoint(savepoint);
        if (reason == ConflictReason.DEADLOCK) {
          context.transaction().releaseLocksAfter(savepoint);
        } else if (!keepsLocks) {
          context.transaction().releaseRowLocksAfter(savepoint);
        }
        transactions.getTemporaryTables().setState(temporaryState);
        transactions.getSequences().rollBackAlterations(context.transaction(), alterationCount);
      }
      if (!keepsLocks) {
        LockSupport.parkNanos(
            TimeUnit.MICROSECONDS.toNanos(computeBackoffMicroseconds(reason, retryCount)));
      }
      trace.startRetry(trace.getRetryCount() + (reason == ConflictReason.OUTDATED_SCHEMA ? 0 : 1));
      activity.getCanceller().checkCancellation();
    }
  }

  private static boolean hasShardMapChanged(StatementContext context) {
    try (Snapshot latest = context.node().cluster().acquireSnapshot()) {
      return latest.getShardMap().version() != context.snapshot().getShardMap().version();
    }
  }

  private static boolean isRowConflict(@Nullable ConflictReason reason) {
    return reason == ConflictReason.CONCURRENT_UPDATE
        || reason == ConflictReason.STATEMENT_DEADLOCK;
  }

  private static Prelocking selectPrelocking(int retryCount, StatementTrace trace) {
    return retryCount > 0
            || trace.getRowCount()
                >= Limits.getLimit("rows locked for a retry", 1, MIN_LOCKED_ROW_COUNT)
        ? Prelocking.ROWS
        : Prelocking.NONE;
  }

  private StatementResult runAttempt(
      StatementContext context,
      Function<StatementContext, StatementResult> write,
      boolean isAutocommit) {
    StatementResult result;
    try {
      result = write.apply(context);
    } catch (SqlException failure) {
      if (activity.getCanceller().getReason() == null) {
        // The latest schema may allow the statement, or refuse it for another reason.
        context.confirmSnapshot();
      }
      throw failure;
    }
    return result.closeOnFailure(() -> finishWrite(context, result, isAutocommit));
  }

  private static long computeBackoffMicroseconds(@Nullable ConflictReason reason, int retryCount) {
    // After a deadlock, the waiters for tables must first poll the released locks.
    return (reason == ConflictReason.DEADLOCK ? MAX_BACKOFF_MICROSECONDS : 0)
        + ThreadLocalRandom.current()
            .nextLong(Math.min(MAX_BACKOFF_MICROSECONDS, 1000L << Math.min(retryCount, 10)));
  }

  /** Returns whether the statement would fail again if it were repeated from {@code savepoint}. */
  private static boolean needsNewTransaction(
      SqlException failure, Transaction.Savepoint savepoint) {
    return switch (failure.getConflictReason()) {
      case null -> false;
      case CONCURRENT_UPDATE, LOCKED_ROW_CHANGED, NODE_LOSS, OUTDATED_SCHEMA, STATEMENT_DEADLOCK ->
          false;
      case DEADLOCK -> savepoint.holdsLocks();
      case STALE_READ, TRANSACTION_INVALID -> true;
    };
  }

  private void finishWrite(StatementContext context, StatementResult result, boolean isAutocommit) {
    activity.getCanceller().checkCancellation();
    transactions.markWrites();
    context.transaction().finishStatement();
    if (!isAutocommit) {
      activity.getCanceller().finishWrites();
      return;
    }
    StatementTrace trace = context.trace();
    trace.measurePhase(Phase.COMMIT, transactions::commitWrites).ifPresent(trace::setCommitVersion);
    if (result instanceof StatementResult.Rows) {
      // A committed statement must not fail while it sends the rows of RETURNING.
      activity.getCanceller().finishCommand();
    }
  }

  /** Even a slow statement is repeated a few times after the loss of a node or a row conflict. */
  private boolean hasRetryTimeExpired(
      StatementTrace trace,
      SqlException failure,
      int retryCount,
      long rowWaitNanos,
      long switchNanos) {
    if (failure.getConflictReason() == ConflictReason.LOCKED_ROW_CHANGED
        || failure.getConflictReason() == ConflictReason.OUTDATED_SCHEMA) {
      return false;
    }
    if (failure.getConflictReason() == ConflictReason.NODE_LOSS) {
      return retryCount >= MIN_CONFLICT_RETRY_COUNT;
    }
    long elapsedNanos = trace.getDurationNanos() - trace.getTableWaitNanos() - switchNanos;
    if (isRowConflict(failure.getConflictReason())) {
      return retryCount >= MIN_CONFLICT_RETRY_COUNT
          && elapsedNanos - rowWaitNanos > DEFAULT_RETRY_TIMEOUT.toNanos();
    }
    long milliseconds = transactions.getSettings().getMilliseconds(Setting.LOCK_TIMEOUT);
    return milliseconds > 0
        ? elapsedNanos > TimeUnit.MILLISECONDS.toNanos(milliseconds)
        : elapsedNanos - rowWaitNanos > DEFAULT_RETRY_TIMEOUT.toNanos();
  }
}
