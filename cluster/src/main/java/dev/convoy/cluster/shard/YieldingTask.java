package dev.convoy.cluster.shard;

import dev.convoy.storage.scan.ScanTask;

/**
 * The task of a lookup by key. A segment without a position index is scanned, and virtual threads
 * are not preempted.
 */
final class YieldingTask implements ScanTask {
  private static final long SLICE_NANOS = 2_000_000;

  private final Runnable cancellationCheck;
  private long sliceStartNanos = System.nanoTime();

  YieldingTask(Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck")
  public void checkpoint() {
    cancellationCheck.run();
    if (System.nanoTime() - sliceStartNanos > SLICE_NANOS) {
      Thread.yield();
      sliceStartNanos = System.nanoTime();
    }
  }
}
