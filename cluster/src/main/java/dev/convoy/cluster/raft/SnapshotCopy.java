package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the snapshot that a peer offers. The other members supply the files that they have too.
 * The complete files of an interrupted copy stay for the next one. Once {@link #join} returns, no
 * thread uses the staging directory.
 */
final class SnapshotCopy extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCopy.class);

  /** One file is synced while the others arrive. */
  private static final int MAX_STREAMS_PER_SOURCE = 3;

  private static final int MIN_FILES_PER_STREAM = 4;
  private static final Duration MANIFEST_INTERVAL = Duration.ofSeconds(2);

  /** A peer's snapshot. It throws a SqlException if it cannot supply a file. */
  interface Source {
    /**
     * Writes the bytes from {@code offset} on to {@code output}. Returns the next offset, or -1 at
     * the end of the file.
     */
    long copyChunk(
        LocalSnapshotPbMeta.File file,
        long offset,
        OutputStream output,
        CompletableFuture<?> cancellation)
        throws IOException;
  }

  private final LocalSnapshotStorage storage;
  private final Source offer;
  private final List<Source> otherSources;
  private final Executor executor;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private final CountDownLatch end = new CountDownLatch(1);
  private final Stopwatch manifestAge = Stopwatch.createStarted();
  private final AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
  private volatile @Nullable SnapshotReader reader;

  SnapshotCopy(
      LocalSnapshotStorage storage, Source offer, List<Source> otherSources, Executor executor) {
    this.storage = storage;
    this.offer = offer;
    this.otherSources = otherSources;
    this.executor = executor;
  }

  @Override
  public void start() {
    executor.execute(
        () -> {
          try {
            copySnapshot();
          } catch (SqlException e) {
            setError(RaftError.ECANCELED, "%s", e.getMessage());
          } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOG.error("Cannot store the copy of a snapshot: {}", e.toString());
            setError(RaftError.EIO, "%s", e);
          } finally {
            end.countDown();
          }
        });
  }

  private void copySnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    copyContent(
        offer,
        LocalSnapshotPbMeta.File.newBuilder().setName(Snapshot.JRAFT_SNAPSHOT_META_FILE).build(),
        bytes);
    LocalSnapshotPbMeta manifest = LocalSnapshotPbMeta.parseFrom(bytes.toByteArray());
    SnapshotWriter writer = storage.create(false);
    if (writer == null) {
      throw new IOException("cannot create the staging directory");
    }
    // Closing the writer publishes the snapshot unless it has an error.
    writer.setError(RaftError.ECANCELED, "the snapshot is incomplete");
    boolean keepsFiles = false;
    try {
      writer.saveMeta(manifest.getMeta());
      removeStaleFiles(manifest, writer);
      linkLocalFiles(manifest, writer);
      fetchFiles(
          manifest.getFilesList().stream()
              .filter(file -> writer.getFileMeta(file.getName()) == null)
              .toList(),
          writer);
      writer.reset();
    } catch (SqlException e) {
      keepsFiles = true;
      saveManifest(writer);
      throw e;
    } finally {
      writer.close(keepsFiles);
    }
    SnapshotReader stored = storage.open();
    if (stored == null || !manifest.getMeta().equals(stored.load())) {
      Utils.closeQuietly(stored);
      throw new IOException("cannot open snapshot " + manifest.getMeta().getLastIncludedIndex());
    }
    reader = stored;
  }

  private static boolean hasFile(Snapshot snapshot, LocalSnapshotPbMeta.File file) {
    return file.getMeta().hasChecksum()
        && file.getMeta().equals(snapshot.getFileMeta(file.getName()));
  }

  private void removeStaleFiles(LocalSnapshotPbMeta manifest, SnapshotWriter writer)
      throws IOException {
    Set<String> keptNames =
        manifest.getFilesList().stream()
            .filter(file -> hasFile(writer, file))
            .map(LocalSnapshotPbMeta.File::getName)
            .collect(Collectors.toSet());
    Sets.difference(writer.listFiles(), keptNames).immutableCopy().forEach(writer::removeFile);
    saveManifest(writer);
    for (Path path : DurableFiles.listDirectory(Path.of(writer.getPath()))) {
      if (!keptNames.contains(path.getFileName().toString())
          && !path.endsWith(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
        Files.delete(path);
      }
    }
  }

  private void linkLocalFiles(LocalSnapshotPbMeta manifest, SnapshotWriter writer)
      throws IOException {
    try (SnapshotReader local = storage.open()) {
      for (LocalSnapshotPbMeta.File file : manifest.getFilesList()) {
        if (local != null
            && !hasFile(writer, file)
            && hasFile(local, file)
            && Files.exists(getPath(local, file))) {
          Files.createLink(getPath(writer, file), getPath(local, file));
          writer.addFile(file.getName(), file.getMeta());
        }
      }
    }
  }

  private static Path getPath(Snapshot snapshot, LocalSnapshotPbMeta.File file) {
    return Path.of(snapshot.getPath()).resolve(Path.of(file.getName()).getFileName());
  }

  private void fetchFiles(List<LocalSnapshotPbMeta.File> files, SnapshotWriter writer)
      throws IOException {
    Queue<LocalSnapshotPbMeta.File> remainingFiles = new ConcurrentLinkedQueue<>(files);
    List<Source> sources = Stream.concat(Stream.of(offer), otherSources.stream()).toList();
    int streamCount =
        Math.clamp(files.size() / MIN_FILES_PER_STREAM, 1, sources.size() * MAX_STREAMS_PER_SOURCE);
    List<CompletableFuture<List<LocalSnapshotPbMeta.File>>> streams =
        IntStream.range(0, streamCount)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () ->
                            runStream(sources.get(index % sources.size()), remainingFiles, writer),
                        executor))
            .toList();
    try {
      for (LocalSnapshotPbMeta.File file : Iterables.concat(Futures.collectAll(streams).join())) {
        fetchFile(offer, file, writer);
      }
    } catch (CompletionException _) {
      throw requireNonNull(firstFailure.get());
    }
  }

  /** Returns the files that it has taken and {@code source} could not supply. */
  private List<LocalSnapshotPbMeta.File> runStream(
      Source source, Queue<LocalSnapshotPbMeta.File> files, SnapshotWriter writer) {
    List<LocalSnapshotPbMeta.File> missingFiles = new ArrayList<>();
    for (var file = files.poll(); file != null; file = files.poll()) {
      try {
        fetchFile(source, file, writer);
      } catch (SqlException e) {
        if (source.equals(offer)) {
          throw abort(e);
        }
        missingFiles.add(file);
        if (e.getState() != SqlState.UNDEFINED_OBJECT) {
          break;
        }
      } catch (IOException e) {
        throw abort(new UncheckedIOException(e));
      } catch (RuntimeException e) {
        throw abort(e);
      }
    }
    return missingFiles;
  }

  private RuntimeException abort(RuntimeException failure) {
    firstFailure.compareAndSet(null, failure);
    cancel();
    return failure;
  }

  private void fetchFile(Source source, LocalSnapshotPbMeta.File file, SnapshotWriter writer)
      throws IOException {
    try (FileOutputStream output = new FileOutputStream(getPath(writer, file).toFile())) {
      copyContent(source, file, output);
      output.getFD().sync();
    }
    synchronized (manifestAge) {
      writer.addFile(file.getName(), file.getMeta());
      if (manifestAge.elapsed().compareTo(MANIFEST_INTERVAL) > 0) {
        saveManifest(writer);
      }
    }
  }

  private void copyContent(Source source, LocalSnapshotPbMeta.File file, OutputStream output)
      throws IOException {
    for (long offset = 0;
        offset >= 0;
        offset = source.copyChunk(file, offset, output, cancellation)) {
      if (cancellation.isDone()) {
        Futures.await(cancellation);
      }
    }
  }

  private void saveManifest(SnapshotWriter writer) throws IOException {
    DurableFiles.syncPath(Path.of(writer.getPath()));
    if (!((LocalSnapshotWriter) writer).sync()) {
      throw new IOException("cannot save the manifest in " + writer.getPath());
    }
    manifestAge.reset().start();
  }

  @Override
  public void cancel() {
    cancellation.completeExceptionally(Futures.createUnavailable("the copy was cancelled"));
  }

  @Override
  public void join() throws InterruptedException {
    end.await();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  @Override
  public void close() {
    cancel();
    Uninterruptibles.awaitUninterruptibly(end);
  }
}
