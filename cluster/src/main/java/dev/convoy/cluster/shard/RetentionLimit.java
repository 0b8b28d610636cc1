package dev.convoy.cluster.shard;

import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.replica.Retention;
import dev.convoy.storage.table.DiskSpace;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Decides when old snapshots cost a node too much. A disk or heap that is full of live rows is no
 * reason: ending a snapshot would not help, and a backup is most needed then.
 */
public record RetentionLimit(DiskSpace diskSpace, MemoryPool pool) {
  /** The result while the node needs no snapshot to end. */
  public static final long NO_VERSION = -1;

  // Leaves time to end a snapshot and to compact before inserts are refused.
  private static final int MAX_SPARE_RESERVE_COUNT = 4;
  private static final int MIN_RETAINED_RESERVE_DIVISOR = 4;

  /**
   * Returns the version through which snapshots should end, or {@link #NO_VERSION}. It visits the
   * segments of {@code stores} only if the disk or the heap is short.
   */
  public long findObstructingVersion(List<ReplicaStore> stores) {
    long reserveBytes = diskSpace.getReserveBytes();
    long spareBytes = diskSpace.measureSpareBytes();
    boolean isDiskShort = spareBytes < MAX_SPARE_RESERVE_COUNT * reserveBytes;
    long heapBytes =
        stores.stream()
            .mapToLong(store -> store.estimateWriteHeapBytes() + store.estimateSegmentHeapBytes())
            .sum();
    if (!isDiskShort && heapBytes <= pool.getRetentionLimitBytes()) {
      return NO_VERSION;
    }
    List<Retention> retentions = stores.stream().map(ReplicaStore::measureRetention).toList();
    long diskLimitBytes =
        isDiskShort
            ? Math.max(spareBytes, reserveBytes / MIN_RETAINED_RESERVE_DIVISOR)
            : Long.MAX_VALUE;
    return Math.max(
        findHorizon(retentions, Retention::diskBytes, diskLimitBytes),
        findHorizon(retentions, Retention::heapBytes, pool.getRetentionLimitBytes()));
  }

  /** Returns the horizon of the replica that retains most, if all exceed {@code limitBytes}. */
  private static long findHorizon(
      List<Retention> retentions, ToLongFunction<Retention> measure, long limitBytes) {
    return retentions.stream().mapToLong(measure).sum() > limitBytes
        ? retentions.stream()
            .max(Comparator.comparingLong(measure))
            .map(Retention::horizon)
            .orElse(NO_VERSION)
        : NO_VERSION;
  }
}
