package dev.convoy.cluster.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.convoy.cluster.schema.BackupSchedule;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Starts the due backups, on the metadata leader. Used by one thread. */
final class BackupScheduler {
  private static final long MAX_RETRY_DELAY_MILLIS = 60_000;

  private final PolledJobs jobs;
  private final RepositoryStatuses statuses;
  private final Function<BackupSchedule, PolledJobs.Body> bodyFactory;
  private final Map<BackupSchedule, Run> lastRuns = new HashMap<>();

  private record Run(long jobId, long startMillis) {}

  BackupScheduler(
      PolledJobs jobs,
      RepositoryStatuses statuses,
      Function<BackupSchedule, PolledJobs.Body> bodyFactory) {
    this.jobs = jobs;
    this.statuses = statuses;
    this.bodyFactory = bodyFactory;
  }

  /** Also cancels the backups of all other schedules. */
  void startDueBackups(Collection<BackupSchedule> schedules) {
    for (BackupSchedule ended :
        List.copyOf(Sets.difference(lastRuns.keySet(), Set.copyOf(schedules)))) {
      jobs.cancelJob(requireNonNull(lastRuns.remove(ended)).jobId());
    }
    long nowMillis = System.currentTimeMillis();
    for (BackupSchedule schedule : schedules) {
      Run last = lastRuns.get(schedule);
      boolean mayStart =
          last == null
              || (!jobs.tryExtendJob(last.jobId())
                  && nowMillis - last.startMillis()
                      >= Math.min(schedule.intervalMillis(), MAX_RETRY_DELAY_MILLIS));
      if (mayStart && isDue(schedule, statuses.getStatus(schedule.location().uri()))) {
        lastRuns.put(schedule, new Run(jobs.startJob(bodyFactory.apply(schedule)), nowMillis));
      }
    }
  }

  /** A backup from far in the future, by a wrong clock, delays none. */
  static boolean isDue(BackupSchedule schedule, RepositoryStatus status) {
    return Math.abs(System.currentTimeMillis() - status.lastBackupMillis())
        >= schedule.intervalMillis();
  }
}
