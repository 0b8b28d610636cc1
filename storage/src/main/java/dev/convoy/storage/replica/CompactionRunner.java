package dev.convoy.storage.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.convoy.storage.compaction.Compaction;
import dev.convoy.storage.compaction.CompactionPlanner;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.types.SqlException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the logged compaction jobs of one replica in the background. Thread-safe. */
final class CompactionRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionRunner.class);
  private static final int MAX_REORDERED_JOB_COUNT = 512;
  // Beyond this multiple of the limits on recent rows and queued merges, commands wait for jobs.
  private static final int STALL_FACTOR = 4;
  // Commands that wait for flushes run jobs themselves, possibly on all replicas at once.
  private static final Semaphore JOB_PERMITS =
      new Semaphore(CompactionPlanner.MAX_RUNNING_JOB_COUNT, true);

  private final Object commandLock;
  private final Supplier<ReplicaState> currentState;
  private final SegmentFiles files;
  private final DiskSpace diskSpace;
  private final Executor compactionExecutor;
  private final Consumer<SqlException> corruptionListener;
  private final MarkSpiller spiller;
  // By identity: a restored checkpoint can hold an equal job for other table objects.
  private final Set<CompactionJob> runningJobs = Sets.newIdentityHashSet();
  // The tasks that the executor has not started.
  private int waitingTaskCount;

  CompactionRunner(
      Object commandLock,
      Supplier<ReplicaState> currentState,
      SegmentFiles files,
      DiskSpace diskSpace,
      Executor compactionExecutor,
      Consumer<SqlException> corruptionListener,
      MarkSpiller spiller) {
    this.spiller = spiller;
    this.commandLock = commandLock;
    this.currentState = currentState;
    this.files = files;
    this.diskSpace = diskSpace;
    this.compactionExecutor = compactionExecutor;
    this.corruptionListener = corruptionListener;
  }

  /** Runs jobs on the calling thread while they are far behind, and schedules the others. */
  void startLoggedCompaction(long recentByteLimit) {
    boolean hasProgressed = true;
    while (hasProgressed
        && (currentState.get().getRecentBytes() > STALL_FACTOR * recentByteLimit
            || countQueuedMerges() > STALL_FACTOR * CompactionPolicy.MAX_QUEUED_MERGE_COUNT)) {
      hasProgressed = tryRunCompaction() || awaitRunningJob();
    }
    scheduleCompaction();
  }

  private long countQueuedMerges() {
    synchronized (commandLock) {
      return currentState.get().compactionJobs.stream()
          .filter(job -> !job.command().isFlush())
          .count();
    }
  }

  /**
   * Starts the jobs that can run. Call regularly, to try again one that has failed or lacked disk
   * space.
   */
  void scheduleCompaction() {
    int newTaskCount;
    synchronized (commandLock) {
      if (currentState.get().compactionJobs.isEmpty()
          || waitingTaskCount >= CompactionPlanner.MAX_RUNNING_JOB_COUNT) {
        return;
      }
      newTaskCount =
          Math.max(
              0,
              Math.min(listRunnableJobs().size(), CompactionPlanner.MAX_RUNNING_JOB_COUNT)
                  - waitingTaskCount);
      waitingTaskCount += newTaskCount;
    }
    for (int i = 0; i < newTaskCount; i++) {
      compactionExecutor.execute(this::runCompactionTask);
    }
  }

  private void runCompactionTask() {
    synchronized (commandLock) {
      waitingTaskCount--;
    }
    if (tryRunCompaction()) {
      scheduleCompaction();
    }
  }

  /**
   * Returns the jobs that have not started and share no rows with an earlier one, flushes first.
   * Their outputs are the same as in log order.
   */
  private List<CompactionJob> listRunnableJobs() {
    List<CompactionJob> runnable = new ArrayList<>();
    Set<Long> usedSegmentIds = new HashSet<>();
    Set<Long> flushedTableIds = new HashSet<>();
    for (CompactionJob job :
        Iterables.limit(currentState.get().compactionJobs, MAX_REORDERED_JOB_COUNT)) {
      boolean followsFlush =
          job.command().isFlush() && !flushedTableIds.add(job.command().tableId());
      if (!followsFlush
          && !runningJobs.contains(job)
          && job.streamSegmentIds().noneMatch(usedSegmentIds::contains)) {
        runnable.add(job);
      }
      job.streamSegmentIds().forEach(usedSegmentIds::add);
    }
    runnable.sort(Comparator.comparing(job -> !job.command().isFlush()));
    return runnable;
  }

  /** Runs one job. Returns false if none can run and has disk space, or if it fails. */
  private boolean tryRunCompaction() {
    JOB_PERMITS.acquireUninterruptibly();
    try {
      List<CompactionJob> jobs;
      synchronized (commandLock) {
        jobs = listRunnableJobs();
      }
      return jobs.stream().anyMatch(this::tryClaimAndRunJob);
    } catch (SqlException e) {
      corruptionListener.accept(e);
    } catch (UncheckedIOException e) {
      LOGGER.warn("compaction failed", e);
    } finally {
      JOB_PERMITS.release();
    }
    return false;
  }

  private boolean tryClaimAndRunJob(CompactionJob job) {
    synchronized (commandLock) {
      if (!runningJobs.add(job)) {
        return false;
      }
    }
    try {
      return tryRunJob(job);
    } finally {
      synchronized (commandLock) {
        runningJobs.remove(job);
        commandLock.notifyAll();
      }
    }
  }

  /** Waits for the end of a running job. Returns false if none is running. */
  private boolean awaitRunningJob() {
    synchronized (commandLock) {
      List<CompactionJob> awaited = List.copyOf(runningJobs);
      try {
        while (!awaited.isEmpty() && runningJobs.containsAll(awaited)) {
          commandLock.wait();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
      return !awaited.isEmpty();
    }
  }

  /** Returns false if {@code job} lacks disk space. */
  @SuppressWarnings(
      "ReferenceEquality") // A restored checkpoint can hold an equal job for other table objects.
  private boolean tryRunJob(CompactionJob job) {
    Compaction compaction;
    synchronized (commandLock) {
      if (currentState.get().compactionJobs.stream().noneMatch(queued -> queued == job)) {
        return true;
      }
      compaction =
          new Compaction(
              job, requireNonNull(currentState.get().tables.get(job.command().tableId())), files);
    }
    try (compaction) {
      long outputBytes = compaction.estimateMergedBytes();
      if (!diskSpace.tryStartMerge(outputBytes)) {
        return false;
      }
      boolean isMerged;
      try {
        isMerged = tryRunStep(compaction::merge);
      } finally {
        diskSpace.finishMerge(outputBytes);
      }
      synchronized (commandLock) {
        if (currentState.get().compactionJobs.stream().anyMatch(queued -> queued == job)) {
          if (isMerged) {
            var _ = tryRunStep(compaction::install);
          }
          currentState.get().compactionJobs.remove(job);
        }
      }
    }
    // The outputs have their marks on the heap.
    spiller.checkUsage();
    return true;
  }

  /** Returns false if an input is corrupt for good. Its job would block all later ones. */
  private boolean tryRunStep(Runnable step) {
    try {
      step.run();
      return true;
    } catch (SqlException e) {
      if (!files.isPermanentCorruption(e)) {
        throw e;
      }
      LOGGER.error("Skipping a merge: {}", e.getMessage());
      return false;
    }
  }
}
