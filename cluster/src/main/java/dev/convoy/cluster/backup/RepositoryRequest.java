package dev.convoy.cluster.backup;

import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.Tag;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@code convoy backup} and {@code convoy restore} ask of a node. */
@Tag("RepositoryRequest")
public sealed interface RepositoryRequest {
  /**
   * Takes a backup, and then stores a schedule if {@code intervalMillis} is not null. It prunes if
   * {@code retentionMillis} is not null.
   */
  @Tag("Backup")
  record Backup(
      StoreLocation location, @Nullable Long intervalMillis, @Nullable Long retentionMillis)
      implements RepositoryRequest {}

  /** {@code uri} may be an {@linkplain StoreLocation#formatAddress address}. */
  @Tag("EndSchedule")
  record EndSchedule(String uri) implements RepositoryRequest {}

  /**
   * {@code tableIds} are those of the backup. The restore can continue as long as {@code
   * progressTable} exists.
   */
  @Tag("Restore")
  record Restore(
      StoreLocation location, long backupNumber, Set<Long> tableIds, String progressTable)
      implements RepositoryRequest {}

  /** Keeps the job of an earlier request running. */
  @Tag("Poll")
  record Poll(long jobId) implements RepositoryRequest {}

  /** The answer to each request. */
  @Tag("Reply")
  record Reply(long jobId, JobStatus status) {}
}
