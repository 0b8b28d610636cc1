package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link SharedLog}, which is overwritten from its start after each checkpoint. Each
 * sync adds one block of whole pages.
 *
 * <pre>block = checksum:32 length:32 generation:64 writes padding</pre>
 *
 * <p>The content ends at the first block that is torn, or has another generation than the first.
 */
final class SharedLogFile {
  private static final int HEADER_BYTES = 16;

  /**
   * Random, so that no stale bytes pass for a block. The files of an earlier process are emptied
   * before any append.
   */
  private static final AtomicLong NEXT_GENERATION =
      new AtomicLong(new SecureRandom().nextLong(1, Long.MAX_VALUE / 2));

  @Tag("SharedLogBlock")
  private record Block(List<LogWrite> writes) {}

  private record Target(int groupId, long fileIndex) {}

  private final Path directory;
  private final Path path;
  private final Set<Target> unsyncedTargets = new HashSet<>();
  private @Nullable RandomAccessFile writer;
  private long generation;
  private int byteCount;

  /** Whether the file is known to be empty on the disk, and not only in the page cache. */
  private boolean isCleared;

  /** Whether the page cache may lack writes of this file. */
  private volatile boolean needsReplay = true;

  SharedLogFile(Path directory, String name) {
    this.directory = directory;
    path = directory.resolve(name);
  }

  int getByteCount() {
    return byteCount;
  }

  boolean needsReplay() {
    return needsReplay;
  }

  void requireReplay() {
    needsReplay = true;
  }

  void append(List<LogWrite> writes) throws IOException {
    isCleared = false;
    if (writer == null) {
      writer = new RandomAccessFile(path.toFile(), "rwd");
      generation = NEXT_GENERATION.getAndIncrement();
    }
    if (byteCount == 0) {
      DurableFiles.syncPath(directory);
    }
    byte[] body = RecordCodec.encode(new Block(writes));
    int length = HEADER_BYTES + body.length;
    byte[] block = new byte[LogFormat.alignToPage(length)];
    ByteBuffer buffer =
        ByteBuffer.wrap(block).putInt(0).putInt(length).putLong(generation).put(body);
    buffer.putInt(0, computeChecksum(block, 0, length));
    writer.seek(byteCount);
    writer.write(block);
    byteCount += block.length;
    writes.forEach(write -> unsyncedTargets.add(new Target(write.groupId(), write.fileIndex())));
  }

  private static int computeChecksum(byte[] content, int blockOffset, int length) {
    return DurableFiles.computeChecksum(
        content, blockOffset + Integer.BYTES, length - Integer.BYTES);
  }

  /**
   * Syncs the writes of {@code files} in their logs, and empties the files. No append may run
   * meanwhile.
   */
  static void checkpoint(List<SharedLogFile> files) throws IOException {
    try {
      Map<SharedLogFile, List<LogWrite>> writesByFile = new HashMap<>();
      for (SharedLogFile file : files) {
        writesByFile.put(file, file.takeUncachedWrites());
      }
      for (SharedLogFile file :
          files.stream().sorted(Comparator.comparingLong(file -> file.generation)).toList()) {
        file.syncTargets(requireNonNull(writesByFile.get(file)));
      }
    } catch (IOException e) {
      files.forEach(SharedLogFile::requireReplay);
      throw e;
    }
  }

  private List<LogWrite> takeUncachedWrites() throws IOException {
    if (!needsReplay) {
      return List.of();
    }
    needsReplay = false;
    return Files.notExists(path) ? List.of() : readWrites();
  }

  private List<LogWrite> readWrites() throws IOException {
    byte[] content = StoredLog.readPages(path);
    List<LogWrite> writes = new ArrayList<>();
    for (int offset = 0; offset + HEADER_BYTES <= content.length; ) {
      ByteBuffer header = ByteBuffer.wrap(content, offset, HEADER_BYTES);
      int checksum = header.getInt();
      int length = header.getInt();
      long blockGeneration = header.getLong();
      if (length <= HEADER_BYTES
          || length > content.length - offset
          || checksum != computeChecksum(content, offset, length)
          || (offset > 0 && blockGeneration != generation)) {
        break;
      }
      generation = blockGeneration;
      writes.addAll(
          RecordCodec.decode(
                  Arrays.copyOfRange(content, offset + HEADER_BYTES, offset + length), Block.class)
              .writes());
      offset += LogFormat.alignToPage(length);
    }
    return writes;
  }

  private void syncTargets(List<LogWrite> uncachedWrites) throws IOException {
    for (LogWrite write : uncachedWrites) {
      Target target = new Target(write.groupId(), write.fileIndex());
      unsyncedTargets.add(target);
      write.replay(getPath(target));
    }
    for (Target target : unsyncedTargets) {
      try (FileChannel file = FileChannel.open(getPath(target))) {
        file.force(false);
      } catch (NoSuchFileException _) {
        // A snapshot has replaced the file.
      }
    }
    if (needsReplay) {
      throw new IOException("a write to a log failed during the checkpoint of " + path);
    }
    if (!isCleared && Files.exists(path)) {
      clear();
    }
  }

  private void clear() throws IOException {
    try (RandomAccessFile file =
        writer == null ? new RandomAccessFile(path.toFile(), "rwd") : writer) {
      writer = null;
      file.seek(0);
      file.write(new byte[(int) Math.min(file.length(), LogFormat.PAGE_BYTES)]);
    }
    unsyncedTargets.clear();
    byteCount = 0;
    isCleared = true;
  }

  /** Frees the space of an empty file, if it can. */
  void delete() {
    var _ = path.toFile().delete();
  }

  private Path getPath(Target target) {
    return LogFile.getPath(
        directory.resolve(RaftHost.getGroupName(target.groupId()), ReplicaDisk.LOG_DIRECTORY),
        target.fileIndex());
  }
}
