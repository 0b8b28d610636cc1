package dev.convoy.distributed.exchange;

import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.plan.node.Placement;
import dev.convoy.runtime.QueryResources;
import dev.convoy.transport.WriteBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Holds the last frames of one attempt's gathers on one node for as long as that delays nothing, so
 * that they share a packet with later frames and with the node's report. Thread-safe.
 */
final class Outbox {
  private final QueryResources resources;
  private final boolean hasCoordinatorSender;
  private final WriteBatch batch = new WriteBatch();
  // Whether a worker may depend on a frame in the batch.
  private final AtomicBoolean hasAwaitedFrame = new AtomicBoolean();

  Outbox(List<Fragment> fragments, QueryResources resources) {
    this.resources = resources;
    hasCoordinatorSender =
        fragments.stream()
            .anyMatch(fragment -> fragment.exchange().source() instanceof Placement.Coordinator);
    resources.setIdleListener(this::flushAwaitedFrames);
  }

  /** Calls {@code sender}, which sends last frames of {@code fragment} and does not block. */
  CompletableFuture<Void> sendLastFrames(
      Fragment fragment, Supplier<CompletableFuture<Void>> sender) {
    CompletableFuture<Void> written = batch.collectMessages(sender);
    if (!fragment.isGather() || fragment.isLimited()) {
      batch.flush();
    } else if (hasCoordinatorSender || !(fragment.target() instanceof Placement.Coordinator)) {
      hasAwaitedFrame.set(true);
      // While the only core runs this attempt, it could not process the response.
      if (resources.getCoreCount() > 1 || !resources.hasRunnableTask()) {
        flushAwaitedFrames();
      }
    }
    return written;
  }

  /** Runs {@code sender}, and flushes its messages with the held frames. */
  void flushWith(Runnable sender) {
    batch.flushWith(sender);
  }

  private void flushAwaitedFrames() {
    if (hasAwaitedFrame.getAndSet(false)) {
      batch.flush();
    }
  }
}
