package dev.convoy.server.protocol;

import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.server.activity.RoleIdentity;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.AccessPolicy;
import dev.convoy.server.security.Credentials;
import dev.convoy.server.security.ScramExchange;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.UnimplementedNames;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's socket: negotiates TLS, authenticates, and then processes commands. */
final class ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int TLS_REQUEST = 80_877_103;
  private static final int GSS_REQUEST = 80_877_104;
  private static final int MAJOR_VERSION = 3;
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(30);

  private final Socket plainSocket;
  private final NodeServices node;
  private final AccessPolicy policy;
  private final ConnectionLimits limits;
  private final ConnectionTerminator terminator =
      new ConnectionTerminator(
          () -> sendFatalError(SessionActivity.createTerminationFailure()), this::disconnect);
  private final CompletableFuture<Boolean> startup = new CompletableFuture<>();
  private volatile Socket socket;

  ClientConnection(Socket socket, NodeServices node, AccessPolicy policy, ConnectionLimits limits) {
    this.plainSocket = socket;
    this.socket = socket;
    this.node = node;
    this.policy = policy;
    this.limits = limits;
  }

  /** Ends the connection after its current transaction. May be called from any thread. */
  void drain() {
    terminator.drainConnection();
  }

  void serve() {
    var _ =
        startup
            .orTimeout(STARTUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(
                _ -> {
                  disconnect();
                  return false;
                });
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      negotiate();
    } catch (ProtocolException failure) {
      sendFatalError(
          new SqlException(SqlState.PROTOCOL_VIOLATION, String.valueOf(failure.getMessage())));
    } catch (SocketTimeoutException _) {
      sendFatalError(
          new SqlException(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
              "terminating connection due to idle-in-transaction timeout"));
    } catch (IOException failure) {
      LOGGER.debug("Connection from {} ended", plainSocket.getRemoteSocketAddress(), failure);
    } catch (SqlException failure) {
      sendFatalError(failure);
    } finally {
      startup.complete(true);
      closeSocket(socket);
    }
  }

  private void negotiate() throws IOException {
    while (true) {
      Message message = MessageReader.readStartupMessage(socket.getInputStream());
      int code = message.readInt();
      Credentials credentials = policy.credentials();
      if (code == CANCEL_REQUEST) {
        node.sessions().cancelWithKey(message.readInt(), message.readInt());
        return;
      } else if (code == TLS_REQUEST && credentials != null && !(socket instanceof SSLSocket)) {
        socket.getOutputStream().write('S');
        socket = credentials.tlsContext().getSocketFactory().createSocket(socket, null, true);
      } else if (code == TLS_REQUEST || code == GSS_REQUEST) {
        socket.getOutputStream().write('N');
      } else if (code >> 16 != MAJOR_VERSION) {
        throw SqlException.createUnsupported(
            "frontend protocol " + (code >> 16) + "." + (code & 0xFFFF));
      } else if (credentials != null && !(socket instanceof SSLSocket)) {
        throw new SqlException(
            SqlState.INVALID_AUTHORIZATION,
            "this node requires TLS; connect with sslmode=require or stricter");
      } else {
        runSession(StartupParameters.read(message), code & 0xFFFF);
        return;
      }
    }
  }

  private void runSession(StartupParameters parameters, int minorVersion) throws IOException {
    MessageReader reader = new MessageReader(socket);
    MessageWriter writer = new MessageWriter(new CoalescingOutput(socket));
    if (minorVersion > 0 || !parameters.getProtocolOptions().isEmpty()) {
      writer.writeProtocolNegotiation(parameters.getProtocolOptions());
    }
    if (node.cluster().isRetired(node.nodeId())) {
      // Only this SQLSTATE makes libpq try its next host.
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "node " + node.nodeId() + " was removed from the cluster: connect to another node");
    }
    AccessCatalog catalog = AccessCatalog.readLatest(node.cluster());
    Role role = authenticate(catalog, parameters.getUserName(), reader, writer);
    parameters.checkDatabase();
    if (!role.isSuperuser()
        && !catalog
            .getList(Securable.DATABASE)
            .allowsAccess(catalog.listInheritedNames(role.name()), Privilege.CONNECT)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for " + Securable.DATABASE + ": the role lacks the privilege CONNECT");
    }
    List<SqlException> warnings = new ArrayList<>();
    Settings settings =
        parameters.createSettings(
            catalog.getAssignedSettings(role),
            role,
            defaults -> removeInvalidRole(catalog, role, defaults, warnings));
    limits.acquireSession(role.isSuperuser());
    SessionActivity activity =
        node.sessions()
            .register(
                role,
                plainSocket.getInetAddress().getHostAddress(),
                terminator::terminateConnection);
    try (CommandProcessor processor =
        new CommandProcessor(reader, writer, node, activity, settings)) {
      checkConnectionLimit(role);
      startup.complete(true);
      writer.writeAuthentication(AUTHENTICATION_OK, "");
      warnings.forEach(
          warning -> writer.writeNotice("WARNING", warning.getState(), warning.getMessage()));
      writer.writeParameterStatus("is_superuser", role.isSuperuser() ? "on" : "off");
      writer.writeParameterStatus("session_authorization", role.name());
      processor.processMessages(terminator);
    } finally {
      limits.releaseSession();
    }
  }

  /**
   * As in PostgreSQL, a stored default for {@code role} that {@code loginRole} cannot set gives a
   * warning, and yields to the default of the database, or else to none.
   */
  private static Settings removeInvalidRole(
      AccessCatalog catalog, Role loginRole, Settings defaults, List<SqlException> warnings) {
    String none = Setting.ROLE.getDefaultValue();
    String databaseDefault =
        catalog.getDefaultSettings().getOrDefault(Setting.ROLE.getParameterName(), none);
    for (String name :
        Stream.of(defaults.getValue(Setting.ROLE), databaseDefault).distinct().toList()) {
      Settings candidate = defaults.withValue(Setting.ROLE, name);
      try {
        if (candidate.findRoleName().isPresent()) {
          var _ = catalog.getCurrentRole(loginRole, candidate);
        }
        return candidate;
      } catch (SqlException refusal) {
        warnings.add(refusal);
      }
    }
    return defaults.withValue(Setting.ROLE, none);
  }

  /**
   * The new session is already counted, so concurrent logins at several nodes cannot exceed the
   * limit.
   */
  private void checkConnectionLimit(Role role) {
    if (role.connectionLimit() >= 0
        && !role.isSuperuser()
        && node.sessions().listSessions(node.cluster().getStatus(), RoleIdentity.of(role)).size()
            > role.connectionLimit()) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections for role \"%s\"; its CONNECTION LIMIT is %d"
              .formatted(role.name(), role.connectionLimit()));
    }
  }

  private Role authenticate(
      AccessCatalog catalog, String userName, MessageReader reader, MessageWriter writer)
      throws IOException {
    AccessPolicy.Challenge challenge = policy.getChallenge(catalog, userName);
    if (challenge.requiresPassword()) {
      writer.writeAuthentication(AUTHENTICATION_SASL, ScramExchange.MECHANISM_NAME + "\0\0");
      Message first = exchangeMessages(reader, writer);
      if (!first.readString().equals(ScramExchange.MECHANISM_NAME)) {
        throw new ProtocolException("client selected an invalid SASL authentication mechanism");
      }
      ScramExchange exchange =
          new ScramExchange(
              userName, challenge.password(), Message.decodeText(first.readBytes(first.readInt())));
      writer.writeAuthentication(AUTHENTICATION_SASL_CONTINUE, exchange.getServerFirstMessage());
      String serverFinalMessage =
          exchange
              .verifyProof(exchangeMessages(reader, writer).readRemainingText())
              .orElseThrow(
                  () ->
                      new SqlException(
                          SqlState.INVALID_PASSWORD,
                          "password authentication failed for user \"" + userName + "\""));
      writer.writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinalMessage);
      writer.flush();
    }
    if (challenge.role() == null) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION,
          "role \"%s\" does not exist or may not log in; the built-in role is \"%s\""
              .formatted(userName, Role.ADMINISTRATOR.name()));
    }
    return challenge.role();
  }

  private static Message exchangeMessages(MessageReader reader, MessageWriter writer)
      throws IOException {
    writer.flush();
    Message message = reader.readMessage(MessageReader.MAX_STARTUP_MESSAGE_BYTES);
    if (message.getType() != 'p') {
      throw new ProtocolException(
          "expected a SASL response, got message type " + (int) message.getType());
    }
    return message;
  }

  private void sendFatalError(SqlException error) {
    try {
      MessageWriter writer = new MessageWriter(socket.getOutputStream());
      writer.writeError("FATAL", UnimplementedNames.classifyFailure(error, ""), null);
      writer.flush();
    } catch (IOException failure) {
      LOGGER.debug(
          "Could not report an error to {}", plainSocket.getRemoteSocketAddress(), failure);
    }
  }

  private void disconnect() {
    closeSocket(plainSocket);
  }

  private static void closeSocket(Socket target) {
    try {
      target.close();
    } catch (IOException failure) {
      LOGGER.debug("Could not close a client socket", failure);
    }
  }
}
