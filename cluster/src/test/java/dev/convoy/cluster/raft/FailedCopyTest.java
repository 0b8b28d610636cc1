package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica with snapshot 3 copies snapshot 5. */
final class FailedCopyTest {
  @TempDir private Path directory;

  @Test
  void opensStoredCopy() throws Exception {
    LocalSnapshotCopier copier = copySnapshot(false);
    assertThat(copier.isOk()).isTrue();
    assertThat(copier.getReader().load().getLastIncludedIndex()).isEqualTo(5);
  }

  @Test
  void failsIfCopyCannotBeStored() throws Exception {
    LocalSnapshotCopier copier = copySnapshot(true);
    assertThat(copier.getRaftError()).isEqualTo(RaftError.EIO);
    assertThat(copier.getReader()).isNull();
  }

  private LocalSnapshotCopier copySnapshot(boolean failsOnClose) throws Exception {
    // Sets the properties that JRaft reads once, for the other tests of this process.
    MethodHandles.lookup().ensureInitialized(GroupOptions.class);
    LocalSnapshotStorage storage = createStorage(failsOnClose);
    try (SnapshotWriter writer = storage.create()) {
      writer.saveMeta(
          SnapshotMeta.newBuilder().setLastIncludedIndex(3).setLastIncludedTerm(1).build());
    }
    LocalSnapshotCopier copier = new JoiningSnapshotCopier();
    copier.setStorage(storage);
    NodeOptions options = new NodeOptions();
    options.setFilterBeforeCopyRemote(true);
    copier.init(
        "remote://source:1/1",
        new SnapshotCopierOptions("copy", new SnapshotSource(), null, new RaftOptions(), options));
    copier.start();
    copier.join();
    return copier;
  }

  private LocalSnapshotStorage createStorage(boolean failsOnClose) {
    return new LocalSnapshotStorage(directory.toString(), null, new RaftOptions()) {
      @Override
      public SnapshotWriter create(boolean isEmpty) {
        if (isEmpty || !failsOnClose) {
          return super.create(isEmpty);
        }
        SnapshotWriter writer =
            new LocalSnapshotWriter(directory.resolve("temp").toString(), this, new RaftOptions()) {
              @Override
              public void close(boolean keepsDataOnError) throws IOException {
                throw new IOException("No space left on device");
              }
            };
        writer.init(null);
        return writer;
      }
    };
  }
}
