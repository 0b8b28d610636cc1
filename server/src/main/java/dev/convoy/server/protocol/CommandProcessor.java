package dev.convoy.server.protocol;

import dev.convoy.cluster.Cluster;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.SubscriptionStatement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.runtime.SessionScheduler;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.session.Portal;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.server.session.Successor;
import dev.convoy.server.session.TransactionStatus;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles the messages of an authenticated connection: the simple and the extended query protocol.
 */
final class CommandProcessor implements ClientChannel, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandProcessor.class);
  private static final long MIN_BULK_LOAD_BYTES = 4 << 20;

  /**
   * A Parse message whose names are not resolved yet, because the execution that follows it does
   * that anyway.
   *
   * @param replyPosition the position of its ParseComplete, which an error in a name or type
   *     replaces
   */
  private record PendingParse(String name, PreparedQuery query, String sql, long replyPosition) {}

  private final MessageReader reader;
  private final CommandWatcher watcher;
  private final MessageWriter writer;
  private final Session session;
  private final Cluster cluster;
  private final MessageMemory messageMemory;
  private final SessionScheduler scheduler;
  private final MessageDecoder decoder;
  private final ParameterDecoder parameterDecoder;
  private final PipelineLookahead lookahead;
  private final Map<Setting, String> reportedValues = new EnumMap<>(Setting.class);
  private boolean isSkippingToSync;
  private boolean isReadyForQuery;
  // The input since the last Sync, or since the start of a bulk load in the open transaction.
  private long pipelineByteCount;
  private @Nullable PendingParse pendingParse;
  // The text of the current Query or Parse message.
  private @Nullable String currentSql;

  CommandProcessor(
      MessageReader reader,
      MessageWriter writer,
      NodeServices node,
      SessionActivity activity,
      Settings settings) {

    this.reader = reader;

    this.writer = writer;
    scheduler = node.sessionScheduler();
    cluster = node.cluster();
    messageMemory = new MessageMemory(node.sessionMemory().resources().createReservation());
    session = new Session(node, activity, settings, this);
    watcher = new CommandWatcher(reader, writer, session);
    decoder = new MessageDecoder(session, scheduler);
    parameterDecoder = new ParameterDecoder(session, decoder);
    lookahead = new PipelineLookahead(reader, messageMemory, session, scheduler, parameterDecoder);
  }

  /** Returns when the client terminates the session. */
  void processMessages(ConnectionTerminator terminator) throws IOException {
    writer.writeBackendKey(
        session.getActivity().getProcessId(), session.getActivity().getSecretKey());
    synchronize();
    while (true) {
      reader.setTimeout(session.getIdleTimeoutMillis());
      if (isReadyForQuery) {
        terminator.enterIdleState(session.getTransactionStatus());
        isReadyForQuery = false;
      }
      char type = lookahead.peekType();
      if (!terminator.tryLeaveIdleState() || type == 'X') {
        return;
      }
      Message queued = lookahead.pollMessage();
      if ((!isSkippingToSync || type == 'S') && "dcf".indexOf(type) < 0) {
        processMessage(queued == null ? readMessage(type) : queued);
      } else if (queued == null) {
        reader.skipMessage();
      }
      writer.flushIfFull();
    }
  }

  @Override
  public void sendNotice(SqlState state, String message) {
    boolean isNotice = state == SqlState.SUCCESSFUL_COMPLETION || state == SqlState.NAME_TOO_LONG;
    String minLevel = session.getSettings().getValue(Setting.CLIENT_MIN_MESSAGES);
    if (!minLevel.equals("error") && !(isNotice && minLevel.equals("warning"))) {
      writer.writeNotice(isNotice ? "NOTICE" : "WARNING", state, message);
    }
  }

  @Override
  public InputStream openCopyInput(int columnCount, boolean isBinary) throws IOException {
    writer.writeCopyResponse('G', columnCount, isBinary);
    writer.flush();
    watcher.setInputInUse(true);
    return reader.openCopyData();
  }

  @Override
  public void close() {
    messageMemory.releaseAll();
    watcher.close();
    session.close();
  }

  /** A client awaits no reply before it has sent Sync or Flush, so the next message will come. */
  private char peekNextType() throws IOException {
    watcher.setInputInUse(true);
    char type = lookahead.peekType();
    watcher.setInputInUse(false);
    return type;
  }

  private Message readMessage(char type) throws IOException {
    try {
      messageMemory.reserveBody(reader.peekBodyLength());
    } catch (SqlException refusal) {
      reader.skipMessage();
      return Message.createRefused(type, refusal);
    }
    return reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
  }

  private void processMessage(Message message) throws IOException {
    pipelineByteCount += message.getByteCount();
    if (pendingParse != null
        && "BDE".indexOf(message.getType()) < 0
        && !tryCommand(this::analyzePendingParse)
        && message.getType() != 'S') {
      isSkippingToSync = true;
      return;
    }
    switch (message.getType()) {
      case 'Q' -> {
        var _ = tryCommand(() -> runSimpleQuery(decoder.decodeField(message, message::readString)));
        synchronize();
      }
      case 'P' -> isSkippingToSync = !tryCommand(() -> parseQuery(message));
      case 'B' -> isSkippingToSync = !tryCommand(() -> bindPortal(message));
      case 'D' -> isSkippingToSync = !tryCommand(() -> describeObject(message));
      case 'E' -> isSkippingToSync = !tryCommand(() -> executePortal(message));
      case 'C' -> isSkippingToSync = !tryCommand(() -> closeObject(message));
      case 'H' -> writer.flush();
      case 'S' -> synchronize();
      default ->
          throw new ProtocolException("invalid frontend message type " + (int) message.getType());
    }
  }

  /** Runs {@code command}. If it fails, reports the error and returns false. */
  private boolean tryCommand(CommandWatcher.SocketAction command) throws IOException {
    try {
      watcher.watchCommand(command);
      session.recordSuccess();
      return true;
    } catch (RuntimeException | VirtualMachineError failure) {
      if (!(failure instanceof SqlException)) {
        LOGGER.error("Internal error in a session", failure);
      }
      SqlException error = SqlException.from(failure);
      failPendingParse(error);
      session.handleFailure(error);
      writer.writeError("ERROR", error, currentSql);
      writer.flush();
      reader.skipCopyRemainder();
      return false;
    } finally {
      currentSql = null;
    }
  }

  private void analyzePendingParseUnless(PreparedQuery usedQuery) {
    if (pendingParse != null && pendingParse.query() != usedQuery) {
      analyzePendingParse();
    }
  }

  private void analyzePendingParse() {
    if (pendingParse != null) {
      var _ = session.describeQuery(pendingParse.query());
      pendingParse = null;
    }
  }

  /**
   * Makes an error of analysis (class 42, except for privileges) the reply to the pending Parse.
   */
  private void failPendingParse(SqlException error) {
    if (pendingParse != null
        && error.getState().getCode().startsWith("42")
        && error.getState() != SqlState.INSUFFICIENT_PRIVILEGE) {
      writer.discardMessagesAfter(pendingParse.replyPosition());
      session.getObjects().removePreparedQuery(pendingParse.name());
      currentSql = pendingParse.sql();
    }
    pendingParse = null;
  }

  private void synchronize() throws IOException {
    isSkippingToSync = false;
    var _ = tryCommand(session::synchronize);
    session.finishCommand();
    messageMemory.releaseAll();
    watcher.finishBatch();
    if (pipelineByteCount < MIN_BULK_LOAD_BYTES
        || session.getTransactionStatus() == TransactionStatus.IDLE) {
      pipelineByteCount = 0;
    }
    for (Setting setting : Setting.REPORTED) {
      String value = session.getSettings().getValue(setting);
      if (!value.equals(reportedValues.put(setting, value))) {
        writer.writeParameterStatus(setting.getParameterName(), value);
      }
    }
    writer.writeReadyForQuery(session.getTransactionStatus());
    writer.flush();
    session.getActivity().summarizeFinishedTrace();
    isReadyForQuery = true;
  }

  private void runSimpleQuery(String sql) throws IOException {
    currentSql = sql;
    session.getObjects().removePreparedQuery("");
    List<ParsedStatement> statements = session.parseStatements(sql);
    if (statements.isEmpty()) {
      writer.writeEmpty('I');
    }
    rejectEarlyCommit(statements);
    for (int index = 0; index < statements.size(); index++) {
      Portal portal =
          new Portal(new PreparedQuery(statements.get(index), List.of()), List.of(), List.of());
      session.getObjects().addPortal("", portal);
      runPortal(
          portal,
          Long.MAX_VALUE,
          index == statements.size() - 1 ? Successor.SYNC : Successor.UNKNOWN,
          true);
    }
    // No reservation covers its syntax tree.
    session.getObjects().closePortal("");
  }

  /** A subscription statement commits at once, so an error of a later one could not undo it. */
  private static void rejectEarlyCommit(List<ParsedStatement> statements) {
    for (int index = 0; index < statements.size() - 1; index++) {
      if (statements.get(index).statement() instanceof Statement.SubscriptionCommand command
          && command.statement().action() != SubscriptionStatement.Action.WAIT) {
        throw new SqlException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            command.statement().getCommandTag()
                + " cannot run inside a transaction block; send the following statements in another message");
      }
    }
  }

  private void parseQuery(Message message) throws IOException {
    String name = Strings.truncateName(message.readString());
    if (name.isEmpty()) {
      session.getObjects().removePreparedQuery(name);
    }
    String sql = decoder.decodeField(message, message::readString);
    currentSql = sql;
    List<ParsedStatement> statements = lookahead.parseStatements(sql);
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }

    PreparedQuery query =
        new PreparedQuery(
            statements.isEmpty() ? null : statements.getFirst(),
            ParameterDecoder.readTypes(message, session));
    query.setDefinitionContext(session);
    session.checkAllowed(query);
    boolean isAnalysisDeferred = query.isAnalyzedAtParse() && "BD".indexOf(peekNextType()) >= 0;
    if (query.isAnalyzedAtParse() && !isAnalysisDeferred) {
      var _ = session.describeQuery(query);
    }
    session.getObjects().addPreparedQuery(name, query);
    if (isAnalysisDeferred) {
      pendingParse = new PendingParse(name, query, sql, writer.getPosition());
    }
    writer.writeEmpty('1');
  }

  private void bindPortal(Message message) {
    String portalName = Strings.truncateName(message.readString());
    PreparedQuery query =
        session.getObjects().getPreparedQuery(Strings.truncateName(message.readString()));
    analyzePendingParseUnless(query);
    session.checkAllowed(query);
    Portal portal = lookahead.tryCreatePortal(message, query);
    try {
      if (portal == null) {
        List<Constant> parameters =
            parameterDecoder.readValues(
                message,
                query,
                () -> {
                  var _ = session.describeQuery(query);
                },
                failure -> session.logRejectedQuery(query, failure));
        messageMemory.reserveArrays(parameters);
        portal = new Portal(query, parameters, message.readFormats());
      }
      session.getObjects().addPortal(portalName, portal);
    } catch (SqlException failure) {

      analyzePendingParse();
      throw failure;
    }
    ParsedStatement parsed = query.getParsed();
    portal.setBindContext(session.getFormatContext());
    if (parsed != null && Session.isStartedAtBind(parsed.statement())) {
      // A query takes its snapshot now. It starts to run with the first Execute.
      var _ = session.startPortal(portal, Successor.UNKNOWN);
      pendingParse = null;
    }
    writer.writeEmpty('2');
  }

  private void describeObject(Message message) {
    Optional<ResultColumns> columns;
    List<Boolean> formats = List.of();
    if (message.readCharacter() == 'S') {
      PreparedQuery query =
          session.getObjects().getPreparedQuery(Strings.truncateName(message.readString()));
      analyzePendingParseUnless(query);
      columns = session.describeQuery(query);
      pendingParse = null;
      writer.writeParameterDescription(query);
    } else {
      Portal portal = session.getObjects().getPortal(Strings.truncateName(message.readString()));
      analyzePendingParseUnless(portal.getQuery());
      columns = session.describePortal(portal);
      formats = portal.getBinaryColumns();
    }
    if (columns.isPresent()) {
      writer.writeRowDescription(columns.get(), formats);
    } else {
      writer.writeEmpty('n');
    }
  }

  private void executePortal(Message message) throws IOException {
    Portal portal = session.getObjects().getPortal(Strings.truncateName(message.readString()));
    int maxRowCount = message.readInt();
    analyzePendingParseUnless(portal.getQuery());
    ParsedStatement parsed = portal.getQuery().getParsed();
    if (parsed == null) {
      writer.writeEmpty('I');
      return;
    }

    Successor successor =
        parsed.statement() instanceof Statement.CopyFrom
            ? Successor.UNKNOWN
            : switch (peekNextType()) {
              case 'S' -> Successor.SYNC;
              case 'B', 'P' -> Successor.STATEMENT;
              default -> Successor.UNKNOWN;
            };
    watcher.setInputInUse(true);
    portal.setFollowingWrites(
        lookahead.predictFollowingWrites(
            successor == Successor.STATEMENT && portal.getQuery().isRowWrite(),
            this::getLookaheadScale));
    watcher.setInputInUse(false);
    try {
      runPortal(portal, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE, successor, false);
    } catch (RuntimeException | VirtualMachineError failure) {
      watcher.setInputInUse(true);
      reader.skipSyncBeforeCopyData();
      throw failure;
    }
    pendingParse = null;
  }

  /**
   * A transaction can hold only a limited amount of small writes, so each write set of a bulk load
   * must give every shard a whole segment.
   */
  private int getLookaheadScale() {
    return pipelineByteCount < MIN_BULK_LOAD_BYTES
        ? 1
        : Math.max(1, cluster.getKnownMembers().shards().size());
  }

  private void runPortal(
      Portal portal, long maxRowCount, Successor successor, boolean sendsDescription)
      throws IOException {

    session.startCommand();
    try {
      switch (session.startPortal(portal, successor)) {
        case StatementResult.Command(String tag) -> completePortal(portal, tag);
        case StatementResult.Rows rows ->
            sendRows(portal, rows, maxRowCount, successor, sendsDescription);
      }
      session.recordSuccess();
    } catch (RuntimeException | VirtualMachineError failure) {
      portal.checkNotCommitted(failure);
      throw failure;
    } finally {
      watcher.setInputInUse(false);
      session.finishCommand();
    }
  }

  private void sendRows(
      Portal portal,
      StatementResult.Rows rows,
      long maxRowCount,
      Successor successor,
      boolean sendsDescription)
      throws IOException {
    ResultSender sender = new ResultSender(writer, watcher, scheduler);
    if (rows.copyFormatters() != null) {
      completePortal(
          portal, rows.tagFormatter().apply(sender.sendCopyData(rows, rows.copyFormatters())));
      return;
    }
    if (sendsDescription) {
      writer.writeRowDescription(portal.getQuery().withDescribedOids(rows.columns()), List.of());
    }
    long rowCount =
        sender.sendDataRows(
            portal.fetchRows(
                maxRowCount,
                successor == Successor.SYNC
                    && session.getTransactionStatus() == TransactionStatus.IDLE),
            portal.getQuery().withDescribedOids(rows.columns()),
            portal.getBinaryColumns(),
            rows.objectNames(),
            session.getFormatContext());
    if (rowCount == maxRowCount) {
      writer.writeEmpty('s');
    } else {
      completePortal(portal, rows.tagFormatter().apply(rowCount));
    }
  }

  private void completePortal(Portal portal, String tag) {
    portal.finish();
    writer.writeCommandComplete(tag);
  }

  private void closeObject(Message message) {
    if (message.readCharacter() == 'S') {
      session.getObjects().removePreparedQuery(Strings.truncateName(message.readString()));
    } else {
      session.getObjects().closeCursor(Strings.truncateName(message.readString()));
    }
    writer.writeEmpty('3');
  }
}
