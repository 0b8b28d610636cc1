package dev.convoy.storage;

import dev.convoy.types.vector.BatchSource;

/** Reads the tables of one shard at one snapshot. Thread-safe. */
public interface TableReader {
  /**
   * Starts a scan, which pins its segments until it is closed. Raises 72000 if the snapshot is
   * below the horizon; the scan raises XX001 instead of returning a corrupt block.
   *
   * @param yieldPoint run once per block, also while no row matches; it may block or throw
   */
  BatchSource scan(ScanRequest request, Runnable yieldPoint);

  default BatchSource scan(ScanRequest request) {
    return scan(request, () -> {});
  }
}
