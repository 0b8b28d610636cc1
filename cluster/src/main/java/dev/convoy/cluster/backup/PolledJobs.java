package dev.convoy.cluster.backup;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The jobs of this node, each on a thread of its own. Thread-safe. */
final class PolledJobs implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration EXPIRY_TIMEOUT = Duration.ofSeconds(15);

  private final Map<Long, Job> jobs = new ConcurrentHashMap<>();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("backup-job-", 0).factory());

  /**
   * The work of a job. It reports its progress in {@code byteCount}, and an interrupt cancels it.
   */
  interface Body {
    JobStatus.Result runJob(AtomicLong byteCount);
  }

  private static final class Job {
    final AtomicLong byteCount = new AtomicLong();
    final CompletableFuture<JobStatus.Result> result = new CompletableFuture<>();
    final CompletableFuture<Thread> thread = new CompletableFuture<>();
    volatile long pollNanos = System.nanoTime();

    void cancel() {
      var _ = thread.thenAccept(Thread::interrupt);
    }
  }

  /**
   * Returns the id of the job. {@code body} runs even if the job is cancelled at once, so it can
   * release resources.
   */
  long startJob(Body body) {
    long jobId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    Job job = new Job();
    jobs.put(jobId, job);
    var _ =
        job.result.completeAsync(
            () -> {
              job.thread.complete(Thread.currentThread());
              return body.runJob(job.byteCount);
            },
            executor);
    return jobId;
  }

  /** Waits briefly for the job's end. Fails as the job has, or with 08006 if it has expired. */
  CompletableFuture<JobStatus> pollJob(long jobId) {
    Job job = jobs.get(jobId);
    if (job == null) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.CONNECTION_FAILURE,
              "job " + jobId + " has expired, or its node has restarted"));
    }
    job.pollNanos = System.nanoTime();
    return job.result
        .thenApply(result -> new JobStatus(job.byteCount.get(), result))
        .completeOnTimeout(
            new JobStatus(job.byteCount.get(), null),
            POLL_TIMEOUT.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Counts as a poll, and returns whether the job still runs. */
  boolean tryExtendJob(long jobId) {
    return !pollJob(jobId).isDone();
  }

  void cancelJob(long jobId) {
    Optional.ofNullable(jobs.remove(jobId)).ifPresent(Job::cancel);
  }

  void cancelExpiredJobs() {
    jobs.forEach(
        (jobId, job) -> {
          if (System.nanoTime() - job.pollNanos > EXPIRY_TIMEOUT.toNanos()) {
            cancelJob(jobId);
          }
        });
  }

  @Override
  public void close() {
    jobs.values()
        .forEach(
            job ->
                job.result.completeExceptionally(
                    new SqlException(SqlState.ADMIN_SHUTDOWN, "the node is shutting down")));
    executor.shutdownNow();
  }
}
