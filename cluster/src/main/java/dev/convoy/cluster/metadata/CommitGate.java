package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Delays commits on the metadata leader, so that a resharding can catch up with them. Its switch is
 * correct without this: the gate only makes it succeed.
 */
public final class CommitGate {
  private static final Duration MAX_DELAY = Duration.ofMillis(1500);

  private CompletableFuture<Void> passage = CompletableFuture.allOf();
  private long openingNanos = System.nanoTime();

  /** Until {@link #open}, or for {@code duration}, each commit waits up to {@link #MAX_DELAY}. */
  public synchronized void closeFor(Duration duration) {
    openingNanos = System.nanoTime() + duration.toNanos();
  }

  public synchronized boolean isClosed() {
    return System.nanoTime() - openingNanos < 0;
  }

  public void open() {
    CompletableFuture<Void> waiting;
    synchronized (this) {
      openingNanos = System.nanoTime();
      waiting = passage;
    }
    waiting.complete(null);
  }

  synchronized CompletableFuture<Void> awaitPassage() {
    if (passage.isDone() && isClosed()) {
      passage = Futures.delay(MAX_DELAY.toMillis());
    }
    return passage;
  }
}
