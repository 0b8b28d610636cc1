package dev.convoy.server.session;

import com.google.common.primitives.Ints;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.ErrorRedaction;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.LiteralPlans;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.OwnershipWriter;
import dev.convoy.server.statement.QueryRunner;
import dev.convoy.server.statement.RemotePlanning;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.SchemaWriter;
import dev.convoy.server.statement.SelectRunner;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the statements that need a snapshot, and retries writes after conflicts. */
final class DataStatementRunner {
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_BACKOFF_MICROSECONDS = 50_000;
  private static final int MIN_CONFLICT_RETRY_COUNT = 4;

  private final NodeServices node;
  private final SessionActivity activity;
  private final ClientChannel client;
  private final TransactionState transactions;
  // The context of a run of pipelined INSERT statements, whose rows are not flushed yet.
  private @Nullable StatementContext batchContext;
  // The last statements of that run, which fail with it.
  private final Deque<StatementTrace> batchTraces = new ArrayDeque<>();
  // Whether statements have arrived since the catalog of that run was last found to be the newest.
  private boolean isBatchCatalogExpired;
  // The index that the current statement has created.
  private @Nullable IndexDescriptor createdIndex;

  DataStatementRunner(
      NodeServices node,
      SessionActivity activity,
      ClientChannel client,
      TransactionState transactions) {
    this.node = node;
    this.activity = activity;
    this.client = client;
    this.transactions = transactions;
  }

  /** Takes the statement's snapshot, which the caller closes. */
  private StatementContext openContext(StatementTrace trace) {
    flushBatch(trace);
    int snapshotId = getRetainedSnapshotId();
    if (snapshotId != 0) {
      // Starts the statement in the transaction, from which the authorizer reads the newest roles.
      transactions.getTransaction().acquireSnapshot().close();
    }
    Snapshot snapshot =
        snapshotId == 0
            ? trace.measurePhase(Phase.SNAPSHOT, transactions.getTransaction()::acquireSnapshot)
            : node.cluster().getRetainedSnapshots().acquireSnapshot(snapshotId);
    trace.setSnapshotVersion(snapshot.getVersion());
    try {
      Authorizer authorizer =
          Authorizer.create(transactions.getTransaction(), snapshot, activity.getLoginRole());
      if (snapshotId != 0 && !authorizer.isSuperuser()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: only a superuser may read a retained snapshot");
      }
      return createContext(snapshot, authorizer, trace);
    } catch (RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  /** Returns 0 unless the session reads a retained snapshot. */
  private int getRetainedSnapshotId() {
    return Ints.saturatedCast(transactions.getSettings().getCount(Setting.SNAPSHOT_ID));
  }

  <T> T withBinder(EvaluationContext evaluation, Function<Binder, T> action) {
    flushBatch(null);
    int snapshotId = getRetainedSnapshotId();
    try (Snapshot snapshot =
        snapshotId == 0
            ? transactions.acquireCatalogSnapshot()
            : node.cluster().getRetainedSnapshots().acquireSnapshot(snapshotId)) {
      return action.apply(
          new Binder(
              new SystemCatalog(snapshot.getCatalog(), activity.getTemporarySchema()),
              transactions.getSettings().getSearchPath(),
              evaluation,
              new SystemFunctions(activity, transactions.getSettings(), snapshot)));
    }
  }

  /** Runs a read. Its snapshot stays open until its rows are closed. */
  StatementResult.Rows runRead(
      StatementTrace trace, Function<StatementContext, StatementResult.Rows> read) {
    StatementContext context = openContext(trace);
    try {
      StatementResult.Rows rows = read.apply(context);
      return rows.withSource(
          new ObservedSource(rows.source(), (_, _, _) -> context.snapshot().close()));
    } catch (RuntimeException | Error failure) {
      context.snapshot().close();
      throw failure;
    }
  }

  /**
   * The statement of {@code parsed} must be bindable. {@code resultCheck} can refuse the columns of
   * RETURNING before the write commits.
   */
  StatementResult runBindable(
      ParsedStatement parsed,
      List<Constant> parameters,
      StatementTrace trace,
      Successor successor,
      Consumer<ResultColumns> resultCheck) {
    Statement.Bindable statement = (Statement.Bindable) parsed.statement();
    if (statement instanceof Statement.Select) {
      SelectRunner runner =
          new SelectRunner(parsed, parameters, () -> requestPlan(parsed.sql(), parameters, trace));
      return runRead(trace, runner::runSelect);
    }
    if (statement instanceof Statement.CopyTo) {
      return runRead(
          trace,
          context ->
              (StatementResult.Rows)
                  runBound(context.bindStatement(statement, parameters), context));
    }
    if (statement instanceof Statement.Insert insert
        && insert.onConflict() == null
        && (successor == Successor.STATEMENT || isInBatch())) {
      StatementResult result = bufferInsert(insert, parameters, trace, successor);
      if (result != null) {
        return result;
      }
    }
    createdIndex = null;
    StatementResult result;
    try (RetryReservation reservation = new RetryReservation()) {
      result =
          runWrite(
              statement,
              trace,
              successor,
              context -> runAttempt(statement, parameters, context, reservation, resultCheck));
    } catch (SqlException failure) {
      throw trace.hidesKeyValues() ? ErrorRedaction.removeKeyValues(failure) : failure;
    }
    if (createdIndex != null) {
      new IndexBuildWaiter(node.cluster(), activity.getCanceller(), createdIndex)
          .awaitAfterCommit(transactions, client);
    }
    return result;
  }

  /** Another node would not resolve the names of this session's temporary tables. */
  private Optional<RemotePlanning.PendingPlan> requestPlan(
      String sql, List<Constant> parameters, StatementTrace trace) {
    return transactions.getTemporaryTables().hasCreatedTable()
        ? Optional.empty()
        : node.remotePlanning()
            .requestPlan(
                sql,
                parameters,
                transactions.getSettings(),
                createEvaluationContext(trace.getStartTime()),
                activity.isWarmUp());
  }

  private StatementResult runAttempt(
      Statement.Bindable statement,
      List<Constant> parameters,
      StatementContext context,
      RetryReservation reservation,
      Consumer<ResultColumns> resultCheck) {
    if (!reservation.isNeeded(context.trace().getRowCount())) {
      return runChange(statement, parameters, context, resultCheck);
    }
    reservation.reserveRows(statement, parameters, context);
    StatementContext laterContext = openContext(context.trace());
    try (var _ = laterContext.snapshot()) {
      return runChange(statement, parameters, laterContext, resultCheck);
    }
  }

  private StatementResult runChange(
      Statement.Bindable statement,
      List<Constant> parameters,
      StatementContext context,
      Consumer<ResultColumns> resultCheck) {
    BoundStatement bound =
        context.bindStatement(
            transactions.getTemporaryTables().removeTemporaryIndexes(statement, context),
            parameters);
    if (bound instanceof BoundStatement.Write write && !write.returningNames().isEmpty()) {
      resultCheck.accept(new ResultColumns(write.returningNames(), write.getReturningTypes()));
    }
    StatementResult result = runBound(bound, context);
    new OwnershipWriter(context).recordChange(bound);
    transactions.getTemporaryTables().recordChange(statement, bound, context);
    return result;
  }

  /**
   * Runs a write until its constraints are checked, or until it is committed if nothing follows it.
   */
  StatementResult runWrite(
      Statement statement,
      StatementTrace trace,
      Successor successor,
      Function<StatementContext, StatementResult> write) {
    boolean isAutocommit = successor == Successor.SYNC && transactions.isImplicitAndUnused();
    boolean canRetry =
        !(statement instanceof Statement.CopyFrom)
            && (isAutocommit || !transactions.isRepeatableRead());
    if (!(statement instanceof Statement.Analyze)) {
      checkNotReadOnly();
    }
    flushBatch(trace);
    Transaction.Savepoint savepoint =
        canRetry && !isAutocommit ? transactions.getTransaction().createSavepoint() : null;
    TemporaryTables.State temporaryState = transactions.getTemporaryTables().getState();
    for (int retryCount = 0; ; retryCount++) {
      StatementContext context = openContext(trace);
      long previousLockWaitNanos = context.transaction().getLockWaitNanos();
      try (var _ = context.snapshot()) {
        StatementResult result = write.apply(context);
        return closeOnFailure(result, () -> finishWrite(context, result, isAutocommit));
      } catch (SqlException failure) {
        if (!canRetry
            || failure.getState() != SqlState.SERIALIZATION_FAILURE
            || (!isAutocommit && context.transaction().isDeadlockVictim())
            || hasRetryTimeExpired(trace, failure, retryCount)) {
          throw failure;
        }
      } finally {
        trace.addNanos(
            Phase.LOCK_WAIT, context.transaction().getLockWaitNanos() - previousLockWaitNanos);
      }
      if (savepoint == null) {
        transactions.discardWrites();
      } else {
        context.transaction().rollbackToSavepoint(savepoint);
        transactions.getTemporaryTables().setState(temporaryState);
      }
      long backoffLimit = Math.min(MAX_BACKOFF_MICROSECONDS, 1000L << Math.min(retryCount, 10));
      LockSupport.parkNanos(
          TimeUnit.MICROSECONDS.toNanos(ThreadLocalRandom.current().nextLong(backoffLimit)));
      trace.startRetry(retryCount + 1);
      activity.getCanceller().checkCancellation();
    }
  }

  private void finishWrite(StatementContext context, StatementResult result, boolean isAutocommit) {
    activity.getCanceller().checkCancellation();
    transactions.markWrites();
    context.transaction().flush();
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

  /** Runs {@code action} and returns {@code result}, whose rows hold memory until it is closed. */
  private static StatementResult closeOnFailure(StatementResult result, Runnable action) {
    try {
      action.run();
      return result;
    } catch (RuntimeException | Error failure) {
      if (result instanceof StatementResult.Rows rows) {
        rows.source().close();
      }
      throw failure;
    }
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

  void expireBatchCatalog() {
    isBatchCatalogExpired = true;
  }

  /** Reads no snapshot of the transaction, because that would flush its rows. */
  private boolean isCatalogCurrent(StatementContext context, StatementTrace trace) {
    try (Snapshot newest = trace.measurePhase(Phase.SNAPSHOT, node.cluster()::acquireSnapshot)) {
      return newest.getCatalogVersion() == context.snapshot().getCatalogVersion();
    }
  }

  void discardBatch(SqlException failure) {
    batchContext = null;
    batchTraces.forEach(trace -> node.queryLog().getLocalLog().failFinishedTrace(trace, failure));
    batchTraces.clear();
  }

  /**
   * Even a slow statement is repeated a few times after the loss of a node and, without
   * lock_timeout, after a concurrent update.
   */
  private boolean hasRetryTimeExpired(StatementTrace trace, SqlException failure, int retryCount) {
    if (failure.getMessage().startsWith(RowWriter.INTERRUPTED_QUERY_PREFIX)) {
      return retryCount >= MIN_CONFLICT_RETRY_COUNT;
    }
    long milliseconds = transactions.getSettings().getMilliseconds(Setting.LOCK_TIMEOUT);
    if (milliseconds > 0) {
      return trace.getDurationNanos() > TimeUnit.MILLISECONDS.toNanos(milliseconds);
    }
    return trace.getDurationNanos() > DEFAULT_RETRY_TIMEOUT.toNanos()
        && (retryCount >= MIN_CONFLICT_RETRY_COUNT
            || !Transaction.CONCURRENT_UPDATE_MESSAGE.equals(failure.getMessage()));
  }

  boolean isInBatch() {
    return batchContext != null;
  }

  /**
   * Adds the rows of INSERT ... VALUES to the transaction's buffer. A run of them shares one round
   * of replication, and those that arrive together share one read of the catalog. Returns null if
   * the statement reads a table.
   */
  private @Nullable StatementResult bufferInsert(
      Statement.Insert insert,
      List<Constant> parameters,
      StatementTrace trace,
      Successor successor) {
    checkNotReadOnly();
    StatementContext context;
    if (batchContext == null || (isBatchCatalogExpired && !isCatalogCurrent(batchContext, trace))) {
      context = openContext(trace);
      context.snapshot().close();
    } else {
      context = createContext(batchContext.snapshot(), batchContext.authorizer(), trace);
    }
    isBatchCatalogExpired = false;
    if (!(context.bindStatement(insert, parameters) instanceof BoundStatement.Write write)
        || !LiteralPlans.isLiteral(write.query().plan())) {
      return null;
    }
    transactions.markWrites();
    batchContext = context;
    StatementResult result = new RowWriter(context).runWrite(write);
    if (successor != Successor.STATEMENT) {
      return closeOnFailure(result, () -> flushBatch(trace));
    }
    if (batchTraces.size() == QueryLog.MAX_RECENT_COUNT) {
      batchTraces.removeFirst();
    }
    batchTraces.addLast(trace);
    return closeOnFailure(result, activity.getCanceller()::finishWrites);
  }

  private StatementResult runBound(BoundStatement bound, StatementContext context) {
    return switch (bound) {
      case BoundQuery query -> new QueryRunner(context).runSelect(query);
      case BoundStatement.CopyTo copy -> new QueryRunner(context).runCopyTo(copy);
      case BoundStatement.Write write -> new RowWriter(context).runWrite(write);
      case BoundStatement.CopyFrom copy -> new RowWriter(context).runCopy(copy);
      case BoundStatement.CreateTable create -> new SchemaWriter(context).createTable(create);
      case BoundStatement.CreateView create -> new SchemaWriter(context).createView(create);
      case BoundStatement.CreateIndex create -> {
        createdIndex = new SchemaWriter(context).createIndex(create);
        yield new StatementResult.Command("CREATE INDEX");
      }
      case BoundStatement.DropIndex drop -> new SchemaWriter(context).dropIndexes(drop);
      case BoundStatement.Drop drop -> new SchemaWriter(context).dropRelations(drop);
      case BoundStatement.Truncate truncate -> new SchemaWriter(context).truncateTables(truncate);
      case BoundStatement.AlterTable alter -> new SchemaWriter(context).alterTable(alter);
      case BoundStatement.Skipped skipped -> new SchemaWriter(context).skipStatement(skipped);
      case BoundStatement.Analyze analyze -> analyzeTables(analyze);
    };
  }

  /**
   * Statistics describe committed rows, so a transaction with writes refreshes them after its
   * commit.
   */
  private StatementResult analyzeTables(BoundStatement.Analyze analyze) {
    if (transactions.hasWrites()) {
      transactions.addCommitAction(
          (long) Long.BYTES * analyze.tables().size(),
          () -> analyzeCommittedTables(analyze.tables()));
    } else {
      activity
          .getCanceller()
          .runInterruptibly(() -> node.cluster().analyzeTables(analyze.tables()));
    }
    return new StatementResult.Command(analyze.commandTag());
  }

  private void analyzeCommittedTables(List<TableDescriptor> tables) {
    try (Snapshot snapshot = node.cluster().acquireSnapshot()) {
      node.cluster()
          .analyzeTables(
              tables.stream()
                  .flatMap(
                      table ->
                          snapshot.getCatalog().findTable(table.schema(), table.name()).stream())
                  .toList());
    } catch (SqlException failure) {
      client.sendNotice(
          failure.getState(),
          "the transaction is committed, but ANALYZE failed: " + failure.getMessage());
    }
  }

  private StatementContext createContext(
      Snapshot snapshot, Authorizer authorizer, StatementTrace trace) {
    transactions
        .getTransaction()
        .setLockTimeout(
            Duration.ofMillis(transactions.getSettings().getMilliseconds(Setting.LOCK_TIMEOUT)));
    return new StatementContext(
        node,
        transactions.getTransaction(),
        snapshot,
        authorizer,
        activity,
        trace,
        transactions.getSettings(),
        createEvaluationContext(trace.getStartTime()),
        client);
  }

  EvaluationContext createEvaluationContext(Instant statementStart) {
    return new EvaluationContext(
        transactions.getSettings().getValue(Setting.TIME_ZONE),
        transactions.getStartMicroseconds(),
        SessionActivity.toMicroseconds(statementStart));
  }

  private void checkNotReadOnly() {
    if (transactions.getSettings().isEnabled(Setting.TRANSACTION_READ_ONLY)
        || transactions.getSettings().getCount(Setting.SNAPSHOT_ID) != 0) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot write in a read-only transaction");
    }
  }
}
