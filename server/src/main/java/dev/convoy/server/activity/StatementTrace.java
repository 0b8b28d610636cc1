package dev.convoy.server.activity;

import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The record of one statement. Its session writes it; any thread may read it. Once its plan is
 * summarized, it has a bounded size.
 */
public final class StatementTrace {
  private static final int MAX_SQL_LENGTH = 8192;
  private static final int MAX_PARAMETER_COUNT = 32;
  private static final int MAX_PARAMETER_LENGTH = 64;
  private static final int MAX_MESSAGE_LENGTH = 1000;
  private static final int FIXED_BYTES = 1000;
  private static final int RETAINED_PLAN_BYTES = 8000;

  private final long id;
  private final int processId;
  private final RoleIdentity owner;
  private final String sql;
  private final Instant startTime = Instant.now();
  private final long startNanos = System.nanoTime();
  private final AtomicLongArray phaseNanos = new AtomicLongArray(Phase.values().length);
  private long tableWaitNanos;
  private volatile long durationNanos = -1;
  private volatile long rowCount;
  private volatile int retryCount;
  private boolean isRetryable;
  private long earlierLockWaitNanos;
  private boolean hasLastAttemptWaited;
  private List<String> duplicateMessages = List.of();
  private volatile @Nullable Long snapshotVersion;
  private volatile @Nullable Long commitVersion;
  private volatile SqlState state = SqlState.SUCCESSFUL_COMPLETION;
  private volatile String errorMessage = "";
  private volatile @Nullable OptimizedPlan plan;
  private volatile @Nullable List<Constant> parameters;
  private volatile PlanSummary planSummary = PlanSummary.EMPTY;
  private volatile CompletableFuture<QueryStatistics> statistics =
      CompletableFuture.completedFuture(QueryStatistics.EMPTY);
  private volatile LongSupplier withheldBytes = () -> 0;
  private final AtomicLong sequenceRequestCount = new AtomicLong();
  private final AtomicLong sequenceRequestBound = new AtomicLong();
  private volatile boolean retainsPlan;
  private volatile boolean readsLastQuery;
  private volatile @Nullable String roleName;
  private volatile boolean hidesSourceValues;
  private volatile boolean hidesKeyValues;
  private boolean endsTransaction;
  private boolean isInBlock;

  StatementTrace(long id, int processId, RoleIdentity owner, String sql) {
    this.id = id;
    this.processId = processId;
    this.owner = owner;
    this.sql = truncateText(sql, MAX_SQL_LENGTH);
  }

  public static String truncateText(String text, int maxLength) {
    return text.length() > maxLength ? text.substring(0, maxLength) + "..." : text;
  }

  public Instant getStartTime() {
    return startTime;
  }

  /** Returns the time until the end of the statement, or until now if it is running. */
  public long getDurationNanos() {
    return isRunning() ? System.nanoTime() - startNanos : durationNanos;
  }

  public long getRowCount() {
    return rowCount;
  }

  public void setRowCount(long rowCount) {
    this.rowCount = rowCount;
  }

  /**
   * Returns the parameters with which the statement was bound, or null if they were too large to
   * retain.
   */
  public @Nullable List<Constant> getParameters() {
    return parameters;
  }

  /** Returns the role as which the statement runs, or null before it has taken a snapshot. */
  public @Nullable String getRoleName() {
    return roleName;
  }

  public void setRoleName(String roleName) {
    this.roleName = roleName;
  }

  public void setParameters(List<Constant> values) {
    boolean isSmall =
        values.size() <= MAX_PARAMETER_COUNT
            && values.stream().allMatch(value -> isSmall(value.value()));
    parameters = isSmall ? values : null;
  }

  private static boolean isSmall(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length() <= MAX_PARAMETER_LENGTH;
      case BigDecimal number -> number.precision() <= MAX_PARAMETER_LENGTH;
      case null -> true;
      default -> value instanceof Number || value instanceof Boolean || value instanceof Interval;
    };
  }

  public long getPlanningNanos() {
    return getNanos(Phase.PLANNING);
  }

  public void addNanos(Phase phase, long nanos) {
    phaseNanos.addAndGet(phase.ordinal(), nanos);
  }

  /** Calls {@code action}, and adds its time to {@code phase}. */
  public <T> T measurePhase(Phase phase, Supplier<T> action) {
    long phaseStartNanos = System.nanoTime();
    try {
      return action.get();
    } finally {
      addNanos(phase, System.nanoTime() - phaseStartNanos);
    }
  }

  public int getRetryCount() {
    return retryCount;
  }

  /** Returns whether the attempt before the current one has waited for a lock. */
  public boolean hasLastAttemptWaited() {
    return hasLastAttemptWaited;
  }

  /** Returns the time of the failed attempts, without their lock waits. */
  public long getRetryNanos() {
    return getNanos(Phase.RETRY);
  }

  public void setRetryable(boolean isRetryable) {
    this.isRetryable = isRetryable;
  }

  /** Returns whether the server repeats the statement after a write conflict. */
  public boolean isRetryable() {
    return isRetryable;
  }

  public void addDuplicateMessage(String message) {
    duplicateMessages = Stream.concat(duplicateMessages.stream(), Stream.of(message)).toList();
  }

  /** Returns the messages of the unique violations after which the statement was repeated. */
  public List<String> getDuplicateMessages() {
    return duplicateMessages;
  }

  public void addTableWaitNanos(long nanos) {
    tableWaitNanos += nanos;
  }

  /** Returns the part of {@link Phase#LOCK_WAIT} after which a table lock was granted. */
  public long getTableWaitNanos() {
    return tableWaitNanos;
  }

  /**
   * Starts retry number {@code newRetryCount} after a write conflict. The time so far becomes that
   * of retries, except for lock waits.
   */
  public void startRetry(int newRetryCount) {
    retryCount = newRetryCount;
    hasLastAttemptWaited = getNanos(Phase.LOCK_WAIT) > earlierLockWaitNanos;
    earlierLockWaitNanos = getNanos(Phase.LOCK_WAIT);
    statistics = CompletableFuture.completedFuture(QueryStatistics.EMPTY);
    Stream.of(Phase.SNAPSHOT, Phase.PLANNING, Phase.COMMIT)
        .forEach(phase -> phaseNanos.set(phase.ordinal(), 0));
    phaseNanos.set(Phase.RETRY.ordinal(), getDurationNanos() - getNanos(Phase.LOCK_WAIT));
  }

  public void setSnapshotVersion(long version) {
    snapshotVersion = version;
  }

  public void setCommitVersion(long version) {
    commitVersion = version;
  }

  public boolean isCommitted() {
    return commitVersion != null;
  }

  public void setFailure(SqlException failure) {
    errorMessage = truncateText(failure.getMessage(), MAX_MESSAGE_LENGTH);
    state = failure.getState();
    if (failure.getState() == SqlState.INTERNAL_ERROR) {
      LoggerFactory.getLogger(StatementTrace.class)
          .error("Internal error in statement: {}", sql, failure);
    }
  }

  /** Call if a view of the statement reads a table that its role may not select from. */
  public void hideSourceValues() {
    hidesSourceValues = true;
  }

  public boolean hidesSourceValues() {
    return hidesSourceValues;
  }

  /** Call if the statement writes to a table that its role may not select from. */
  public void hideKeyValues() {
    hidesKeyValues = true;
  }

  /** Returns whether the statement is known to be the last of its transaction. */
  public boolean endsTransaction() {
    return endsTransaction;
  }

  public boolean isInBlock() {
    return isInBlock;
  }

  public void setInBlock(boolean isInBlockNow) {
    isInBlock = isInBlockNow;
  }

  public void setEndsTransaction(boolean endsTransaction) {
    this.endsTransaction = endsTransaction;
  }

  public boolean hidesKeyValues() {
    return hidesKeyValues;
  }

  public boolean hidesPlanConstants() {
    return hidesSourceValues || hidesKeyValues;
  }

  /**
   * Call if the plan is small and shares most of its objects with a cache. It is then printed only
   * when the log is read.
   */
  public void retainPlan() {
    retainsPlan = true;
  }

  boolean retainsPlan() {
    return retainsPlan;
  }

  public void setPlan(OptimizedPlan plan) {
    this.plan = plan;
  }

  /** Waits until all nodes have reported. The statement must have ended. */
  public QueryStatistics awaitStatistics() {
    return includeSequenceRequests(statistics.join());
  }

  public void addSequenceRequests(int count) {
    sequenceRequestCount.addAndGet(count);
  }

  /** {@code bound} is that of one attempt. */
  public void raiseSequenceRequestBound(long bound) {
    sequenceRequestBound.accumulateAndGet(bound, Math::max);
  }

  private QueryStatistics includeSequenceRequests(QueryStatistics counters) {
    return counters.addRoundTrips(sequenceRequestCount.get(), sequenceRequestBound.get());
  }

  public void setStatistics(CompletableFuture<QueryStatistics> statistics) {
    this.statistics = statistics;
  }

  /** Returns the size of the first rows of the running query that the session has not read. */
  public long getWithheldBytes() {
    return withheldBytes.getAsLong();
  }

  public void setWithheldBytes(LongSupplier withheldBytes) {
    this.withheldBytes = withheldBytes;
  }

  /** Excludes this statement from {@code convoy.last_query}. */
  public void markReadOfLastQuery() {
    readsLastQuery = true;
  }

  /** Returns the current values. The counters are 0 until all nodes have reported. */
  public StatementRecord toRecord(boolean hasPlanText) {
    summarizePlan();
    QueryStatistics counters = includeSequenceRequests(statistics.getNow(QueryStatistics.EMPTY));
    long totalNanos = getDurationNanos();
    Map<Phase, Long> nanos = new EnumMap<>(Phase.class);
    Arrays.stream(Phase.values()).forEach(phase -> nanos.put(phase, getNanos(phase)));
    nanos.put(Phase.QUEUE, counters.queueNanos());
    nanos.merge(Phase.RETRY, counters.retryNanos(), Long::sum);
    nanos.put(
        Phase.EXECUTION,
        Math.max(0, totalNanos - nanos.values().stream().mapToLong(Long::longValue).sum()));
    return new StatementRecord(
        id,
        processId,
        owner.name(),
        sql,
        SessionActivity.toMicroseconds(startTime),
        totalNanos,
        nanos,
        state == SqlState.SUCCESSFUL_COMPLETION ? rowCount : 0,
        getAttemptCount(counters),
        snapshotVersion,
        commitVersion,
        state,
        errorMessage,
        counters,
        hasPlanText ? planSummary : planSummary.withoutText());
  }

  long getId() {
    return id;
  }

  int getProcessId() {
    return processId;
  }

  RoleIdentity getOwner() {
    return owner;
  }

  /** Completes shortly after the statement's query has ended on all nodes. */
  CompletableFuture<?> getQueryEnd() {
    return statistics;
  }

  String getSql() {
    return sql;
  }

  SqlState getState() {
    return state;
  }

  /** A null {@code visibleOwner} stands for all users. */
  public boolean belongsTo(@Nullable RoleIdentity visibleOwner) {
    return visibleOwner == null || visibleOwner.equals(owner);
  }

  boolean isRunning() {
    return durationNanos < 0;
  }

  boolean readsLastQuery() {
    return readsLastQuery;
  }

  /** See {@link StatementRecord#getServerNanos}. */
  long getServerNanos() {
    return getDurationNanos() - getNanos(Phase.CLIENT);
  }

  /** Returns 1, plus the retries after write conflicts and after node failures. */
  int getAttemptCount(QueryStatistics counters) {
    return retryCount + Math.max(1, counters.attemptCount());
  }

  /** Returns the heap that the finished trace retains. */
  long estimateBytes() {
    return FIXED_BYTES
        + (retainsPlan ? RETAINED_PLAN_BYTES : 0)
        + (long) Character.BYTES
            * (sql.length() + MAX_MESSAGE_LENGTH + planSummary.estimateCharacterCount());
  }

  void finish(Consumer<QueryStatistics> statisticsConsumer) {
    durationNanos = System.nanoTime() - startNanos;
    withheldBytes = () -> 0;
    var _ = statistics.thenApply(this::includeSequenceRequests).thenAccept(statisticsConsumer);
  }

  /** Replaces the plan of a finished statement by its summary. */
  synchronized void summarizePlan() {
    OptimizedPlan lastPlan = plan;
    if (lastPlan != null && !isRunning()) {
      plan = null;
      try {
        planSummary =
            PlanSummary.of(
                lastPlan,
                statistics.getNow(QueryStatistics.EMPTY).profiles(),
                hidesPlanConstants());
      } catch (RuntimeException | StackOverflowError failure) {
        // The statement has its outcome, and the caller may be another session.
        planSummary =
            new PlanSummary(
                List.of("The plan cannot be printed: " + SqlException.from(failure).getMessage()),
                List.of(),
                lastPlan.counters());
      }
    }
  }

  private long getNanos(Phase phase) {
    return phaseNanos.get(phase.ordinal());
  }
}
