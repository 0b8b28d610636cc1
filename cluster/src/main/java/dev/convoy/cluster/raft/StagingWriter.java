package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Receives a snapshot copy. It works around three faults of JRaft's copier. */
final class StagingWriter extends LocalSnapshotWriter {
  private static final long SYNC_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long syncNanos = System.nanoTime();
  private boolean isSyncRequired;

  StagingWriter(Path directory, LocalSnapshotStorage storage, RaftOptions options) {
    super(directory.toString(), storage, options);
  }

  /** Returns a copy, because the copier removes files while it iterates. */
  @Override
  public Set<String> listFiles() {
    return Set.copyOf(super.listFiles());
  }

  /** After one failure, the copier also adds the files that it failed to copy. */
  @Override
  public boolean addFile(String name, Message metadata) {
    return Files.exists(Path.of(getPath(), name)) && super.addFile(name, metadata);
  }

  @Override
  public boolean removeFile(String name) {
    isSyncRequired = true;
    return super.removeFile(name);
  }

  /**
   * The copier rewrites the manifest after every file, which takes quadratic time. A file that is
   * missing from it is only copied again, so most of those writes are skipped.
   */
  @Override
  public boolean sync() throws IOException {
    if (!isSyncRequired && System.nanoTime() - syncNanos < SYNC_INTERVAL_NANOS) {
      return true;
    }
    isSyncRequired = false;
    syncNanos = System.nanoTime();
    return super.sync();
  }

  @Override
  public void close(boolean keepsDataOnError) throws IOException {
    isSyncRequired = true;
    // The next copy reuses the files of a cancelled one.
    super.close(keepsDataOnError || getCode() == RaftError.ECANCELED.getNumber());
  }
}
