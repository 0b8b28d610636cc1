package dev.convoy.distributed.coordinator;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.worker.NodeReport;
import dev.convoy.distributed.worker.PlanProfiler;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a running query. Read and close it on one thread at a time; cancel it from any. */
public final class QueryExecution implements BatchSource {
  // Results up to this size are complete before the first row is returned, so any failure can be
  // retried.
  private static final long WITHHELD_BYTE_COUNT = 4 << 20;
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long BACKOFF_MILLIS = 40;
  private static final Set<SqlState> RETRYABLE_STATES =
      EnumSet.of(
          SqlState.CONNECTION_FAILURE,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.IO_ERROR,
          SqlState.DATA_CORRUPTED,
          SqlState.SNAPSHOT_TOO_OLD);

  private final QueryCoordinator coordinator;
  // Makes the waits outside an attempt cancellable.
  private final TaskContext waiter;
  private final TrafficCounters admissionCounters = new TrafficCounters();
  private final Queue<Batch> withheld = new ArrayDeque<>();
  private final CompletableFuture<QueryStatistics> statistics = new CompletableFuture<>();
  private volatile @Nullable CoordinatedAttempt attempt;
  private final List<CoordinatedAttempt> replacedAttempts = new ArrayList<>();
  private QueryRequest request;
  private int attemptCount;
  private boolean isStarted;
  private boolean isEnded;

  QueryExecution(QueryRequest request, QueryCoordinator coordinator, TaskContext waiter) {
    this.request = request;
    this.coordinator = coordinator;
    this.waiter = waiter;
  }

  @Override
  public @Nullable Batch readBatch() {
    waiter.checkpoint();
    if (!isStarted) {
      isStarted = true;
      try (var _ = coordinator.getAdmission().acquireSlot(request, waiter, admissionCounters)) {
        runAttempts();
      }
    }
    if (!withheld.isEmpty()) {
      return withheld.remove();
    }
    return isEnded ? null : readAttempt(requireNonNull(attempt));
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
   * Completes, never exceptionally, shortly after the last row or {@link #close}: when all nodes
   * have reported.
   */
  public CompletableFuture<QueryStatistics> getStatistics() {
    return statistics;
  }

  @Override
  public void close() {
    withheld.clear();
    finish();
  }

  private void runAttempts() {
    Map<Integer, Integer> suspicions = new HashMap<>();
    long firstFailureNanos = 0;
    while (true) {
      try {
        runAttempt(suspicions);
        return;
      } catch (SqlException e) {
        withheld.clear();
        firstFailureNanos = attemptCount == 1 ? System.nanoTime() : firstFailureNanos;
        if (!RETRYABLE_STATES.contains(e.getState())
            || attemptCount == MAX_ATTEMPT_COUNT
            || System.nanoTime() - firstFailureNanos > RETRY_TIMEOUT_NANOS) {
          finish();
          throw e;
        }
        CoordinatedAttempt failed = attempt;
        attempt = null;
        if (failed != null) {
          failed.close();
          failed
              .getSuspectNodeIds()
              .forEach(
                  nodeId -> {
                    suspicions.merge(nodeId, 1, Integer::sum);
                    coordinator.getSelector().recordFailure(nodeId);
                  });
        }
        waiter.await(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(
                    true, BACKOFF_MILLIS * Math.max(0, attemptCount - 2), TimeUnit.MILLISECONDS));
      }
    }
  }

  /**
   * Runs an attempt, and another one for each better plan, until the withheld rows are complete.
   */
  private void runAttempt(Map<Integer, Integer> suspicions) {
    attemptCount++;
    do {
      CoordinatedAttempt current =
          coordinator.startAttempt(request, suspicions, attemptCount == 1, waiter);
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
      if (!switchPlan(current) && isComplete) {
        finish();
      }
    } while (attempt == null && !isEnded);
  }

  /**
   * Abandons {@code current} if a better plan has been found. Otherwise the plan of {@code current}
   * is final.
   */
  private boolean switchPlan(CoordinatedAttempt current) {
    PhysicalPlan betterPlan = current.getSupervisor().seal();
    if (betterPlan == null) {
      return false;
    }
    request = request.withPlan(betterPlan);
    withheld.clear();
    attempt = null;
    current.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "the query continues with a better plan"));
    current.close();
    replacedAttempts.add(current);
    return true;
  }

  /** Returns whether the withheld rows are all rows. */
  private boolean withholdRows(CoordinatedAttempt current) {
    for (long byteCount = 0; byteCount < WITHHELD_BYTE_COUNT; ) {
      Batch batch = current.readBatch();
      if (batch == null) {
        return true;
      }
      Batch copy = batch.copy();
      withheld.add(copy);
      // A result may have no column.
      byteCount += Math.max(copy.getRetainedBytes(), copy.getRowCount());
    }
    return false;
  }

  private @Nullable Batch readAttempt(CoordinatedAttempt current) {
    Batch batch = current.readBatch();
    if (batch == null) {
      finish();
    }
    return batch;
  }

  private void finish() {
    if (isEnded) {
      return;
    }
    isEnded = true;
    isStarted = true;
    CoordinatedAttempt last = attempt;
    attempt = null;
    if (last == null) {
      statistics.complete(summarize(List.of(), List.of(), null));
      return;
    }
    last.close();
    CompletableFuture<List<NodeReport>> replacedReports =
        CompletableFuture.completedFuture(List.of());
    for (CoordinatedAttempt replaced : replacedAttempts) {
      replacedReports =
          replacedReports.thenCombine(
              replaced.collectReports(),
              (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
    }
    var _ =
        last.collectReports()
            .thenAcceptBoth(
                replacedReports,
                (reports, earlier) -> statistics.complete(summarize(reports, earlier, last)));
  }

  private QueryStatistics summarize(
      List<NodeReport> reports,
      List<NodeReport> replacedReports,
      @Nullable CoordinatedAttempt last) {
    List<NodeReport> allReports =
        Stream.concat(replacedReports.stream(), reports.stream()).toList();
    List<OperatorProfile> profiles =
        reports.stream()
            .map(NodeReport::profiles)
            .reduce(
                (first, second) ->
                    IntStream.range(0, first.size())
                        .mapToObj(i -> PlanProfiler.combine(first.get(i), second.get(i)))
                        .toList())
            .orElse(List.of());
    long admissionRoundTripCount = admissionCounters.roundTrips().sum();
    return new QueryStatistics(
        admissionRoundTripCount + allReports.stream().mapToLong(NodeReport::roundTripCount).sum(),
        admissionRoundTripCount
            + (last == null ? 0 : last.getRoundTripBound())
            + replacedAttempts.stream().mapToLong(CoordinatedAttempt::getRoundTripBound).sum(),
        attemptCount,
        replacedAttempts.size(),
        last == null ? 0 : last.getPlan().getHitCount(),
        allReports.stream().mapToLong(NodeReport::frameCount).sum(),
        allReports.stream().mapToLong(NodeReport::networkBytes).sum(),
        allReports.stream().mapToLong(NodeReport::cpuNanos).sum()
            + (last == null ? 0 : last.getPlan().checkCpuNanos()),
        Stream.of(replacedReports, reports)
            .mapToLong(part -> part.stream().mapToLong(NodeReport::cpuNanos).max().orElse(0))
            .sum(),
        reports.stream().mapToLong(NodeReport::peakMemoryBytes).max().orElse(0),
        reports.stream().mapToLong(NodeReport::spilledBytes).sum(),
        profiles);
  }
}
