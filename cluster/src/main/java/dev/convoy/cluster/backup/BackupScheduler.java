package dev.convoy.cluster.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.convoy.cluster.schema.BackupSchedule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** Starts the due backups, on the metadata leader. Used by one thread. */
final class BackupScheduler {
  private static final long MAX_RETRY_DELAY_MILLIS = 60_000;

  private final PolledJobs jobs;
  private final RepositoryStatuses statuses;
  private final BiFunction<String, BackupSchedule, PolledJobs.Body> bodyFactory;
  private final Map<BackupSchedule, Run> lastRuns = new HashMap<>();

  private record Run(long jobId, long startMillis) {}

  BackupScheduler(
      PolledJobs jobs,
      RepositoryStatuses statuses,
      BiFunction<String, BackupSchedule, PolledJobs.Body> bodyFactory) {
    this.jobs = jobs;
    this.statuses = statuses;
    this.bodyFactory = bodyFactory;
  }

  /** Also cancels the backups of all other schedules. */
  void startDueBackups(Map<String, BackupSchedule> schedules) {
    for (BackupSchedule ended :
        List.copyOf(Sets.difference(lastRuns.keySet(), Set.copyOf(schedules.values())))) {
      jobs.cancelJob(requireNonNull(lastRuns.remove(ended)).jobId());
    }
    long nowMillis = System.currentTimeMillis();
    for (Map.Entry<String, BackupSchedule> entry : schedules.entrySet()) {
      BackupSchedule schedule = entry.getValue();
      Run last = lastRuns.get(schedule);
      boolean mayStart =
          last == null
              || (!jobs.tryExtendJob(last.jobId())
                  && nowMillis - last.startMillis()
                      >= Math.min(schedule.intervalMillis(), MAX_RETRY_DELAY_MILLIS));
      if (mayStart && isDue(schedule, statuses.getStatus(entry.getKey()))) {
        lastRuns.put(
            schedule,
            new Run(jobs.startJob(bodyFactory.apply(entry.getKey(), schedule)), nowMillis));
      }
    }
  }

  /** A backup from far in the future, by a wrong clock, delays none. */
  static boolean isDue(BackupSchedule schedule, RepositoryStatus status) {
    return Math.abs(System.currentTimeMillis() - status.lastBackupMillis())
        >= schedule.intervalMillis();
  }
}
