package dev.convoy.server.session;

import static dev.convoy.server.statement.StatementResult.runCommand;
import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.StatementDescription;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.AccessControlRunner;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.QueryRunner;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.server.system.UnimplementedNames;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectDirectory;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.format.Strings;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the statements of one client. After any exception, the caller calls {@link #handleFailure}.
 */
public final class Session implements AutoCloseable {
  private static final Duration MAX_IDLE_TIME_WITH_RESOURCES = Duration.ofHours(1);

  private final NodeServices node;
  private final SessionActivity activity;
  private final ClientChannel client;
  private final SessionMemory memory;
  private final SessionObjects objects;
  private final TransactionState transactions;
  private final StatementContexts contexts;
  private final WriteRetrier retrier;
  private final DataStatementRunner dataRunner;
  private final ControlStatementRunner controlRunner;
  private final PreparedStatementRunner preparedRunner;
  private final CursorRunner cursorRunner;
  private final WriteSetRunner writeSets;

  public Session(
      NodeServices node, SessionActivity activity, Settings settings, ClientChannel client) {
    this.node = node;
    this.activity = activity;
    this.client = client;
    memory = new SessionMemory(node.sessionMemory());
    objects = new SessionObjects(activity.getPortalNames(), memory);
    transactions =
        new TransactionState(
            node.cluster(),
            activity,
            settings,
            objects,
            memory,
            new TemporaryTables(activity.getTemporarySchema(), memory));
    contexts = new StatementContexts(node, activity, client, transactions);
    retrier = new WriteRetrier(activity, transactions, contexts);
    PreparedWrites preparedWrites = new PreparedWrites(memory);
    dataRunner =
        new DataStatementRunner(
            node, activity, client, transactions, contexts, retrier, preparedWrites);
    controlRunner =
        new ControlStatementRunner(
            transactions, settings, client, this::isSuperuser, this::readCurrentRole);
    preparedRunner = new PreparedStatementRunner(this, objects, contexts);
    cursorRunner = new CursorRunner(this, objects, transactions);
    writeSets =
        new WriteSetRunner(
            activity, transactions, contexts, retrier, preparedRunner, preparedWrites);
  }

  public SessionActivity getActivity() {
    return activity;
  }

  StatementContexts getContexts() {
    return contexts;
  }

  public SessionObjects getObjects() {
    return objects;
  }

  public Settings getSettings() {
    return transactions.getSettings();
  }

  public TransactionStatus getTransactionStatus() {
    return transactions.getStatus();
  }

  /** Returns the context for converting values from and to text. */
  public EvaluationContext getFormatContext() {
    long now = SessionActivity.toMicroseconds(Instant.now());
    return new EvaluationContext(
        getSettings().getValue(Setting.TIME_ZONE),
        transactions.isOpen() ? transactions.getStartMicroseconds() : now,
        now);
  }

  /** Returns the value of a parameter in the text format. */
  public Constant parseValue(SqlType type, String text) {
    // The text 'now' denotes the start of the transaction that Bind begins.
    transactions.startStatement(SessionActivity.toMicroseconds(Instant.now()));
    return type.hasObjectNames()
            || (type.getScalarType().withCollation(null).equals(SqlType.NAME)
                && Strings.isLongName(text))
        ? withBinder(binder -> binder.evaluateArgument(new Term.StringLiteral(text), type))
        : new Constant(type, TextFormat.parse(type, text, getFormatContext()));
  }

  /** Returns how long the session may wait for its client; 0 for no limit. */
  public long getIdleTimeoutMillis() {
    long timeout =
        getTransactionStatus() == TransactionStatus.IDLE
            ? 0
            : getSettings().getMilliseconds(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT);
    return timeout == 0 && (transactions.holdsResources() || objects.hasCursors())
        ? MAX_IDLE_TIME_WITH_RESOURCES.toMillis()
        : timeout;
  }

  /** Makes the work up to {@link #finishCommand} cancellable, and starts its timeout. */
  public void startCommand() {
    // A statement that has run in a write set needs no timer.
    activity
        .getCanceller()
        .startCommand(
            writeSets.peekResult() instanceof StatementResult.Command
                ? 0
                : getSettings().getMilliseconds(Setting.STATEMENT_TIMEOUT));
  }

  public void finishCommand() {
    activity.getCanceller().finishCommand();
  }

  private <T> T callInCommand(String sql, Supplier<T> action) {
    try {
      return activity
          .getCanceller()
          .callInCommand(getSettings().getMilliseconds(Setting.STATEMENT_TIMEOUT), action);
    } catch (SqlException failure) {
      throw UnimplementedNames.classifyFailure(failure, sql);
    }
  }

  public List<ParsedStatement> parseStatements(String sql) {
    try {
      return callInCommand(
          sql,
          () ->
              node.sessionScheduler()
                  .callInSlices(
                      activity.getCanceller()::checkCancellation,
                      () -> parseWithTruncatedNames(sql)));
    } catch (RuntimeException | VirtualMachineError failure) {
      SqlException exception = SqlException.from(failure);
      String loggedSql = PasswordRedaction.redactUnparsedText(sql);
      var _ =
          failTrace(
              activity.startTrace(loggedSql),
              loggedSql.equals(sql) ? exception : PasswordRedaction.redactFailure(exception));
      throw exception;
    }
  }

  private List<ParsedStatement> parseWithTruncatedNames(String sql) {
    List<ParsedStatement> statements = memory.parseStatements(sql);
    Set<String> longNames = new HashSet<>();
    statements.forEach(statement -> longNames.addAll(statement.longNames()));
    return longNames.isEmpty() || getSettings().isEnabled(Setting.ALLOW_LONG_NAMES)
        ? statements
        : memory.parseStatements(LongNames.truncateNames(sql, longNames, node.cluster(), client));
  }

  /** Infers the parameter types of {@code query}, and returns its result columns, if it has any. */
  public Optional<ResultColumns> describeQuery(PreparedQuery query) {
    try {
      return analyzeQuery(query);
    } catch (SqlException failure) {
      logRejectedQuery(query, failure);
      throw failure;
    }
  }

  /** As {@link #describeQuery}, within a statement that logs its own failure. */
  Optional<ResultColumns> analyzeQuery(PreparedQuery query) {
    ParsedStatement parsed = query.getParsed();
    Optional<ResultColumns> columns =
        parsed == null
            ? Optional.empty()
            : callInCommand(parsed.sql(), () -> describeWithDomains(query));
    columns.ifPresent(query::recordDescription);
    return columns.map(query::withDescribedOids);
  }

  /** A domain that the first description infers can select other overloads. */
  private Optional<ResultColumns> describeWithDomains(PreparedQuery query) {
    ParsedStatement declared = preparedRunner.getStatementWithDomains(query);
    Optional<ResultColumns> columns = describeStatement(declared.statement(), query);
    ParsedStatement inferred = preparedRunner.getStatementWithDomains(query);
    return inferred.sql().equals(declared.sql())
        ? columns
        : describeStatement(inferred.statement(), query);
  }

  /** Returns the result columns of {@code portal}. */
  public Optional<ResultColumns> describePortal(Portal portal) {
    ParsedStatement parsed = portal.getQuery().getParsed();
    if (parsed == null || isWithoutResult(parsed.statement())) {
      return Optional.empty();
    }
    if (portal.getResult() == null) {
      if (writeSets.peekResult() instanceof StatementResult.Rows rows) {
        portal.getQuery().recordDescription(rows.columns());
        return Optional.of(portal.getQuery().withDescribedOids(rows.columns()));
      }
      return describeQuery(portal.getQuery());
    }
    checkAllowed(portal.getQuery());
    return portal.getResult() instanceof StatementResult.Rows rows
        ? Optional.of(portal.getQuery().withDescribedOids(rows.columns()))
        : Optional.empty();
  }

  /** Raises 25P02 if the transaction has failed and {@code query} does not end that state. */
  public void checkAllowed(PreparedQuery query) {
    ParsedStatement parsed = query.getParsed();
    if (parsed != null
        && !(parsed.statement() instanceof Statement.Commit
            || parsed.statement() instanceof Statement.Rollback
            || parsed.statement() instanceof Statement.RollbackToSavepoint)) {
      transactions.checkNotFailed();
    }
  }

  /** Returns whether {@code statement} is a query whose start has no effect. */
  public static boolean isStartedAtBind(Statement statement) {
    return statement instanceof Statement.Select select && !SetConfigRunner.canRun(select);
  }

  /** Runs the statement of {@code portal} up to its first row, unless that has been done. */
  public StatementResult startPortal(Portal portal, Successor successor) {
    ParsedStatement parsed = requireNonNull(portal.getQuery().getParsed());
    checkAllowed(portal.getQuery());
    portal.activate();
    StatementResult result = portal.getResult();
    if (result == null) {
      StatementTrace trace = activity.startTrace(PasswordRedaction.redactStatement(parsed));
      result = runTraced(portal, trace, successor);
      portal.setResult(result, trace, memory, () -> node.pausedResults().addResult(trace));
      if (result instanceof StatementResult.Rows rows && rows.copyFormatters() == null) {
        checkResultColumns(portal, rows.columns());
      }
    } else {
      activity.resumeTrace(portal.getTrace());
    }
    return result;
  }

  /** The columns of EXECUTE must also be those of the statement that it names. */
  private void checkResultColumns(Portal portal, ResultColumns columns) {
    if (requireNonNull(portal.getQuery().getParsed()).statement()
        instanceof Statement.Execute execute) {
      objects.getPreparedQuery(execute.name()).checkResultColumns(columns);
    }
    portal.checkResultColumns(columns);
  }

  /** Call when a message or a statement has succeeded: its portals outlive a later failure. */
  public void recordSuccess() {
    objects.deactivatePortals(false);
  }

  /** Commits the implicit transaction, if there is one. */
  public void synchronize() {
    try {
      commitImplicitTransaction();
    } catch (SqlException failure) {
      activity.failPreviousTrace(failure);
      throw failure;
    }
    publishIdleStatus();
  }

  /** Logs a statement that has failed before it could start. */
  public void logRejectedQuery(PreparedQuery query, SqlException failure) {
    ParsedStatement parsed = query.getParsed();
    if (parsed != null) {
      var _ = failTrace(activity.startTrace(PasswordRedaction.redactStatement(parsed)), failure);
    }
  }

  private void commitImplicitTransaction() {

    if (getTransactionStatus() == TransactionStatus.IDLE) {
      OptionalLong version = transactions.commit();
      StatementTrace trace = activity.getPreviousTrace();
      if (trace != null) {
        version.ifPresent(trace::setCommitVersion);
      }
    }
  }

  /**
   * Call when the client does not read. Raises 53200 if the node cannot hold the buffers of the
   * open results.
   */
  public void pauseResults() {
    objects.getOpenPortals().forEach(Portal::pause);
  }

  public void handleFailure(SqlException failure) {
    activity.failRunningTrace(failure);
    writeSets.discardResults();
    objects.deactivatePortals(true);
    objects.closePortal("");
    transactions.fail();
    publishIdleStatus();
  }

  @Override
  public void close() {
    activity.failRunningTrace(SessionActivity.createDisconnectionFailure());
    node.sessions().unregister(activity);
    transactions.rollBack();
    memory.close();
    if (transactions.getTemporaryTables().hasCreatedTable()) {
      node.temporaryTables().requestCleanup();
    }
    activity.summarizeFinishedTrace();
  }

  private boolean isSuperuser() {
    return readCurrentRole(getSettings()).isSuperuser();
  }

  /** See {@link AccessCatalog#getCurrentRole}. */
  private Role readCurrentRole(Settings settings) {
    Role role = activity.getLoginRole();
    return role.isAdministrator() && settings.findRoleName().isEmpty()
        ? role
        : transactions.readAccessCatalog().getCurrentRole(role, settings);
  }

  private void publishIdleStatus() {
    activity.setIdleStatus(
        getTransactionStatus().getActivityState(),
        getSettings().getValue(Setting.APPLICATION_NAME));
  }

  private StatementResult runTraced(Portal portal, StatementTrace trace, Successor successor) {
    ParsedStatement parsed = requireNonNull(portal.getQuery().getParsed());
    StatementResult result;
    try {
      transactions.startStatement(SessionActivity.toMicroseconds(trace.getStartTime()));
      result = callInCommand(parsed.sql(), () -> runStatement(portal, trace, successor));
    } catch (RuntimeException | VirtualMachineError failure) {
      throw failTrace(trace, failure);
    }
    if (result instanceof StatementResult.Rows rows) {
      return rows.withSource(
          new ObservedSource(
              rows.source(),
              (rowCount, idleNanos, failure) -> {
                trace.addNanos(Phase.CLIENT, idleNanos);
                trace.setRowCount(rowCount);
                if (failure != null) {
                  trace.setFailure(failure);
                }
                activity.finishTrace(trace);
              }));
    }
    // The trace of a cursor's query stands for its DECLARE.
    if (!(parsed.statement() instanceof Statement.DeclareCursor)) {
      activity.finishTrace(trace);
    }
    return result;
  }

  private SqlException failTrace(StatementTrace trace, Throwable failure) {
    SqlException exception = SqlException.from(failure);
    trace.setFailure(exception);
    activity.finishTrace(trace);
    return exception;
  }

  private StatementResult runStatement(Portal portal, StatementTrace trace, Successor successor) {

    StatementResult setResult = writeSets.tryRunInSet(portal, trace);
    if (setResult != null) {
      return setResult;
    }
    ParsedStatement parsed = preparedRunner.getExecutableStatement(portal.getQuery());
    List<Constant> parameters = preparedRunner.getExecutableParameters(portal);
    return switch (parsed.statement()) {
      case Statement.Select select when SetConfigRunner.canRun(select) ->
          runSetConfig(select, parameters, trace);
      case Statement.Bindable _ ->
          dataRunner.runBindable(parsed, parameters, trace, successor, portal::checkResultColumns);
      case Statement.Explain explain ->
          dataRunner.runRead(trace, context -> explainStatement(explain, parameters, context));
      case Statement.Begin begin -> controlRunner.beginBlock(begin);
      case Statement.Commit _ -> controlRunner.endBlock(true, trace);
      case Statement.Rollback _ -> controlRunner.endBlock(false, trace);
      case Statement.Savepoint(String name) ->
          runCommand("SAVEPOINT", () -> transactions.createSavepoint(name));
      case Statement.ReleaseSavepoint(String name) ->
          runCommand("RELEASE", () -> transactions.releaseSavepoint(name));
      case Statement.RollbackToSavepoint(String name) ->
          runCommand("ROLLBACK", () -> transactions.rollBackToSavepoint(name));
      case Statement.SetTransaction set ->
          runCommand("SET", () -> controlRunner.setModes(set.modes(), set.isSessionDefault()));
      case Statement.SetSetting set ->
          runCommand(
              "SET", () -> controlRunner.changeSetting(set.name(), set.value(), set.isLocal()));
      case Statement.ResetSetting reset ->
          runCommand("RESET", () -> controlRunner.resetSetting(reset.name()));
      case Statement.ShowSetting show -> controlRunner.showSetting(show);
      case Statement.Discard(String target) ->
          runCommand("DISCARD " + target.toUpperCase(Locale.ROOT), () -> discardState(target));
      case Statement.Prepare prepare ->
          runCommand("PREPARE", () -> preparedRunner.prepareStatement(prepare, parsed));
      case Statement.Execute execute
          when preparedRunner.getBindableStatement(execute).statement()
                  instanceof Statement.Select select
              && SetConfigRunner.canRun(select) ->
          runSetConfig(select, preparedRunner.evaluateArguments(execute), trace);
      case Statement.Execute execute ->
          dataRunner.runBindable(
              preparedRunner.getBindableStatement(execute),
              preparedRunner.evaluateArguments(execute),
              trace,
              successor,
              columns -> checkResultColumns(portal, columns));
      case Statement.Deallocate deallocate -> preparedRunner.deallocateStatement(deallocate.name());
      case Statement.DeclareCursor declare ->
          runCommand(
              "DECLARE CURSOR", () -> cursorRunner.declareCursor(declare, parsed, parameters));
      case Statement.Fetch fetch -> cursorRunner.fetchRows(fetch);
      case Statement.CloseCursor close ->
          runCommand(
              close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR",
              () -> cursorRunner.closeCursor(close.name()));
      case Statement.SubscriptionCommand command ->
          InternalSession.runStatement(contexts, command.statement());
      case Statement.Unlisten _ -> new StatementResult.Command("UNLISTEN");
      case Statement.AccessControl statement ->
          retrier.runWrite(
              statement,
              trace,
              successor,
              context -> {
                if (statement instanceof Statement.AlterRole) {
                  transactions.addCommitAction(
                      0, context.node().administratorPassword()::distributePassword);
                }
                StatementResult result =
                    new AccessControlRunner(context, transactions.getGrantScopes())
                        .runStatement(statement);
                if (statement instanceof Statement.DropOwned) {
                  transactions.getTemporaryTables().removeOrphanedIndexes(context.transaction());
                }
                return result;
              });
    };
  }

  private StatementResult runSetConfig(
      Statement.Select select, List<Constant> parameters, StatementTrace trace) {
    Statement.Select results =
        new SetConfigRunner(
                controlRunner, terms -> dataRunner.evaluateTerms(terms, parameters, trace))
            .applyCalls(select);
    return dataRunner.runQuery(results, parameters, trace);
  }

  private StatementResult.Rows explainStatement(
      Statement.Explain explain, List<Constant> parameters, StatementContext context) {
    // The client gets no rows, so the transaction records no read.
    Set<CatalogContents.Name> readNames = new HashSet<>();
    BoundStatement bound =
        switch (explain.statement()) {
          case Statement.Bindable statement ->
              context.bindStatement(statement, parameters, readNames);
          case Statement.Execute execute ->
              context.bindStatement(
                  (Statement.Bindable) preparedRunner.getBindableStatement(execute).statement(),
                  preparedRunner.evaluateArguments(execute),
                  readNames);
          default -> throw SqlException.createUnsupported("EXPLAIN of this kind of statement");
        };
    return new QueryRunner(context).runExplain(bound, explain.options());
  }

  private static boolean isWithoutResult(Statement statement) {
    return switch (statement) {
      case Statement.Insert insert -> insert.returning().isEmpty();
      case Statement.Update update -> update.returning().isEmpty();
      case Statement.Delete delete -> delete.returning().isEmpty();
      case Statement.Fetch fetch -> fetch.isMove();
      case Statement.Select _, Statement.Explain _, Statement.ShowSetting _, Statement.Execute _ ->
          false;
      default -> true;
    };
  }

  private Optional<ResultColumns> describeStatement(Statement statement, PreparedQuery query) {
    return switch (statement) {
      // A schema change may depend on earlier statements of its batch, which have not run yet.
      case Statement.Bindable _ when !query.isAnalyzedAtParse() && query.getParameterCount() == 0 ->
          Optional.empty();
      case Statement.Bindable bindable -> {
        StatementDescription description =
            withBinder(binder -> binder.describe(bindable, query.getParameterTypes()));
        query.setParameterTypes(description);
        yield isWithoutResult(statement)
            ? Optional.empty()
            : Optional.of(
                new ResultColumns(description.columnNames(), description.columnTypes())
                    .withElementOids(description.elementOids()));
      }
      case Statement.Explain explain -> {
        var _ = describeStatement(explain.statement(), query);
        yield Optional.of(QueryRunner.EXPLAIN_COLUMNS);
      }
      case Statement.DeclareCursor declare -> {
        var _ = describeStatement(declare.query(), query);
        yield Optional.empty();
      }
      case Statement.ShowSetting show -> Optional.of(controlRunner.showSetting(show).columns());
      case Statement.Execute execute -> analyzeQuery(objects.getPreparedQuery(execute.name()));
      case Statement.Fetch fetch when !fetch.isMove() ->
          describePortal(objects.getPortal(fetch.name()));
      default -> Optional.empty();
    };
  }

  <T> T withBinder(Function<Binder, T> action) {
    transactions.checkNotFailed();
    transactions.startStatement(SessionActivity.toMicroseconds(Instant.now()));
    return withBinder(contexts.createEvaluationContext(Instant.now()), action);
  }

  <T> T withBinder(EvaluationContext evaluation, Function<Binder, T> action) {
    return contexts.withBinder(evaluation, action);
  }

  private void discardState(String target) {
    if (target.equals("all") && getTransactionStatus() != TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    if (Set.of("all", "temp", "temporary").contains(target)) {
      transactions.dropTemporaryTables();
    }
    if (Set.of("all", "sequences").contains(target)) {
      transactions.getSequences().discardValues();
    }
    if (target.equals("all")) {
      objects.closeAllPortals();
      objects.removeNamedPreparedQueries();
      controlRunner.resetSetting(null);
      controlRunner.resetSetting(Setting.ROLE.getParameterName());
    }
  }

  /** Returns the type of a parameter that a Parse message declares. */
  public ColumnDescriptor resolveType(int oid) {
    return oid < ObjectDirectory.FIRST_USER_OID
        ? new ColumnDescriptor("", PostgresTypes.getType(oid), true, null)
        : withBinder(binder -> binder.resolveParameterType(oid));
  }

  /** See {@link Binder#convertToDomain}. */
  public Constant convertToDomain(Constant value, ColumnDescriptor declaration) {
    return withBinder(binder -> binder.convertToDomain(value, declaration));
  }

  /** See {@link Binder#refreshType}. */
  public SqlType refreshType(SqlType type) {
    return type.getScalarType().enumType() == null
        ? type
        : withBinder(binder -> binder.refreshType(type));
  }
}
