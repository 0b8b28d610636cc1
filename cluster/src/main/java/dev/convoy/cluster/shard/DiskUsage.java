package dev.convoy.cluster.shard;

import dev.convoy.types.Tag;

/**
 * The disk of one node.
 *
 * @param spareBytes the free space beyond the reserve; inserts stop when it is negative
 * @param recoveringBytes the files of the shard replicas that are not running, partial copies too
 */
@Tag("DiskUsage")
public record DiskUsage(
    long spareBytes, int runningReplicaCount, long largestReplicaBytes, long recoveringBytes) {
  public static final DiskUsage UNKNOWN = new DiskUsage(0, 0, 0, 0);

  /**
   * Returns how many shard replicas fit, if each that is not running takes {@code replicaBytes}.
   */
  public long computeCapacity(long replicaBytes) {
    return runningReplicaCount + Math.floorDiv(spareBytes + recoveringBytes, replicaBytes);
  }
}
