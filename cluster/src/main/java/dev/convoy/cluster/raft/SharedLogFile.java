package dev.convoy.cluster.raft;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of a {@link SharedLog}, which is overwritten from its start after each checkpoint. Each
 * sync adds one block of whole pages.
 *
 * <pre>block = checksum:32 length:32 generation:64 writes padding</pre>
 *
 * <p>The content is the intact blocks of one generation, also those after a corrupt block. A
 * checkpoint overwrites all blocks with zeros. Release 0.3.0 overwrote only the first page, and
 * used positive generations: such blocks are stale unless the first block has their generation. So
 * are the blocks that precede a rollback to that release.
 */
final class SharedLogFile {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLogFile.class);
  private static final int HEADER_BYTES = 16;
  private static final int MAX_CLEARED_BYTES = 1 << 20;

  /** Random, so that no stale bytes pass for a block. */
  private static final AtomicLong NEXT_GENERATION =
      new AtomicLong(new SecureRandom().nextLong(Long.MIN_VALUE, Long.MIN_VALUE / 2));

  @Tag("SharedLogBlock")
  private record Block(List<LogWrite> writes) {}

  private record Target(int groupId, long fileIndex) {}

  private record BlockLocation(int offset, int length, long generation) {}

  private final Path directory;
  private final Path path;

  /** The synced writes that their own logs may lack. */
  private final List<LogWrite> writes = new ArrayList<>();

  /** The groups of all writes that a replay may find, including those of a failed append. */
  private final Set<Integer> groupIds = ConcurrentHashMap.newKeySet();

  private volatile Map<Integer, IOException> failuresByGroupId = Map.of();
  private @Nullable RandomAccessFile writer;
  private long generation = NEXT_GENERATION.getAndIncrement();
  private int byteCount;

  /** The file has only zeros from this offset on. */
  private int usedByteCount;

  /** Whether the file has a second link, whose content must stay. */
  private boolean isArchived;

  SharedLogFile(Path directory, String name) {
    this.directory = directory;
    path = directory.resolve(name);
  }

  int getByteCount() {
    return byteCount;
  }

  boolean containsGroup(int groupId) {
    return groupIds.contains(groupId);
  }

  /** Returns why the last checkpoint has kept writes, by group id. */
  Map<Integer, IOException> getFailures() {
    return failuresByGroupId;
  }

  /** Returns the existing files of the log of {@code groupId} that lack writes. */
  synchronized List<Path> listLogPaths(int groupId) {
    return writes.stream()
        .filter(write -> write.groupId() == groupId)
        .map(this::getLogPath)
        .distinct()
        .filter(Files::exists)
        .toList();
  }

  synchronized void append(List<LogWrite> newWrites) throws IOException {
    if (writer == null) {
      RandomAccessFile file = new RandomAccessFile(path.toFile(), "rwd");
      try {
        DurableFiles.syncPath(directory);
      } catch (IOException e) {
        file.close();
        throw e;
      }
      writer = file;
    }
    byte[] block = encodeBlock(newWrites, generation);
    newWrites.forEach(write -> groupIds.add(write.groupId()));
    usedByteCount = Math.max(usedByteCount, byteCount + block.length);
    writer.seek(byteCount);
    writer.write(block);
    byteCount += block.length;
    writes.addAll(newWrites);
  }

  private static byte[] encodeBlock(List<LogWrite> blockWrites, long blockGeneration) {
    byte[] body = RecordCodec.encode(new Block(blockWrites));
    int length = HEADER_BYTES + body.length;
    byte[] block = new byte[LogFormat.alignToPage(length)];
    ByteBuffer buffer =
        ByteBuffer.wrap(block).putInt(0).putInt(length).putLong(blockGeneration).put(body);
    buffer.putInt(0, computeChecksum(block, 0, length));
    return block;
  }

  private static int computeChecksum(byte[] content, int blockOffset, int length) {
    return DurableFiles.computeChecksum(
        content, blockOffset + Integer.BYTES, length - Integer.BYTES);
  }

  /**
   * Reads what an earlier process has left. A {@link #checkpoint} must precede any append.
   *
   * @param mayFollowRollback whether release 0.3.0 may have emptied the file since this build wrote
   *     it
   */
  synchronized void loadWrites(boolean mayFollowRollback) throws IOException {
    byte[] content = readContent();
    usedByteCount = content.length;
    writes.clear();
    int expectedOffset = 0;
    for (BlockLocation block : selectCurrentBlocks(content, mayFollowRollback)) {
      if (block.offset() != expectedOffset) {
        LOG.warn("The bytes {} to {} of {} are corrupt", expectedOffset, block.offset(), path);
      }
      byte[] body =
          Arrays.copyOfRange(
              content, block.offset() + HEADER_BYTES, block.offset() + block.length());
      writes.addAll(RecordCodec.decode(body, Block.class).writes());
      expectedOffset = block.offset() + LogFormat.alignToPage(block.length());
    }
    writes.forEach(write -> groupIds.add(write.groupId()));
  }

  private byte[] readContent() throws IOException {
    try {
      return Files.readAllBytes(path);
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException e) {
      byte[] content = StoredLog.readPages(path);
      // The unreadable pages may have the last copy of an entry, and the error may be transient.
      Path archive =
          path.resolveSibling("archived-" + path.getFileName() + "-" + UUID.randomUUID());
      LOG.warn("Cannot read all of {}, which is kept as {}: {}", path, archive, e.toString());
      Files.createLink(archive, path);
      isArchived = true;
      return content;
    }
  }

  private static List<BlockLocation> findBlocks(byte[] content) {
    List<BlockLocation> blocks = new ArrayList<>();
    for (int offset = 0; offset + HEADER_BYTES <= content.length; ) {
      ByteBuffer header = ByteBuffer.wrap(content, offset, HEADER_BYTES);
      int checksum = header.getInt();
      int length = header.getInt();
      if (length > HEADER_BYTES
          && length <= content.length - offset
          && checksum == computeChecksum(content, offset, length)) {
        blocks.add(new BlockLocation(offset, length, header.getLong()));
        offset += LogFormat.alignToPage(length);
      } else {
        offset += LogFormat.PAGE_BYTES;
      }
    }
    return blocks;
  }

  private static List<BlockLocation> selectCurrentBlocks(
      byte[] content, boolean mayFollowRollback) {
    List<BlockLocation> blocks = findBlocks(content);
    if (blocks.isEmpty()) {
      return List.of();
    }
    long currentGeneration = blocks.getFirst().generation();
    // Release 0.3.0 leaves zeros or a positive generation in the first header.
    boolean isOverwritten =
        mayFollowRollback && ByteBuffer.wrap(content).getLong(HEADER_BYTES - Long.BYTES) >= 0;
    if (blocks.getFirst().offset() > 0 && (currentGeneration > 0 || isOverwritten)) {
      return List.of();
    }
    return blocks.stream().filter(block -> block.generation() == currentGeneration).toList();
  }

  /**
   * Syncs the writes in their logs, and removes them from this file, except those of the groups in
   * {@link #getFailures}. No append may run meanwhile.
   */
  synchronized void checkpoint() throws IOException {
    Map<Integer, IOException> failures = new HashMap<>();
    writes.stream()
        .collect(Collectors.groupingBy(write -> new Target(write.groupId(), write.fileIndex())))
        .values()
        .forEach(
            logWrites -> {
              Path logPath = getLogPath(logWrites.getFirst());
              try {
                LogWrite.replayAndSync(logPath, logWrites);
              } catch (IOException e) {
                failures.put(
                    logWrites.getFirst().groupId(),
                    new IOException("cannot sync " + logPath + ": " + e.getMessage(), e));
              }
            });
    failuresByGroupId = Map.copyOf(failures);
    if (writer != null) {
      RandomAccessFile file = writer;
      writer = null;
      file.close();
    }
    replaceWrites(writes.stream().filter(write -> failures.containsKey(write.groupId())).toList());
  }

  private void replaceWrites(List<LogWrite> keptWrites) throws IOException {
    long nextGeneration = NEXT_GENERATION.getAndIncrement();
    if (keptWrites.isEmpty()) {
      clearBlocks();
      byteCount = 0;
    } else {
      byte[] block = encodeBlock(keptWrites, nextGeneration);
      DurableFiles.replaceFile(path, block);
      byteCount = block.length;
    }
    isArchived = false;
    generation = nextGeneration;
    usedByteCount = byteCount;
    writes.clear();
    writes.addAll(keptWrites);
    groupIds.retainAll(failuresByGroupId.keySet());
  }

  private void clearBlocks() throws IOException {
    if (usedByteCount == 0 || (!isArchived && tryWriteZeros())) {
      return;
    }
    Files.deleteIfExists(path);
    DurableFiles.syncPath(directory);
  }

  private boolean tryWriteZeros() {
    byte[] zeros = new byte[Math.min(usedByteCount, MAX_CLEARED_BYTES)];
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (int offset = 0; offset < usedByteCount; offset += zeros.length) {
        file.write(zeros, 0, Math.min(zeros.length, usedByteCount - offset));
      }
      file.getFD().sync();
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot overwrite {}, so it is deleted: {}", path, e.toString());
      return false;
    }
  }

  /** Frees the space of an empty file, if it can. */
  void delete() {
    var _ = path.toFile().delete();
  }

  private Path getLogPath(LogWrite write) {
    return LogFile.getPath(
        directory.resolve(RaftHost.getGroupName(write.groupId()), ReplicaDisk.LOG_DIRECTORY),
        write.fileIndex());
  }
}
