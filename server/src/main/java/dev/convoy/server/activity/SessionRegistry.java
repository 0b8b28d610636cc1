package dev.convoy.server.activity;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a node, and access to those of other nodes. The upper bits of a process id are
 * the id of its node, so a cancel request may arrive at any node.
 */
public final class SessionRegistry {
  private static final int SEQUENCE_BITS = 16;

  /** The largest node id that fits in a process id. */
  public static final int MAX_NODE_ID = Integer.MAX_VALUE >> SEQUENCE_BITS;

  /** Authorized by {@code secretKey}, or by being from {@code owner}; a superuser sends neither. */
  @Tag("Signal")
  record Signal(
      int processId,
      boolean isTermination,
      @Nullable Integer secretKey,
      @Nullable RoleIdentity owner) {}

  @Tag("SignalReply")
  record SignalReply(boolean isDelivered) {}

  /** A null {@code owner} asks for the sessions of all users. */
  @Tag("ListRequest")
  record ListRequest(@Nullable RoleIdentity owner) {}

  @Tag("ListReply")
  record ListReply(List<SessionStatus> sessions) {}

  @Tag("TemporarySchemas")
  record TemporarySchemas(List<String> names) {}

  private static final Endpoint<TemporarySchemas, TemporarySchemas> FIND_OPEN_SCHEMAS =
      new Endpoint<>(
          "session.findOpenSchemas",
          TrafficClass.INTERACTIVE,
          TemporarySchemas.class,
          TemporarySchemas.class);
  private static final Endpoint<Signal, SignalReply> SIGNAL =
      new Endpoint<>("session.signal", TrafficClass.INTERACTIVE, Signal.class, SignalReply.class);
  private static final Endpoint<ListRequest, ListReply> LIST =
      new Endpoint<>("session.list", TrafficClass.INTERACTIVE, ListRequest.class, ListReply.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A client does not wait for the end of its session, so its next statement can overtake that. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(500);

  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(20);

  private final Transport transport;
  private final QueryLog queryLog;
  private final Map<Integer, SessionActivity> sessions = new ConcurrentHashMap<>();
  private final Map<String, SessionActivity> sessionsByKey = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private int sequence;

  public SessionRegistry(Transport transport, QueryLog queryLog) {
    this.transport = transport;
    this.queryLog = queryLog;
    transport.registerHandler(
        SIGNAL,
        (_, signal) -> CompletableFuture.completedFuture(new SignalReply(deliverSignal(signal))));
    transport.registerHandler(
        LIST,
        (_, request) ->
            CompletableFuture.completedFuture(new ListReply(listLocalSessions(request.owner()))));
    transport.registerHandler(
        FIND_OPEN_SCHEMAS, (_, request) -> confirmOpenSchemas(request.names()));
  }

  /** Adds a session. {@code disconnector} closes its connection, without blocking. */
  public SessionActivity register(Role role, String clientAddress, Runnable disconnector) {
    return register(role, clientAddress, queryLog, disconnector);
  }

  /** Adds a session without a client, whose statements the node's query log omits. */
  public SessionActivity registerInternal(Role role) {
    return register(
        role, "", new QueryLog(transport.getLocalNodeId(), new PrometheusRegistry()), () -> {});
  }

  private synchronized SessionActivity register(
      Role role, String clientAddress, QueryLog sessionLog, Runnable disconnector) {
    int processId;
    do {
      sequence = (sequence + 1) % (1 << SEQUENCE_BITS);
      processId = (transport.getLocalNodeId() << SEQUENCE_BITS) | sequence;
    } while (sessions.containsKey(processId));
    SessionActivity session =
        new SessionActivity(
            processId,
            random.nextInt(),
            role,
            TemporarySchema.createName(transport.getLocalNodeId()),
            clientAddress,
            sessionLog,
            disconnector);
    sessions.put(processId, session);
    sessionsByKey.put(session.getKey(), session);
    return session;
  }

  public void unregister(SessionActivity session) {
    sessions.remove(session.getProcessId());
    sessionsByKey.remove(session.getKey());
  }

  public Optional<SessionActivity> findByKey(String key) {
    return Optional.ofNullable(sessionsByKey.get(key));
  }

  public int getSessionCount() {
    return sessions.size();
  }

  /** Handles the cancel request of the protocol. */
  public void cancelWithKey(int processId, int secretKey) {
    var _ = sendSignal(new Signal(processId, false, secretKey, null));
  }

  /**
   * Cancels the statement of a session, or ends the session, and returns whether it was found.
   *
   * @param owner the user whom the session must belong to, or null for any
   */
  public boolean signalSession(int processId, boolean isTermination, @Nullable RoleIdentity owner) {
    return sendSignal(new Signal(processId, isTermination, null, owner));
  }

  /**
   * Returns the sessions of the nodes that answer in time: those of {@code owner}, or all if it is
   * null.
   */
  public List<SessionStatus> listSessions(ClusterStatus cluster, @Nullable RoleIdentity owner) {
    List<CompletableFuture<ListReply>> replies =
        cluster.nodes().stream()
            .filter(status -> status.state() != NodeState.DOWN)
            .map(status -> status.node().nodeId())
            .map(
                nodeId ->
                    transport
                        .call(nodeId, LIST, new ListRequest(owner), TIMEOUT)
                        .exceptionally(_ -> new ListReply(List.of())))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().sessions().stream()).toList();
  }

  /**
   * Returns those temporary {@code schemas} whose nodes confirm in time that their sessions exist.
   */
  public Set<String> findOpenSchemas(Set<String> schemas) {
    List<CompletableFuture<TemporarySchemas>> replies =
        schemas.stream()
            .collect(Collectors.groupingBy(TemporarySchema::getNodeId))
            .entrySet()
            .stream()
            .map(
                node ->
                    transport
                        .call(
                            node.getKey(),
                            FIND_OPEN_SCHEMAS,
                            new TemporarySchemas(node.getValue()),
                            TIMEOUT)
                        .exceptionally(_ -> new TemporarySchemas(List.of())))
            .toList();
    return replies.stream()
        .flatMap(reply -> reply.join().names().stream())
        .collect(Collectors.toSet());
  }

  public void terminateAll() {
    sessions.values().forEach(SessionActivity::terminate);
  }

  Set<String> listTemporarySchemas() {
    return sessions.values().stream()
        .map(SessionActivity::getTemporarySchema)
        .collect(Collectors.toSet());
  }

  private CompletableFuture<TemporarySchemas> confirmOpenSchemas(List<String> schemas) {
    Supplier<List<String>> openSchemas =
        () -> schemas.stream().filter(listTemporarySchemas()::contains).toList();
    return Futures.pollWhile(() -> !openSchemas.get().isEmpty(), CLOSE_POLL_INTERVAL, CLOSE_TIMEOUT)
        .thenApply(_ -> new TemporarySchemas(openSchemas.get()));
  }

  private List<SessionStatus> listLocalSessions(@Nullable RoleIdentity owner) {
    return sessions.values().stream()
        .filter(session -> owner == null || owner.equals(session.getOwner()))
        .map(session -> session.getStatus(transport.getLocalNodeId()))
        .toList();
  }

  private boolean sendSignal(Signal signal) {
    return transport
        .call(signal.processId() >> SEQUENCE_BITS, SIGNAL, signal, TIMEOUT)
        .handle((reply, failure) -> failure == null && reply.isDelivered())
        .join();
  }

  private boolean deliverSignal(Signal signal) {
    SessionActivity session = sessions.get(signal.processId());
    if (session == null
        || (signal.secretKey() != null && signal.secretKey() != session.getSecretKey())
        || (signal.owner() != null && !signal.owner().equals(session.getOwner()))) {
      return false;
    }
    if (signal.isTermination()) {
      session.terminate();
    } else {
      session.cancelStatement();
    }
    return true;
  }
}
