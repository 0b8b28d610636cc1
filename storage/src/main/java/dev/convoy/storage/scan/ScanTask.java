package dev.convoy.storage.scan;

/** The task that runs a scan, and shares its core with other tasks. */
public interface ScanTask {
  /** Runs once per block, also while no row matches. It may block or throw. */
  void checkpoint();

  /** Runs {@code read}, which waits for the disk and needs no core. */
  default void awaitDisk(Runnable read) {
    read.run();
  }
}
