package dev.convoy.storage.table;

import dev.convoy.storage.segment.Segment;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.VectorHasher;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates segment files, and deletes each after the last scan that can read it. Thread-safe. */
public final class SegmentFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);

  private final Path directory;
  private final Consumer<SqlException> corruptionListener;
  private final BooleanSupplier hasPeers;
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicLong deletedBytes = new AtomicLong();
  // A generation ends whenever segments are retired. A pin protects what is retired in or after its
  // generation.
  private final NavigableMap<Long, Integer> pinCounts = new TreeMap<>();
  private final NavigableMap<Long, List<Segment>> retired = new TreeMap<>();
  private long generation;

  /** Creates {@code directory}, or deletes the files in it. */
  public SegmentFiles(
      Path directory, Consumer<SqlException> corruptionListener, BooleanSupplier hasPeers) {
    this.hasPeers = hasPeers;
    this.directory = directory;
    this.corruptionListener = corruptionListener;
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      for (Path file : files.toList()) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot clear " + directory, e);
    }
  }

  /** Returns whether {@code failure} reports a corrupt file that no other replica can replace. */
  public boolean isPermanentCorruption(SqlException failure) {
    return failure.getState() == SqlState.DATA_CORRUPTED && !hasPeers();
  }

  public boolean hasPeers() {
    return hasPeers.getAsBoolean();
  }

  /** Keeps the segments that were not retired at its creation readable. */
  public interface Pin extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Returns a hash of {@code bytes[0, length)}. A CRC would not do: it is blind to the contents of
   * ranges that end with their own CRC, as all chunks do.
   */
  public static String computeChecksum(byte[] bytes, int length) {
    return Long.toHexString(VectorHasher.hashBytes(bytes, 0, length));
  }

  /** Writes a segment without syncing it: a checkpoint does that. */
  public Segment create(byte[] bytes, int length) {
    long fileNumber = createFileNumber();
    Path path = Segment.getPath(directory, fileNumber);
    try {
      try (OutputStream output = Files.newOutputStream(path)) {
        output.write(bytes, 0, length);
      }
      return open(fileNumber);
    } catch (IOException e) {
      deleteFile(path);
      throw new UncheckedIOException("cannot write " + path, e);
    }
  }

  /** {@code source} is a file of a checkpoint, and so durable. */
  public Segment link(Path source) throws IOException {
    Segment segment = openLink(source);
    segment.markSynced();
    return segment;
  }

  private Segment openLink(Path source) throws IOException {
    long fileNumber = createFileNumber();
    Path path = Files.createLink(Segment.getPath(directory, fileNumber), source);
    try {
      return open(fileNumber);
    } catch (IOException | SqlException e) {
      deleteFile(path);
      throw e;
    }
  }

  /** Returns a segment that shares the file of {@code original}, and outlives its deletion. */
  public Segment duplicateSegment(Segment original) {
    try {
      return openLink(original.getPath());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot link " + original.getPath(), e);
    }
  }

  /** Links {@code source} without opening it, and returns the link. */
  public Path linkUnreadable(Path source) throws IOException {
    return Files.createLink(Segment.getPath(directory, createFileNumber()), source);
  }

  // Random, because scans of an earlier store may still use and then delete files in this
  // directory.
  private static long createFileNumber() {
    return ThreadLocalRandom.current().nextLong();
  }

  private Segment open(long fileNumber) throws IOException {
    Segment segment = new Segment(directory, fileNumber, corruptionListener);
    storedBytes.addAndGet(segment.getByteCount());
    return segment;
  }

  public long getStoredBytes() {
    return storedBytes.get();
  }

  /** Returns the size of the retired files that pins keep. */
  public synchronized long measurePinnedBytes() {
    return retired.values().stream().flatMap(List::stream).mapToLong(Segment::getByteCount).sum();
  }

  public long getDeletedBytes() {
    return deletedBytes.get();
  }

  public synchronized Pin pin() {
    long pinnedGeneration = generation;
    pinCounts.merge(pinnedGeneration, 1, Integer::sum);
    AtomicBoolean isClosed = new AtomicBoolean();
    return () -> {
      if (!isClosed.getAndSet(true)) {
        synchronized (this) {
          pinCounts.computeIfPresent(pinnedGeneration, (_, count) -> count == 1 ? null : count - 1);
        }
        deleteUnpinned();
      }
    };
  }

  /** Deletes {@code segments}, which no table lists any more, once all current pins are closed. */
  void retire(List<StoredSegment> segments) {
    retireFiles(segments.stream().flatMap(StoredSegment::streamFiles).toList());
  }

  /** As {@link #retire}, for single files. */
  void retireFiles(List<Segment> segments) {
    if (segments.isEmpty()) {
      return;
    }
    synchronized (this) {
      retired.put(generation++, segments);
    }
    deleteUnpinned();
  }

  private void deleteUnpinned() {
    List<Segment> unpinned = new ArrayList<>();
    synchronized (this) {
      while (!retired.isEmpty()
          && (pinCounts.isEmpty() || retired.firstKey() < pinCounts.firstKey())) {
        unpinned.addAll(retired.pollFirstEntry().getValue());
      }
    }
    unpinned.forEach(this::delete);
  }

  /** Deletes a segment that nothing reads. */
  public void delete(Segment segment) {
    storedBytes.addAndGet(-segment.getByteCount());
    deletedBytes.addAndGet(segment.getByteCount());
    segment.close();
    deleteFile(segment.getPath());
  }

  static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOGGER.warn("cannot delete {}", path, e);
    }
  }
}
