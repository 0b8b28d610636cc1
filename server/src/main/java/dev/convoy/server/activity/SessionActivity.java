package dev.convoy.server.activity;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.access.Role;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The part of a session that other threads see. */
public final class SessionActivity {
  private static final int WARM_UP_PROCESS_ID = -1;

  private final int processId;
  private final int secretKey;
  private final Role loginRole;
  private volatile Role statementRole;
  private final String temporarySchema;
  private final String clientAddress;
  private final QueryLog queryLog;
  private final Runnable disconnector;
  private final String key = UUID.randomUUID().toString();
  private final Instant startTime = Instant.now();
  private final Canceller canceller = new Canceller();
  private final Set<String> portalNames = ConcurrentHashMap.newKeySet();
  private volatile String applicationName = "";
  private volatile String idleState = "idle";
  // The trace of an open cursor keeps running while its session is idle.
  private volatile boolean isIdle;
  private volatile @Nullable TableLocks locks;
  private volatile @Nullable SequenceFunctions sequenceFunctions;
  private volatile @Nullable StatementTrace currentTrace;
  private volatile @Nullable StatementTrace previousTrace;
  private volatile @Nullable StatementTrace unsummarizedTrace;

  SessionActivity(
      int processId,
      int secretKey,
      Role loginRole,
      String temporarySchema,
      String clientAddress,
      QueryLog queryLog,
      Runnable disconnector) {
    this.processId = processId;
    this.secretKey = secretKey;
    this.loginRole = loginRole;
    statementRole = loginRole;
    this.temporarySchema = temporarySchema;
    this.clientAddress = clientAddress;
    this.queryLog = queryLog;
    this.disconnector = disconnector;
  }

  /**
   * Returns a session that is in no registry and has its own query log. No system function can act
   * for it.
   */
  public static SessionActivity createForWarmUp(int nodeId) {
    return new SessionActivity(
        WARM_UP_PROCESS_ID,
        0,
        Role.ADMINISTRATOR,
        TemporarySchema.createName(nodeId),
        "",
        new QueryLog(nodeId, new PrometheusRegistry()),
        () -> {});
  }

  public boolean isWarmUp() {
    return processId == WARM_UP_PROCESS_ID;
  }

  public int getProcessId() {
    return processId;
  }

  public int getSecretKey() {
    return secretKey;
  }

  /** Returns a text that identifies this session and that other users cannot guess. */
  public String getKey() {
    return key;
  }

  public String getUserName() {
    return loginRole.name();
  }

  public RoleIdentity getOwner() {
    return RoleIdentity.of(loginRole);
  }

  /** Returns the role as it was when the session started. */
  public Role getLoginRole() {
    return loginRole;
  }

  /** Returns the role as which the latest statement that took a snapshot runs. */
  public Role getStatementRole() {
    return statementRole;
  }

  public void setStatementRole(Role role) {
    statementRole = role;
  }

  public String getTemporarySchema() {
    return temporarySchema;
  }

  /** Returns the names of the open portals, which the session keeps current. */
  public Set<String> getPortalNames() {
    return portalNames;
  }

  public Canceller getCanceller() {
    return canceller;
  }

  /** Returns the statement that {@code convoy.last_query} describes. */
  public @Nullable StatementTrace getPreviousTrace() {
    return previousTrace;
  }

  public StatementTrace startTrace(String sql) {
    StatementTrace trace = queryLog.startTrace(processId, getOwner(), sql);
    resumeTrace(trace);
    return trace;
  }

  /** Makes {@code trace} the session's current statement, as when its portal is executed again. */
  public void resumeTrace(StatementTrace trace) {
    currentTrace = trace;
    isIdle = false;
  }

  /** Records {@code failure} for the statement whose rows are being sent, if there is one. */
  public void failRunningTrace(SqlException failure) {
    StatementTrace trace = currentTrace;
    if (isActive(trace)) {
      requireNonNull(trace).setFailure(failure);
    }
  }

  private boolean isActive(@Nullable StatementTrace trace) {
    return trace != null && trace.isRunning() && !isIdle;
  }

  /**
   * Records for the previous statement that its writes have failed at the end of the implicit
   * transaction.
   */
  public void failPreviousTrace(SqlException failure) {
    StatementTrace trace = previousTrace;
    if (trace != null) {
      queryLog.failFinishedTrace(trace, failure);
    }
  }

  public void finishTrace(StatementTrace trace) {
    summarizeFinishedTrace();
    queryLog.finishTrace(trace);
    unsummarizedTrace = trace;
    if (!trace.readsLastQuery()) {
      previousTrace = trace;
    }
  }

  /** Does the part of {@link #finishTrace} for which the client need not wait. */
  public void summarizeFinishedTrace() {
    StatementTrace trace = unsummarizedTrace;
    if (trace != null) {
      unsummarizedTrace = null;
      queryLog.summarizeTrace(trace);
    }
  }

  /** Publishes what the session shows while it waits for its client. */
  public void setIdleStatus(String state, String currentApplicationName) {
    isIdle = true;
    idleState = state;
    applicationName = currentApplicationName;
  }

  /** Publishes the locks of the session's transaction; null if it has none. */
  public void setLocks(@Nullable TableLocks locks) {
    this.locks = locks;
  }

  void cancelStatement() {
    canceller.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  void terminate() {
    canceller.cancel(createTerminationFailure());
    disconnector.run();
  }

  public static SqlException createDisconnectionFailure() {
    return new SqlException(SqlState.CONNECTION_FAILURE, "connection to client lost");
  }

  public static SqlException createTerminationFailure() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
  }

  /** Returns whether {@code trace} is a statement of this session. A process id may be reused. */
  public boolean hasStarted(StatementTrace trace) {
    return trace.getProcessId() == processId
        && trace.belongsTo(getOwner())
        && !trace.getStartTime().isBefore(startTime);
  }

  public SessionStatus getStatus(int nodeId) {
    StatementTrace trace = currentTrace;
    return new SessionStatus(
        nodeId,
        processId,
        getUserName(),
        applicationName,
        clientAddress,
        toMicroseconds(startTime),
        trace == null ? null : toMicroseconds(trace.getStartTime()),
        isActive(trace) ? "active" : idleState,
        trace == null ? "" : trace.getSql(),
        Optional.ofNullable(locks).flatMap(TableLocks::getStatus).orElse(null));
  }

  /** Returns the boxed timestamp of {@code time}. */
  public static long toMicroseconds(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }

  public SequenceFunctions getSequenceFunctions() {
    return Objects.requireNonNull(sequenceFunctions);
  }

  public void setSequenceFunctions(SequenceFunctions functions) {
    sequenceFunctions = functions;
  }
}
