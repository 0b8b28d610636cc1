package dev.convoy.storage.table;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/** The free space of the volume that a node's replicas share. Thread-safe. */
public final class DiskSpace {
  private static final long MAX_RESERVE_BYTES = 256 << 20;

  private final LongSupplier usableBytes;
  private final LongSupplier totalBytes;
  private long mergeBytes;

  public DiskSpace(Path directory) {
    this(directory.toFile()::getUsableSpace, directory.toFile()::getTotalSpace);
  }

  public DiskSpace(LongSupplier usableBytes, LongSupplier totalBytes) {
    this.usableBytes = usableBytes;
    this.totalBytes = totalBytes;
  }

  /** Inserts stop this far before the disk is full, so that deletes and compaction still work. */
  public long getReserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, totalBytes.getAsLong() / 8);
  }

  /** Returns the free space beyond the reserve, which may be negative. */
  public long measureSpareBytes() {
    return usableBytes.getAsLong() - getReserveBytes();
  }

  /** Returns what a further merge may write. A quarter of the reserve remains for the logs. */
  public synchronized long measureMergeLimitBytes() {
    return usableBytes.getAsLong() - mergeBytes - getReserveBytes() / 4;
  }

  /**
   * A logged merge may also take half of the free space, however little that is, because the jobs
   * that free more wait behind it.
   */
  public synchronized boolean tryStartMerge(long outputBytes) {
    long halfFreeBytes = (usableBytes.getAsLong() - mergeBytes) / 2;
    if (outputBytes > 0 && outputBytes > Math.max(measureMergeLimitBytes(), halfFreeBytes)) {
      return false;
    }
    mergeBytes += outputBytes;
    return true;
  }

  public synchronized void finishMerge(long outputBytes) {
    mergeBytes -= outputBytes;
  }
}
