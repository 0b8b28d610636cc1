package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Field;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot copy whose {@link #join} waits for its thread. JRaft's returns at once after a
 * cancellation, and the thread may then delete or rename the staging directory under the next copy
 * or save.
 */
final class JoiningSnapshotCopier extends LocalSnapshotCopier {
  private final FutureTask<?> copy = new FutureTask<>(this::copySnapshot, null);
  private volatile boolean hasStoreFailed;

  /**
   * JRaft ignores a failure of the final sync or rename, and opens the previous snapshot. It would
   * then load that one, and truncate the log and acknowledge the install as if it had the new one.
   */
  private void copySnapshot() {
    var _ = DurableFileCopier.invoke(LocalSnapshotCopier.class, this, "startCopy");
    SnapshotReader reader = super.getReader();
    if (reader != null && !getRemoteMetadata().equals(reader.load())) {
      hasStoreFailed = true;
      setError(
          RaftError.EIO, "cannot store snapshot %d", getRemoteMetadata().getLastIncludedIndex());
      Utils.closeQuietly(reader);
    }
  }

  private SnapshotMeta getRemoteMetadata() {
    try {
      Field field = LocalSnapshotCopier.class.getDeclaredField("remoteSnapshot");
      field.setAccessible(true);
      return ((LocalSnapshot) field.get(this)).getMetaTable().getMeta();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "this JRaft version has no field LocalSnapshotCopier.remoteSnapshot", e);
    }
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return hasStoreFailed ? null : super.getReader();
  }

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
