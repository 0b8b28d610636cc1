package dev.convoy.server.session;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.security.ErrorRedaction;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.FailedUpsert;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.ObjectWriter;
import dev.convoy.server.statement.QueryRunner;
import dev.convoy.server.statement.RemotePlanning;
import dev.convoy.server.statement.RepositoryRequests;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.RetryLocks;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.SchemaWriter;
import dev.convoy.server.statement.SelectRunner;
import dev.convoy.server.statement.SequenceWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the statements that need a snapshot, and passes each to the class that runs its kind. */
final class DataStatementRunner {
  private final NodeServices node;
  private final SessionActivity activity;
  private final ClientChannel client;
  private final TransactionState transactions;
  private final StatementContexts contexts;
  private final WriteRetrier retrier;
  private final PreparedWrites preparedWrites;
  // The index that the current statement has created.
  private @Nullable IndexDescriptor createdIndex;

  DataStatementRunner(
      NodeServices node,
      SessionActivity activity,
      ClientChannel client,
      TransactionState transactions,
      StatementContexts contexts,
      WriteRetrier retrier,
      PreparedWrites preparedWrites) {
    this.preparedWrites = preparedWrites;
    this.node = node;
    this.activity = activity;
    this.client = client;
    this.transactions = transactions;
    this.contexts = contexts;
    this.retrier = retrier;
  }

  /** Runs a read. Its snapshot stays open until its rows are closed. */
  StatementResult.Rows runRead(
      StatementTrace trace, Function<StatementContext, StatementResult.Rows> read) {
    transactions.flushDeferredUpserts();
    StatementContext context = contexts.openContext(trace);
    try {
      StatementResult.Rows rows = read.apply(context);
      return rows.withSource(
          new ObservedSource(
              rows.source(),
              (_, _, failure) -> {
                context.sequences().finishStatement(failure == null);
                context.snapshot().close();
              }));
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
    if (statement instanceof Statement.CopyFrom && parsed.sql().equals(RepositoryRequests.SQL)) {
      return RepositoryRequests.runRequest(node, contexts.readCurrentRole(), client);
    }
    if (statement instanceof Statement.CopyTo) {
      return runRead(
          trace,
          context ->
              (StatementResult.Rows)
                  runBound(statement, context.bindStatement(statement, parameters), context));
    }

    if (statement instanceof Statement.LockTable
        && successor == Successor.SYNC
        && transactions.isImplicitAndUnused()) {
      transactions.checkInBlock("LOCK TABLE");
    }
    if (!PreparedQuery.changesOnlyRows(statement)) {
      transactions.flushDeferredUpserts();
    }
    createdIndex = null;
    StatementResult result;
    try {
      result =
          retrier.runWrite(
              statement,
              trace,
              successor,
              context -> runChange(parsed, parameters, context, resultCheck),
              (context, prelocking) -> lockForRetry(statement, parameters, context, prelocking));
    } catch (SqlException failure) {
      throw trace.hidesKeyValues() ? ErrorRedaction.removeKeyValues(failure) : failure;
    }
    if (createdIndex != null) {
      new IndexBuildWaiter(node.cluster(), activity.getCanceller(), createdIndex)
          .awaitAfterCommit(transactions, client);
    }
    return statement instanceof Statement.AlterTable alter
        ? new StatementResult.Command(alter.getCommandTag())
        : result;
  }

  /** Runs a query that has no text, and so no cached or remote plan. */
  StatementResult.Rows runQuery(
      Statement.Select query, List<Constant> parameters, StatementTrace trace) {
    return runRead(
        trace,
        context ->
            (StatementResult.Rows)
                runBound(query, context.bindStatement(query, parameters), context));
  }

  /** Evaluates {@code terms} as a select list. Raises 0A000 unless that has exactly one row. */
  List<@Nullable Object> evaluateTerms(
      List<Term> terms, List<Constant> parameters, StatementTrace trace) {
    Query query =
        Query.createSelect(terms.stream().map(term -> new SelectItem(term, null)).toList());
    try (BatchSource source = runQuery(new Statement.Select(query), parameters, trace).source()) {
      Batch batch = source.readBatch();
      if (batch == null || batch.getRowCount() != 1) {
        throw SqlException.createUnsupported("a set-returning function in this argument");
      }
      return IntStream.range(0, terms.size())
          .<@Nullable Object>mapToObj(index -> batch.getVector(index).getValue(0))
          .toList();
    }
  }

  /** Another node would not resolve the names of this session's temporary tables. */
  private Optional<RemotePlanning.PendingPlan> requestPlan(
      String sql, List<Constant> parameters, StatementTrace trace) {
    return transactions.getTemporaryTables().hasCreatedTable() || node.planCache().expectsPlan(sql)
        ? Optional.empty()
        : node.remotePlanning()
            .requestPlan(
                sql,
                parameters,
                transactions.getSettings(),
                contexts.createEvaluationContext(trace.getStartTime()),
                activity.isWarmUp());
  }

  private static void lockForRetry(
      Statement.Bindable statement,
      List<Constant> parameters,
      StatementContext context,
      WriteRetrier.Prelocking prelocking) {
    if (context.bindStatement(statement, parameters) instanceof BoundStatement.Write write) {
      if (prelocking == WriteRetrier.Prelocking.TABLE) {
        new RetryLocks(context).lockTable(write.table());
      } else if (write.deletesRows() && !write.skipsConflicts()) {
        new RetryLocks(context).lockRows(write);
      }
    }
  }

  private StatementResult runChange(
      ParsedStatement parsed,
      List<Constant> parameters,
      StatementContext firstContext,
      Consumer<ResultColumns> resultCheck) {
    Statement.Bindable statement = (Statement.Bindable) parsed.statement();
    Statement.Bindable boundStatement =
        transactions.getTemporaryTables().removeTemporaryIndexes(statement, firstContext);
    try (LockedStatement locked =
        LockedStatement.bindAndLock(
            boundStatement,
            parameters,
            preparedWrites.createBinder(parsed.withStatement(boundStatement), parameters),
            firstContext,
            () -> contexts.openContext(firstContext.trace()))) {
      BoundStatement bound = locked.bound();
      StatementContext context = locked.context();
      if (bound instanceof BoundStatement.Write write && !write.returningNames().isEmpty()) {
        resultCheck.accept(ResultColumns.ofReturning(write));
      }
      try {
        return (preparedWrites.isSelected(bound)
                ? preparedWrites.runSelected(statement, parameters, context)
                : runBound(statement, bound, context))
            .closeOnFailure(
                () -> {
                  transactions.getTemporaryTables().recordChange(statement, bound, context);
                  activity.getCanceller().checkCancellation();
                  context.sequences().finishStatement(true);
                  context.finishWrites();
                  locked.recordReads();
                });
      } catch (SqlException failure) {
        context.sequences().finishStatement(false);
        if (statement instanceof Statement.Insert insert) {
          new FailedUpsert(context, insert, parameters).awaitConflictingRows(failure);
        }
        throw nameIndexedTable(failure, bound);
      }
    }
  }

  /** A shard that finds a duplicate in a unique index does not know the table of that index. */
  private static SqlException nameIndexedTable(SqlException failure, BoundStatement bound) {
    TableDescriptor table =
        switch (bound) {
          case BoundStatement.Write write -> write.table();
          case BoundStatement.CopyFrom copy -> copy.table();
          case BoundStatement.AlterTable alter -> alter.newTable();
          default -> null;
        };
    return table != null
            && failure.getDetail() instanceof ErrorDetail.ViolatedConstraint violated
            && violated.schema().equals(IndexDescriptor.STORAGE_SCHEMA)
        ? SqlException.createDetailed(
            failure.getState(),
            String.valueOf(failure.getMessage()),
            new ErrorDetail.ViolatedConstraint(
                table.schema(), table.name(), violated.constraintName(), violated.description()))
        : failure;
  }

  private StatementResult runBound(
      Statement statement, BoundStatement bound, StatementContext context) {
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
      case BoundStatement.Drop drop -> new ObjectWriter(context).dropObjects(drop);
      case BoundStatement.CreateSchema create ->
          new ObjectWriter(context).createSchema(create.statement());
      case BoundStatement.CreateObject create ->
          new ObjectWriter(context).createObject(create.object());
      case BoundStatement.CreateSequence create ->
          new SequenceWriter(context).createSequence(create.sequence());
      case BoundStatement.Replace(RelationDescriptor.Sequence sequence, _)
          when statement instanceof Statement.AlterSequence alter ->
          new SequenceWriter(context).alterSequence(sequence, alter.options());
      case BoundStatement.ObjectChange change -> new ObjectWriter(context).changeObject(change);
      case BoundStatement.Truncate truncate -> new SchemaWriter(context).truncateTables(truncate);
      case BoundStatement.AlterTable alter ->
          new SchemaWriter(context)
              .alterTable(
                  alter,
                  statement instanceof Statement.CreateIndex ? "CREATE INDEX" : "ALTER TABLE");
      case BoundStatement.LockTable _ -> {
        context.transaction().discardUnusedSnapshot();
        yield new StatementResult.Command("LOCK TABLE");
      }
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
}
