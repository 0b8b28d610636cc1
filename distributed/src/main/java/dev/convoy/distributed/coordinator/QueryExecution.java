package dev.convoy.distributed.coordinator;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.StragglerPolicy;
import dev.convoy.distributed.scheduler.LeaseGrant;
import dev.convoy.distributed.scheduler.QueryLease;
import dev.convoy.distributed.worker.NodeReport;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of a running query. Read and close it on one thread at a time; cancel or abort it from
 * any.
 */
public final class QueryExecution implements BatchSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryExecution.class);
  // Nodes are also silent when the whole cluster is overloaded, and each retry adds to that.
  private static final int MAX_ABANDONED_ATTEMPT_COUNT = 2;
  private static final Set<SqlState> RETRYABLE_STATES =
      EnumSet.of(
          SqlState.CONNECTION_FAILURE,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.IO_ERROR,
          SqlState.DATA_CORRUPTED,
          SqlState.SNAPSHOT_TOO_OLD,
          SqlState.CACHED_RESULT_EVICTED);

  private final QueryRequest request;
  private final QueryCoordinator coordinator;
  private final AttemptPlanner planner;
  private final QueryLease lease;
  // Makes the waits outside an attempt cancellable.
  private final TaskContext waiter;
  // Keeps abort from closing the query during a read.
  private final ReentrantLock readLock = new ReentrantLock();
  private WithheldRows withheld;
  private final CompletableFuture<QueryStatistics> statistics = new CompletableFuture<>();
  private final StatisticsCollector collector;
  private volatile @Nullable CoordinatedAttempt attempt;
  private volatile @Nullable HedgedAttempt hedge;
  private int attemptCount;
  private int replanCount;
  private boolean isStarted;
  private volatile boolean isEnded;

  QueryExecution(
      QueryRequest request,
      QueryCoordinator coordinator,
      AttemptPlanner planner,
      QueryLease lease) {
    this.request = request;
    this.coordinator = coordinator;
    this.planner = planner;
    this.lease = lease;
    collector = new StatisticsCollector(planner);
    waiter = coordinator.openResources().createTask();
    withheld = new WithheldRows(waiter.getQuery().createReservation());
  }

  @Override
  public @Nullable Batch readBatch() {
    readLock.lock();
    try {
      waiter.checkpoint();
      if (!isStarted) {
        isStarted = true;
        runAttempts();
      }
      Batch batch = withheld.readBatch();
      if (batch == null && !isEnded) {
        batch = readStreamedBatch(requireNonNull(attempt));
      }
      if (batch == null) {
        finishQuery();
      }
      return batch;
    } catch (RuntimeException | Error e) {
      // A later read must raise the error too, and not report the end of the rows.
      waiter.getQuery().cancel(SqlException.from(e));
      close();
      throw e;
    } finally {
      readLock.unlock();
    }
  }

  /**
   * This query can no longer be retried, but its statement can, which must avoid the same nodes.
   */
  private @Nullable Batch readStreamedBatch(CoordinatedAttempt current) {
    try {
      return current.readBatch();
    } catch (SqlException e) {
      // A terminated session cancels the query with a retryable state.
      waiter.checkpoint();
      recordSuspects(current, e);
      throw e;
    }
  }

  private void recordSuspects(CoordinatedAttempt failed, SqlException failure) {
    if (RETRYABLE_STATES.contains(failure.getState())
        && failure.getState() != SqlState.CACHED_RESULT_EVICTED) {
      planner.recordFailure(failed.getSuspectNodeIds());
    }
  }

  /** Returns whether workers may still deliver rows, or fail, after the first batch was read. */
  public boolean isStreaming() {
    return !isEnded;
  }

  /** Returns the size of the withheld rows that have not been read yet. */
  public long getWithheldBytes() {
    return withheld.getByteCount();
  }

  /**
   * Makes the query fail with 57014 once its workers have computed for {@code timeoutMillis}
   * without delivering rows; 0 for no limit.
   */
  public void setReadAheadTimeout(long timeoutMillis) {
    CoordinatedAttempt current = attempt;
    if (current != null) {
      current.getReadAheadTimer().restart(timeoutMillis);
    }
  }

  /** Makes the current or next read raise {@code reason}. */
  public void cancel(SqlException reason) {
    waiter.getQuery().cancel(reason);
    CoordinatedAttempt current = attempt;
    if (current != null) {
      current.cancel(reason);
    }
  }

  /**
   * As {@link #cancel}, and also closes the root fragment, which otherwise keeps its scans and
   * their files until the next read. Does not block.
   */
  public void abort(SqlException reason) {
    cancel(reason);
    Thread.startVirtualThread(this::close);
  }

  /**
   * Completes, never exceptionally, shortly after the last row or {@link #close}: when all nodes
   * have reported.
   */
  public CompletableFuture<QueryStatistics> getStatistics() {
    return statistics;
  }

  @Override
  public void close() {
    readLock.lock();
    try {
      withheld.close();
      finishQuery();
    } finally {
      readLock.unlock();
    }
  }

  /** Prefers the replicas of other nodes. Call it before the first read. */
  void avoidNodes(Set<Integer> nodeIds) {
    planner.excludeNodes(nodeIds);
  }

  private void runAttempts() {
    long firstFailureNanos = 0;
    while (true) {
      try {
        attemptCount++;
        runAttempt();
        return;
      } catch (SqlException e) {
        firstFailureNanos = firstFailureNanos == 0 ? System.nanoTime() : firstFailureNanos;
        CoordinatedAttempt failed = attempt;
        if (!RETRYABLE_STATES.contains(e.getState())
            || (failed != null && failed.getFetcher().hasExhaustedRetries())
            || attemptCount >= SchedulingConfig.MAX_ATTEMPT_COUNT
            || System.nanoTime() - firstFailureNanos > SchedulingConfig.RETRY_TIMEOUT_NANOS) {
          throw e;
        }
        // A shutdown of this node cancels the query with a retryable state.
        waiter.checkpoint();
        if (failed != null) {
          abandonAttempt(failed);
          recordSuspects(failed, e);
        }
        long backoffMillis = SchedulingConfig.RETRY_BACKOFF_MILLIS * Math.max(0, attemptCount - 2);
        waiter.await(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, backoffMillis, TimeUnit.MILLISECONDS));
      }
    }
  }

  /**
   * Runs an attempt, and another one for each better plan, until the withheld rows are complete.
   */
  private void runAttempt() {
    while (true) {
      collector.recordAttemptStart();
      CoordinatedAttempt current =
          coordinator.startAttempt(planner.prepareAttempt(attemptCount == 1, waiter));
      attempt = current;
      waiter.checkpoint();
      boolean isComplete;
      try {
        isComplete = withholdRows(current);
      } catch (SqlException e) {
        if (switchPlan(current)) {
          continue;
        }
        throw e;
      }
      if (isComplete && request.replanner().isForced()) {
        waiter.await(current.getSupervisor().getSearches());
      }
      if (!switchPlan(requireNonNull(attempt))) {
        if (isComplete) {
          finishQuery();
        } else {
          current.checkFailure();
          lease.releaseSlot();
        }
        return;
      }
    }
  }

  /** Returns whether the withheld rows are all rows. Only meanwhile can stragglers be avoided. */
  private boolean withholdRows(CoordinatedAttempt current) {
    LeaseGrant grant = current.getPrepared().grant();
    // The first query of a shape may run uncompiled code, and a long one has much work to lose.
    if (attemptCount <= MAX_ABANDONED_ATTEMPT_COUNT
        && grant.typicalLatencyNanos() > 0
        && !grant.priority().startsInBackground()) {
      current.setStragglerListener(stragglers -> avoidStragglers(current, stragglers));
    }
    try {
      return withheld.addRows(current);
    } catch (SqlException e) {
      current.setStragglerListener(null);
      HedgedAttempt second = hedge;
      if (second == null
          || !RETRYABLE_STATES.contains(e.getState())
          || !waiter.await(second.getOutcome())
          || current.getSupervisor().endSupervision() != null) {
        throw e;
      }
      abandonAttempt(current);
      attemptCount++;
      attempt = second.getAttempt();
      withheld = second.getRows();
      hedge = null;
      return true;
    } finally {
      current.setStragglerListener(null);
      discardHedge();
    }
  }

  /** Returns whether there was a node to avoid. */
  private boolean avoidStragglers(
      CoordinatedAttempt current, StragglerDetector.Stragglers stragglers) {
    StragglerPolicy policy = request.stragglerPolicy();
    Predicate<Set<Integer>> canAvoid = current.getPrepared().canAvoidNodes();
    Set<Integer> stalledIds = stragglers.stalledNodeIds();
    if (policy != StragglerPolicy.WAIT && !stalledIds.isEmpty() && canAvoid.test(stalledIds)) {
      current.abandonNodes(stalledIds);
      return true;
    }
    Set<Integer> slowIds = stragglers.slowNodeIds();
    if (policy == StragglerPolicy.HEDGE
        && current.getPrepared().grant().mayHedge()
        && !slowIds.isEmpty()
        && canAvoid.test(slowIds)) {
      hedge =
          new HedgedAttempt(
              current,
              hedgeWaiter -> {
                planner.excludeNodes(slowIds);
                return coordinator.startAttempt(planner.prepareAttempt(false, hedgeWaiter));
              },
              coordinator.openResources());
      return true;
    }
    return false;
  }

  private void discardHedge() {
    HedgedAttempt second = hedge;
    hedge = null;
    if (second != null) {
      second.cancel();
      second.getOutcome().join();
      second.getRows().close();
      attemptCount++;
      CoordinatedAttempt started = second.getAttempt();
      if (started != null) {
        started.close();
        collector.addAbandonedAttempt(started);
      }
    }
  }

  /**
   * Abandons {@code current} if a better plan has been found. Otherwise the plan of {@code current}
   * is final.
   */
  private boolean switchPlan(CoordinatedAttempt current) {
    PlanSupervisor.Replacement replacement = current.getSupervisor().endSupervision();
    if (replacement == null) {
      return false;
    }
    replanCount++;
    planner.replacePlan(replacement);
    current.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "the query continues with a better plan"));
    abandonAttempt(current);
    return true;
  }

  private void abandonAttempt(CoordinatedAttempt abandoned) {
    withheld.close();
    attempt = null;
    collector.addAbandonedAttempt(abandoned);
    abandoned.close();
  }

  private void finishQuery() {
    if (isEnded) {
      return;
    }
    isEnded = true;
    isStarted = true;
    CoordinatedAttempt last = attempt;
    attempt = null;
    CompletableFuture<Map<Integer, NodeReport>> reports =
        last == null ? CompletableFuture.completedFuture(Map.of()) : last.getReports();
    var _ =
        reports
            .thenApply(_ -> Optional.ofNullable(last).map(CoordinatedAttempt::measureUsage))
            .whenComplete(
                (usage, _) -> lease.releaseLease(usage == null ? null : usage.orElse(null)))
            .thenCompose(_ -> collector.collectStatistics(last, attemptCount, replanCount))
            .exceptionally(
                failure -> {
                  LOGGER.error("Cannot compute the statistics of a query", failure);
                  return QueryStatistics.EMPTY;
                })
            .thenAccept(statistics::complete);
    if (last != null) {
      last.close();
    }
  }
}
