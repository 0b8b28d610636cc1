package dev.convoy.server.session;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.statement.LiteralPlans;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The INSERT statements of a bulk load. They are acknowledged while their rows are buffered, so
 * that the shards get whole segments: a transaction can hold only a limited amount of small writes.
 */
final class InsertBatch {
  private final NodeServices node;
  private final SessionActivity activity;
  private final TransactionState transactions;
  private final StatementContexts contexts;
  // The context of a run of pipelined INSERT statements, whose rows are not flushed yet.
  private @Nullable StatementContext batchContext;
  // The last statements of that run, which fail with it.
  private final Deque<StatementTrace> batchTraces = new ArrayDeque<>();
  // Whether statements have arrived since the catalog of that run was last found to be the newest.
  private boolean isBatchCatalogExpired;

  InsertBatch(
      NodeServices node,
      SessionActivity activity,
      TransactionState transactions,
      StatementContexts contexts) {
    this.node = node;
    this.activity = activity;
    this.transactions = transactions;
    this.contexts = contexts;
  }

  /**
   * Adds the rows of INSERT ... VALUES to the transaction's buffer. A run of them shares one round
   * of replication, and those that arrive together share one read of the catalog. Returns null if
   * the statement reads a table.
   */
  @Nullable StatementResult bufferInsert(
      Statement.Insert insert,
      List<Constant> parameters,
      StatementTrace trace,
      Successor successor) {
    contexts.checkNotReadOnly();
    StatementContext context;
    if (batchContext == null || (isBatchCatalogExpired && !isCatalogCurrent(batchContext, trace))) {
      context = openContext(trace);
    } else {
      context = contexts.createContext(batchContext.snapshot(), batchContext.authorizer(), trace);
    }
    isBatchCatalogExpired = false;
    LockedStatement locked =
        LockedStatement.bindAndLock(insert, parameters, context, () -> openContext(trace));
    trace.addNanos(Phase.LOCK_WAIT, trace.getTableWaitNanos());
    if (!(locked.bound() instanceof BoundStatement.Write write)
        || !LiteralPlans.isLiteral(write.query().plan())) {
      return null;
    }
    transactions.markWrites();
    batchContext = locked.context();
    StatementResult result = new RowWriter(locked.context()).runWrite(write);
    if (!successor.isStatement()) {
      return result.closeOnFailure(() -> flushBatch(trace));
    }
    if (batchTraces.size() == QueryLog.MAX_RECENT_COUNT) {
      batchTraces.removeFirst();
    }
    batchTraces.addLast(trace);
    return result.closeOnFailure(activity.getCanceller()::finishWrites);
  }

  /**
   * Ends a run of pipelined INSERT statements, and raises the errors of their rows. {@code trace}
   * is the statement that waits for their locks, if there is one.
   */
  void flushBatch(@Nullable StatementTrace trace) {
    if (!isInBatch()) {
      return;
    }
    batchContext = null;
    Transaction transaction = transactions.getTransaction();
    long previousLockWaitNanos = transaction.getLockWaitNanos();
    activity.getCanceller().watchWrites(transaction);
    try {
      activity.getCanceller().checkCancellation();
      transaction.flush();
    } finally {
      if (trace != null) {
        trace.addNanos(Phase.LOCK_WAIT, transaction.getLockWaitNanos() - previousLockWaitNanos);
      }
    }
    activity.getCanceller().finishWrites();
    batchTraces.clear();
  }

  /** The rows of a batch need only the snapshot's catalog, which outlasts its closing. */
  private StatementContext openContext(StatementTrace trace) {
    flushBatch(trace);
    StatementContext context = contexts.openContext(trace);
    context.snapshot().close();
    return context;
  }

  void discardBatch(SqlException failure) {
    batchContext = null;
    batchTraces.forEach(trace -> node.queryLog().getLocalLog().failFinishedTrace(trace, failure));
    batchTraces.clear();
  }

  /** Returns whether {@code statement} starts or continues a bulk load. */
  boolean accepts(Statement statement, Successor successor) {
    return statement instanceof Statement.Insert insert
        && insert.onConflict() == null
        && (successor == Successor.BULK_STATEMENT || isInBatch());
  }

  boolean isInBatch() {
    return batchContext != null;
  }

  void expireBatchCatalog() {
    isBatchCatalogExpired = true;
  }

  /** Reads no snapshot of the transaction, because that would flush its rows. */
  private boolean isCatalogCurrent(StatementContext context, StatementTrace trace) {
    try (Snapshot newest = trace.measurePhase(Phase.SNAPSHOT, node.cluster()::acquireSnapshot)) {
      return newest.getCatalogVersion() == context.snapshot().getCatalogVersion();
    }
  }
}
