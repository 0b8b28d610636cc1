package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CancelledCopyTest {
  private final CountDownLatch copyPaused = new CountDownLatch(1);
  private final CountDownLatch copyResumed = new CountDownLatch(1);

  /** Once {@code join} returns, JRaft lets another copy or a save use the staging directory. */
  @Test
  void endsBeforeJoinReturnsAndKeepsItsFiles(@TempDir Path directory) throws Exception {
    // Sets the properties that JRaft reads once, for the other tests of this process.
    MethodHandles.lookup().ensureInitialized(GroupOptions.class);
    LocalSnapshotCopier copier = new JoiningSnapshotCopier();
    copier.setStorage(createPausingStorage(directory));
    copier.init(
        "remote://source:1/1",
        new SnapshotCopierOptions(
            "copy", new SnapshotSource(), null, new RaftOptions(), new NodeOptions()));
    copier.start();
    copyPaused.await();
    Path stagedFile = Files.createFile(directory.resolve("temp/staged"));
    copier.cancel();

    FutureTask<Void> join =
        new FutureTask<>(
            () -> {
              copier.join();
              return null;
            });
    Thread.startVirtualThread(join);
    try {
      assertThatThrownBy(() -> join.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      copyResumed.countDown();
    }
    join.get();

    assertThat(copier.getRaftError()).isEqualTo(RaftError.ECANCELED);
    assertThat(directory.toFile().list()).containsExactly("temp");
    assertThat(stagedFile).exists();
  }

  private LocalSnapshotStorage createPausingStorage(Path directory) {
    return new LocalSnapshotStorage(directory.toString(), null, new RaftOptions()) {
      @Override
      public SnapshotWriter create(boolean isEmpty) {
        SnapshotWriter writer =
            new StagingWriter(directory.resolve("temp"), this, new RaftOptions());
        writer.init(null);
        copyPaused.countDown();
        Uninterruptibles.awaitUninterruptibly(copyResumed);
        return writer;
      }
    };
  }
}
