package dev.convoy.distributed.cache;

import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The result of one execution of a subplan. It consists of one <em>partition</em> for each worker
 * that ran the subplan's root.
 *
 * @param inputDigest the digest of all rows that the subplan's scans returned
 * @param layout the workers that hold the partitions, or null if the root ran on the coordinator
 * @param rows the coordinator's partition, or null
 */
@Tag("CachedResult")
record CachedResult(
    long resultId, Digest inputDigest, @Nullable WorkerLayout layout, @Nullable RecordedRows rows) {
  /** Returns whether the workers of {@code readers} can read the partitions. */
  boolean isReadableBy(WorkerLayout readers) {
    return layout == null || layout.withCoordinator(readers.coordinatorNodeId()).equals(readers);
  }
}
