package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A replica with snapshot 3 copies snapshot 5, each of whose files holds its own name. */
@Timeout(120)
final class SnapshotCopyTest {
  private static final List<String> NAMES =
      IntStream.range(0, 20).mapToObj(index -> "file" + index).toList();

  @TempDir private Path directory;
  private final Set<String> offeredNames = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> paused = new CompletableFuture<>();
  private LocalSnapshotStorage storage;
  private boolean failsOnClose;

  private interface RequestListener {
    void handleRequest(String name) throws IOException;
  }

  @BeforeEach
  void createStorage() throws Exception {
    // Sets the properties that JRaft reads once, for the other tests of this process.
    MethodHandles.lookup().ensureInitialized(GroupOptions.class);
    storage =
        new LocalSnapshotStorage(directory.toString(), null, new RaftOptions()) {
          @Override
          public SnapshotWriter create(boolean isEmpty) {
            SnapshotWriter writer =
                new LocalSnapshotWriter(directory + "/temp", this, new RaftOptions()) {
                  @Override
                  public void close(boolean keepsDataOnError) throws IOException {
                    if (failsOnClose) {
                      throw new IOException("No space left on device");
                    }
                    super.close(keepsDataOnError);
                  }
                };
            writer.init(null);
            return writer;
          }
        };
    try (SnapshotWriter writer = storage.create()) {
      writer.saveMeta(createMetadata(3));
    }
  }

  @Test
  void takesFromOtherPeersWhatTheyHave() throws Exception {
    SnapshotCopy.Source peer =
        (file, _, output, _) -> {
          output.write(file.getNameBytes().toByteArray());
          if (!paused.complete(null)) {
            throw Futures.createUnavailable("the peer has stopped");
          }
          return -1;
        };
    assertComplete(startCopy(_ -> paused.join(), peer));
    assertThat(offeredNames).hasSize(NAMES.size() - 1);
  }

  @Test
  void failsIfTheCopyCannotBeStored() throws Exception {
    failsOnClose = true;
    assertFails(startCopy(_ -> {}), RaftError.EIO);
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs an fsync of /dev/null to fail")
  void discardsTheCopyAfterAFailedSync() throws Exception {
    assertFails(
        startCopy(
            name -> {
              if (name.equals(NAMES.getFirst())) {
                Files.createSymbolicLink(
                    directory.resolve("temp", NAMES.getLast()), Path.of("/dev/null"));
                paused.complete(null);
              }
              paused.join();
            }),
        RaftError.EIO);
    assertThat(directory.resolve("temp")).doesNotExist();
  }

  @Test
  void endsBeforeJoinReturnsAndResumesAfterACancellation() throws Exception {
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    SnapshotCopy copy =
        startCopy(
            name -> {
              if (NAMES.indexOf(name) >= 10) {
                paused.complete(null);
                resumed.join();
              }
            });
    paused.join();
    copy.cancel();
    CompletableFuture<Void> closed =
        CompletableFuture.runAsync(copy::close, Thread::startVirtualThread);
    assertThat(Futures.awaitCompletion(closed, Duration.ofMillis(500))).isFalse();
    resumed.complete(null);
    assertFails(copy, RaftError.ECANCELED);
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("snapshot_3", "temp");
    NAMES.subList(0, 10).forEach(name -> assertThat(directory.resolve("temp", name)).exists());
    offeredNames.clear();
    assertComplete(startCopy(_ -> {}));
    assertThat(offeredNames).hasSizeLessThanOrEqualTo(12);
  }

  @Test
  void resumesCopyThatHasLinkedFileOfLocalSnapshot() throws Exception {
    String sharedName = NAMES.getFirst();
    try (SnapshotWriter writer = storage.create()) {
      writer.saveMeta(createMetadata(4));
      Files.writeString(Path.of(writer.getPath(), sharedName), sharedName);
      writer.addFile(sharedName, LocalFileMeta.newBuilder().setChecksum(sharedName).build());
    }
    SnapshotCopy interrupted =
        startCopy(
            _ -> {
              throw Futures.createUnavailable("the peer has stopped");
            });
    interrupted.join();
    assertThat(interrupted.getRaftError()).isEqualTo(RaftError.ECANCELED);

    assertComplete(startCopy(_ -> {}));
    assertThat(offeredNames).doesNotContain(sharedName);
  }

  private void assertComplete(SnapshotCopy copy) throws InterruptedException {
    copy.join();
    assertThat(copy.isOk()).isTrue();
    assertThat(copy.getReader().load().getLastIncludedIndex()).isEqualTo(5);
    assertThat(copy.getReader().listFiles()).containsExactlyInAnyOrderElementsOf(NAMES);
    NAMES.forEach(name -> assertThat(directory.resolve("snapshot_5", name)).hasContent(name));
  }

  private void assertFails(SnapshotCopy copy, RaftError expected) throws InterruptedException {
    copy.join();
    assertThat(copy.getRaftError()).isEqualTo(expected);
    assertThat(copy.getReader()).isNull();
    assertThat(storage.getLastSnapshotIndex()).isEqualTo(3);
  }

  private SnapshotCopy startCopy(RequestListener listener, SnapshotCopy.Source... peers) {
    var manifest = LocalSnapshotPbMeta.newBuilder().setMeta(createMetadata(5));
    NAMES.forEach(
        name ->
            manifest.addFiles(
                LocalSnapshotPbMeta.File.newBuilder()
                    .setName(name)
                    .setMeta(LocalFileMeta.newBuilder().setChecksum(name))));
    SnapshotCopy.Source offer =
        (file, _, output, _) -> {
          if (file.hasMeta()) {
            listener.handleRequest(file.getName());
            offeredNames.add(file.getName());
            output.write(file.getNameBytes().toByteArray());
          } else {
            manifest.build().writeTo(output);
          }
          return -1;
        };
    SnapshotCopy copy =
        new SnapshotCopy(storage, offer, List.of(peers), Thread::startVirtualThread);
    copy.start();
    return copy;
  }

  private static SnapshotMeta createMetadata(long index) {
    return SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1).build();
  }
}
