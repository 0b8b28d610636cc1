package dev.convoy.server.activity;

import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.types.SqlException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The record of one statement. Its session writes it; any thread may read it. */
public final class StatementTrace {
  private static final int MAX_SQL_LENGTH = 8192;
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long id = LAST_ID.incrementAndGet();
  private final int processId;
  private final String userName;
  private final String sql;
  private final Instant startTime = Instant.now();
  private final long startNanos = System.nanoTime();
  private volatile long durationNanos = -1;
  private volatile long rowCount;
  private volatile long planningNanos;
  private volatile int retryCount;
  private volatile @Nullable Long snapshotVersion;
  private volatile @Nullable Long commitVersion;
  private volatile @Nullable SqlException failure;
  private volatile @Nullable OptimizedPlan plan;
  private volatile CompletableFuture<QueryStatistics> statistics =
      CompletableFuture.completedFuture(QueryStatistics.EMPTY);
  private volatile boolean readsLastQuery;

  StatementTrace(int processId, String userName, String sql) {
    this.processId = processId;
    this.userName = userName;
    this.sql = sql.length() > MAX_SQL_LENGTH ? sql.substring(0, MAX_SQL_LENGTH) + "..." : sql;
  }

  /** Returns a number that is unique on this node until it restarts. */
  public long getId() {
    return id;
  }

  public int getProcessId() {
    return processId;
  }

  public String getUserName() {
    return userName;
  }

  public String getSql() {
    return sql;
  }

  public Instant getStartTime() {
    return startTime;
  }

  public boolean isRunning() {
    return durationNanos < 0;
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

  public long getPlanningNanos() {
    return planningNanos;
  }

  public void setPlanningNanos(long planningNanos) {
    this.planningNanos = planningNanos;
  }

  /** Returns 1, plus the retries after write conflicts and after node failures. */
  public int getAttemptCount() {
    return retryCount + Math.max(1, getStatistics().attemptCount());
  }

  public void setRetryCount(int retryCount) {
    this.retryCount = retryCount;
  }

  public @Nullable Long getSnapshotVersion() {
    return snapshotVersion;
  }

  public void setSnapshotVersion(long version) {
    snapshotVersion = version;
  }

  public @Nullable Long getCommitVersion() {
    return commitVersion;
  }

  public void setCommitVersion(long version) {
    commitVersion = version;
  }

  public @Nullable SqlException getFailure() {
    return failure;
  }

  public void setFailure(SqlException failure) {
    this.failure = failure;
  }

  public @Nullable OptimizedPlan getPlan() {
    return plan;
  }

  public void setPlan(OptimizedPlan plan) {
    this.plan = plan;
  }

  /** Returns the counters, which are 0 until all nodes have reported. */
  public QueryStatistics getStatistics() {
    return statistics.getNow(QueryStatistics.EMPTY);
  }

  /** Waits until all nodes have reported. The statement must have ended. */
  public QueryStatistics awaitStatistics() {
    return statistics.join();
  }

  public void setStatistics(CompletableFuture<QueryStatistics> statistics) {
    this.statistics = statistics;
  }

  /** Excludes this statement from {@code convoy.last_query}. */
  public void markReadOfLastQuery() {
    readsLastQuery = true;
  }

  boolean readsLastQuery() {
    return readsLastQuery;
  }

  void finish(Consumer<QueryStatistics> statisticsConsumer) {
    durationNanos = System.nanoTime() - startNanos;
    var _ = statistics.thenAccept(statisticsConsumer);
  }
}
