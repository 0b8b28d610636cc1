package dev.convoy.server.protocol;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.session.Portal;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.server.session.Successor;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.format.TextFormat;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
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

  private static final Duration COPY_IDLE_TIMEOUT = Duration.ofHours(1);

  private interface Command {
    void run() throws IOException;
  }

  private final Socket socket;
  private final MessageReader reader;
  private final DisconnectWatcher disconnectWatcher;
  private final MessageWriter writer;
  private final Session session;
  private final Map<Setting, String> reportedValues = new EnumMap<>(Setting.class);
  private boolean isSkippingToSync;

  CommandProcessor(
      Socket socket,
      MessageReader reader,
      MessageWriter writer,
      NodeServices node,
      SessionActivity activity,
      Settings settings) {
    this.socket = socket;
    this.reader = reader;
    disconnectWatcher = new DisconnectWatcher(socket, reader, activity.getCanceller());
    this.writer = writer;
    session = new Session(node, activity, settings, this);
  }

  /** Returns when the client terminates the session. */
  void processMessages() throws IOException {
    writer.writeBackendKey(
        session.getActivity().getProcessId(), session.getActivity().getSecretKey());
    synchronize();
    while (true) {
      prepareToRead(session.getIdleTimeoutMillis());
      char type = reader.peekType();
      if (type == 'X') {
        return;
      }
      if ((isSkippingToSync && type != 'S') || type == 'd' || type == 'c' || type == 'f') {
        reader.skipMessage();
      } else {
        processMessage(reader.readMessage(MessageReader.MAX_MESSAGE_BYTES));
      }
      writer.flushIfFull();
    }
  }

  @Override
  public void sendNotice(SqlState state, String message) {
    boolean isNotice = state == SqlState.SUCCESSFUL_COMPLETION;
    String minLevel = session.getSettings().getValue(Setting.CLIENT_MIN_MESSAGES);
    if (!minLevel.equals("error") && !(isNotice && minLevel.equals("warning"))) {
      writer.writeNotice(isNotice ? "NOTICE" : "WARNING", state, message);
    }
  }

  @Override
  public InputStream openCopyInput(int columnCount) throws IOException {
    writer.writeCopyResponse('G', columnCount);
    writer.flush();
    prepareToRead(COPY_IDLE_TIMEOUT.toMillis());
    return reader.openCopyData();
  }

  @Override
  public void close() {
    session.close();
  }

  private void prepareToRead(long timeoutMillis) throws IOException {
    disconnectWatcher.awaitInput();
    socket.setSoTimeout(Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE));
  }

  private void processMessage(Message message) throws IOException {
    switch (message.getType()) {
      case 'Q' -> {
        var _ = tryCommand(() -> runSimpleQuery(message.readString()));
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
  private boolean tryCommand(Command command) throws IOException {
    try {
      command.run();
      return true;
    } catch (RuntimeException | VirtualMachineError failure) {
      if (!(failure instanceof SqlException)) {
        LOGGER.error("Internal error in a session", failure);
      }
      session.handleFailure();
      writer.writeError("ERROR", SqlException.from(failure));
      writer.flush();
      reader.skipCopyRemainder();
      return false;
    }
  }

  private void synchronize() throws IOException {
    isSkippingToSync = false;
    var _ = tryCommand(session::synchronize);
    for (Setting setting : Setting.REPORTED) {
      String value = session.getSettings().getValue(setting);
      if (!value.equals(reportedValues.put(setting, value))) {
        writer.writeParameterStatus(setting.getParameterName(), value);
      }
    }
    writer.writeReadyForQuery(session.getTransactionStatus());
    writer.flush();
  }

  private void runSimpleQuery(String sql) throws IOException {
    List<ParsedStatement> statements = session.parseStatements(sql);
    if (statements.isEmpty()) {
      writer.writeEmpty('I');
    }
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
  }

  private void parseQuery(Message message) {
    String name = message.readString();
    List<ParsedStatement> statements = session.parseStatements(message.readString());
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    List<SqlType> types = new ArrayList<>();
    for (int count = message.readUnsignedShort(); count > 0; count--) {
      types.add(PostgresTypes.getType(message.readInt()));
    }
    session
        .getObjects()
        .addPreparedQuery(
            name, new PreparedQuery(statements.isEmpty() ? null : statements.getFirst(), types));
    writer.writeEmpty('1');
  }

  private void bindPortal(Message message) {
    String portalName = message.readString();
    PreparedQuery query = session.getObjects().getPreparedQuery(message.readString());
    List<Boolean> formats = message.readFormats();
    List<Constant> parameters = new ArrayList<>();
    for (boolean isBinary : Message.expandFormats(formats, message.readUnsignedShort())) {
      int length = message.readInt();
      parameters.add(
          decodeParameter(
              query, parameters.size(), length == -1 ? null : message.readBytes(length), isBinary));
    }
    if (parameters.size() < query.getParameterTypes().size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but the prepared statement requires %d"
              .formatted(parameters.size(), query.getParameterTypes().size()));
    }
    session
        .getObjects()
        .addPortal(portalName, new Portal(query, parameters, message.readFormats()));
    writer.writeEmpty('2');
  }

  private Constant decodeParameter(
      PreparedQuery query, int index, byte @Nullable [] bytes, boolean isBinary) {
    if (bytes != null && isBinary && query.getParameterType(index).kind() == TypeKind.UNKNOWN) {
      var _ = session.describeQuery(query);
    }
    SqlType type = query.getParameterType(index);
    if (bytes == null) {
      return new Constant(type, null);
    }
    return new Constant(
        type,
        isBinary
            ? BinaryFormat.parse(type, bytes)
            : TextFormat.parse(type, Message.decodeText(bytes), session.getFormatContext()));
  }

  private void describeObject(Message message) {
    Optional<ResultColumns> columns;
    List<Boolean> formats = List.of();
    if (message.readCharacter() == 'S') {
      PreparedQuery query = session.getObjects().getPreparedQuery(message.readString());
      columns = session.describeQuery(query);
      writer.writeParameterDescription(query.getParameterTypes());
    } else {
      Portal portal = session.getObjects().getPortal(message.readString());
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
    Portal portal = session.getObjects().getPortal(message.readString());
    int maxRowCount = message.readInt();
    ParsedStatement parsed = portal.getQuery().getParsed();
    if (parsed == null) {
      writer.writeEmpty('I');
      return;
    }
    // A client awaits no reply before it has sent Sync or Flush, so the next message will come.
    Successor successor =
        parsed.statement() instanceof Statement.CopyFrom
            ? Successor.UNKNOWN
            : switch (reader.peekType()) {
              case 'S' -> Successor.SYNC;
              case 'B', 'P' -> Successor.STATEMENT;
              default -> Successor.UNKNOWN;
            };
    runPortal(portal, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE, successor, false);
  }

  private void runPortal(
      Portal portal, long maxRowCount, Successor successor, boolean sendsDescription)
      throws IOException {
    session.startCommand();
    Statement statement = requireNonNull(portal.getQuery().getParsed()).statement();
    if (statement instanceof Statement.Select
        || statement instanceof Statement.Explain
        || statement instanceof Statement.CopyTo
        || statement instanceof Statement.Fetch) {
      disconnectWatcher.startQuery();
    }
    try {
      switch (session.startPortal(portal, successor)) {
        case StatementResult.Command(String tag) -> writer.writeCommandComplete(tag);
        case StatementResult.Rows rows -> sendRows(portal, rows, maxRowCount, sendsDescription);
      }
    } finally {
      disconnectWatcher.finishQuery();
      session.finishCommand();
    }
  }

  private void sendRows(
      Portal portal, StatementResult.Rows rows, long maxRowCount, boolean sendsDescription)
      throws IOException {
    ResultSender sender = new ResultSender(writer);
    if (rows.copyFormatters() != null) {
      writer.writeCommandComplete(
          rows.tagFormatter().apply(sender.sendCopyData(rows, rows.copyFormatters())));
      return;
    }
    if (sendsDescription) {
      writer.writeRowDescription(rows.columns(), List.of());
    }
    long rowCount =
        sender.sendDataRows(
            portal.fetchRows(maxRowCount),
            rows.columns().types(),
            portal.getBinaryColumns(),
            session.getFormatContext());
    if (rowCount == maxRowCount) {
      writer.writeEmpty('s');
    } else {
      portal.close();
      writer.writeCommandComplete(rows.tagFormatter().apply(rowCount));
    }
  }

  private void closeObject(Message message) {
    if (message.readCharacter() == 'S') {
      session.getObjects().removePreparedQuery(message.readString());
    } else {
      session.getObjects().closePortal(message.readString());
    }
    writer.writeEmpty('3');
  }
}
