package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A snapshot copy whose {@link #join} waits for its thread. JRaft's returns at once after a
 * cancellation, and the thread may then delete or rename the staging directory under the next copy
 * or save.
 */
final class JoiningSnapshotCopier extends LocalSnapshotCopier {
  private final FutureTask<?> copy =
      new FutureTask<>(
          () -> DurableFileCopier.invoke(LocalSnapshotCopier.class, this, "startCopy"));

  @Override
  public void start() {
    Thread.ofPlatform().daemon().name("snapshot-copy").start(copy);
  }

  @Override
  public void join() throws InterruptedException {
    try {
      var _ = copy.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the snapshot copy has failed", e);
    }
  }
}
