package dev.convoy.cluster.backup;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link ShardTask}s on other nodes, and theirs on this one. */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
  private static final Endpoint<ShardTask, JobId> START =
      new Endpoint<>("backup.startTask", TrafficClass.INTERACTIVE, ShardTask.class, JobId.class);
  private static final Endpoint<JobId, JobStatus> POLL =
      new Endpoint<>("backup.pollTask", TrafficClass.INTERACTIVE, JobId.class, JobStatus.class);
  private static final Endpoint<JobId, Void> CANCEL =
      Endpoint.createOneWay("backup.cancelTask", TrafficClass.INTERACTIVE, JobId.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ATTEMPT_COUNT = 12;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** The SQLSTATEs of failed nodes, conflicts and a lack of memory. */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("08...|40001|53200|57P0.|72000");

  private final Transport transport;

  @Tag("JobId")
  record JobId(long value) {}

  /** A task, and the nodes that can run it. */
  record Assignment(ShardTask task, List<Integer> nodeIds) {}

  TaskRunner(
      Transport transport, PolledJobs jobs, Function<ShardTask, PolledJobs.Body> bodyFactory) {
    this.transport = transport;
    transport.registerHandler(
        START,
        (_, task) ->
            CompletableFuture.supplyAsync(
                () -> new JobId(jobs.startJob(bodyFactory.apply(task))),
                Thread::startVirtualThread));
    transport.registerHandler(POLL, (_, id) -> jobs.pollJob(id.value()));
    transport.registerReceiver(CANCEL, (_, id) -> jobs.cancelJob(id.value()));
  }

  /**
   * Calls {@code action} again after a transient failure. Later attempts avoid the nodes whose
   * tasks have failed.
   */
  <T> T callWithRetries(AtomicLong byteCount, Function<Attempt, T> action) {
    Map<Integer, Integer> failureCounts = new ConcurrentHashMap<>();
    for (int attemptNumber = 1; ; attemptNumber++) {
      Attempt attempt = new Attempt(byteCount, failureCounts);
      try {
        byteCount.set(0);
        return action.apply(attempt);
      } catch (SqlException failure) {
        if (attemptNumber == MAX_ATTEMPT_COUNT
            || !TRANSIENT_STATE.matcher(failure.getState().getCode()).matches()) {
          throw failure;
        }
        LOG.warn(
            "Attempt {} of a backup or restore has failed: {}",
            attemptNumber,
            failure.getMessage());
      } finally {
        attempt.isEnded = true;
      }
      Futures.await(Futures.delay(attemptNumber * RETRY_DELAY_MILLIS));
    }
  }

  /** One run of all tasks. Its end cancels those that still run. */
  final class Attempt {
    private final AtomicLong byteCount;
    private final Map<Integer, Integer> failureCounts;
    private final List<CompletableFuture<JobStatus.Result>> results = new ArrayList<>();
    private final CompletableFuture<Void> firstFailure = new CompletableFuture<>();
    private volatile boolean isEnded;

    private Attempt(AtomicLong byteCount, Map<Integer, Integer> failureCounts) {
      this.byteCount = byteCount;
      this.failureCounts = failureCounts;
    }

    /** Returns once all tasks have started. Equal assignments get the same nodes. */
    void startTasks(List<Assignment> assignments) {
      Map<Integer, Integer> taskCounts = new HashMap<>();
      List<CompletableFuture<JobId>> starts = new ArrayList<>();
      for (Assignment assignment : assignments) {
        int nodeId =
            Collections.min(
                assignment.nodeIds(),
                Comparator.comparing((Integer id) -> !transport.isReachable(id))
                    .thenComparing(id -> failureCounts.getOrDefault(id, 0))
                    .thenComparing(id -> taskCounts.getOrDefault(id, 0)));
        taskCounts.merge(nodeId, 1, Integer::sum);
        CompletableFuture<JobId> start =
            transport.call(nodeId, START, assignment.task(), CALL_TIMEOUT);
        starts.add(start);
        results.add(
            start
                .thenApplyAsync(id -> awaitTask(nodeId, id), Thread::startVirtualThread)
                .whenComplete((_, failure) -> recordFailure(nodeId, failure)));
      }
      var _ = awaitAll(starts);
    }

    private void recordFailure(int nodeId, @Nullable Throwable cause) {
      if (cause != null && !isEnded) {
        SqlException failure = SqlException.from(cause);
        failureCounts.merge(nodeId, 1, Integer::sum);
        firstFailure.completeExceptionally(
            new SqlException(
                failure.getState(), "node " + nodeId + ": " + failure.getMessage(), failure));
      }
    }

    private JobStatus.Result awaitTask(int nodeId, JobId id) {
      try {
        for (long reportedBytes = 0; !isEnded; ) {
          JobStatus status = Futures.await(transport.call(nodeId, POLL, id, CALL_TIMEOUT));
          byteCount.addAndGet(status.byteCount() - reportedBytes);
          reportedBytes = status.byteCount();
          if (status.result() != null) {
            return status.result();
          }
        }
        throw new SqlException(SqlState.QUERY_CANCELED, "the attempt has ended");
      } finally {
        transport.send(nodeId, CANCEL, id);
      }
    }

    /** Returns the results in the order of the assignments. */
    List<JobStatus.Result> awaitResults() {
      return awaitAll(results);
    }

    private <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
      CompletableFuture<List<T>> all = Futures.collectAll(futures);
      var _ = Futures.await(CompletableFuture.anyOf(firstFailure, all));
      return all.join();
    }
  }
}
