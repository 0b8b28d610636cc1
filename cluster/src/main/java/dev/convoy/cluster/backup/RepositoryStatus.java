package dev.convoy.cluster.backup;

import dev.convoy.repository.BackupDescriptor;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.Optional;

/**
 * What the nodes remember of the backups to one repository.
 *
 * @param intervalMillis 0 without a schedule
 * @param lastBackupMillis the time of the latest backup, or 0 if none is known
 * @param failureCount the failed runs since the last successful one
 * @param lastError empty if that count is 0
 */
@Tag("RepositoryStatus")
public record RepositoryStatus(
    String uri, long intervalMillis, long lastBackupMillis, int failureCount, String lastError) {
  static RepositoryStatus createUnknown(String uri) {
    return new RepositoryStatus(uri, 0, 0, 0, "");
  }

  public Optional<Duration> measureAge() {
    return lastBackupMillis == 0
        ? Optional.empty()
        : Optional.of(
            Duration.ofMillis(Math.max(0, System.currentTimeMillis() - lastBackupMillis)));
  }

  RepositoryStatus withInterval(long millis) {
    return new RepositoryStatus(uri, millis, lastBackupMillis, failureCount, lastError);
  }

  RepositoryStatus withBackup(BackupDescriptor backup) {
    return new RepositoryStatus(uri, intervalMillis, backup.timeMillis(), failureCount, lastError);
  }

  RepositoryStatus withFailure(String message) {
    return new RepositoryStatus(uri, intervalMillis, lastBackupMillis, failureCount + 1, message);
  }

  RepositoryStatus withoutFailure() {
    return new RepositoryStatus(uri, intervalMillis, lastBackupMillis, 0, "");
  }
}
