package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A virtual thread with a deep stack fails to park, and must not keep the permit it waited for. */
@Timeout(60)
class ParkingFailureTest {
  private final CpuScheduler scheduler = new CpuScheduler(1, _ -> {});
  private @TempDir Path spillDirectory;
  private QueryResources query;

  @BeforeEach
  void openQuery() {
    query = new NodeResources(1, 1 << 20, spillDirectory, 0).openQuery(0);
  }

  @Test
  void releasesPermitOfFailedAcquisition() throws Exception {
    TaskContext holder = new TaskContext(query, scheduler);
    holder.acquirePermit();
    checkFailedWait(new TaskContext(query, scheduler)::acquirePermit, holder::releasePermit);
  }

  @Test
  void releasesPermitOfFailedWaitForFuture() throws Exception {
    TaskContext task = new TaskContext(query, scheduler);
    task.acquirePermit();
    CompletableFuture<Boolean> future = new CompletableFuture<>();
    checkFailedWait(() -> task.await(future), () -> future.complete(true));
  }

  private void checkFailedWait(Runnable wait, Runnable resumption) throws Exception {
    FutureTask<Integer> waiter = new FutureTask<>(() -> runNearStackLimit(0, wait));
    Thread thread = Thread.startVirtualThread(waiter);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    resumption.run();
    assertThatThrownBy(waiter::get).hasRootCauseInstanceOf(StackOverflowError.class);
    assertThat(scheduler.getRunnableCount()).isZero();
  }

  /**
   * Overflows the stack, and runs {@code action} after unwinding a fifth of it. Returns the depth
   * at which it runs.
   */
  @SuppressWarnings("InfiniteRecursion")
  private static int runNearStackLimit(int depth, Runnable action) {
    int actionDepth;
    try {
      actionDepth = runNearStackLimit(depth + 1, action);
    } catch (StackOverflowError stackLimit) {
      return depth * 4 / 5;
    }
    if (depth == actionDepth) {
      try {
        action.run();
      } catch (StackOverflowError parkingFailure) {
        throw new IllegalStateException("the action overflowed at depth " + depth, parkingFailure);
      }
    }
    return actionDepth;
  }
}
