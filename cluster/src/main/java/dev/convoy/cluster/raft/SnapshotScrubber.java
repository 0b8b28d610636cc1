package dev.convoy.cluster.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Reads a replica's snapshot files slowly and checks them, so that corruption is repaired before a
 * query or a second failure meets it.
 */
final class SnapshotScrubber {
  /** A snapshot up to this size is checked at every start instead. */
  static final long MAX_STARTUP_BYTES = 64 << 20;

  private static final Duration FIRST_DELAY = Duration.ofHours(1);
  private static final Duration INTERVAL = Duration.ofDays(1);
  private static final long BYTES_PER_SECOND = 2 << 20;

  private final SnapshotDirectory snapshots;
  private final ReplicatedState.Factory<?> factory;
  private final Runnable corruptionListener;

  SnapshotScrubber(
      SnapshotDirectory snapshots,
      ReplicatedState.Factory<?> factory,
      Runnable corruptionListener) {
    this.snapshots = snapshots;
    this.factory = factory;
    this.corruptionListener = corruptionListener;
  }

  /**
   * Scrubs until it has acquired a permit of {@code stopRequests}. Reads files only with {@code
   * scrubPermit}.
   */
  void scrubUntil(Semaphore stopRequests, Semaphore scrubPermit)
      throws IOException, InterruptedException {
    for (Duration delay = FIRST_DELAY;
        !stopRequests.tryAcquire(delay.toMillis(), TimeUnit.MILLISECONDS);
        delay = INTERVAL) {
      for (String name : snapshots.readChecksums().keySet()) {
        long byteCount = snapshots.getFileSize(name);
        scrubPermit.acquire();
        try {
          if (snapshots.isFileCorrupt(factory, name)) {
            corruptionListener.run();
          }
        } finally {
          scrubPermit.release();
        }
        if (stopRequests.tryAcquire(1000 * byteCount / BYTES_PER_SECOND, TimeUnit.MILLISECONDS)) {
          return;
        }
      }
    }
  }
}
