package dev.convoy.storage.scan;

import dev.convoy.types.vector.BatchSource;

/** Reads the tables of one shard at one snapshot. Thread-safe. */
public interface TableReader {
  /**
   * Starts a scan, which pins its segments until it is closed. Raises 72000 if the snapshot is
   * below the horizon; the scan raises XX001 instead of returning a corrupt block.
   */
  BatchSource scan(ScanRequest request, ScanTask task);

  default BatchSource scan(ScanRequest request) {
    return scan(request, () -> {});
  }
}
