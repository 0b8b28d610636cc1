package dev.convoy.cluster.raft;

import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The last position whose sync has completed. A missing entry up to it is damage, and one after it
 * a torn write. Only the log's writing thread changes it.
 */
final class SyncMarker {
  static final String FILE_NAME = "synced";

  private final Path path;
  private final RandomAccessFile file;
  private volatile long writeCount;
  private volatile long syncedWriteCount;
  private long polledWriteCount;

  SyncMarker(Path directory) throws IOException {
    path = directory.resolve(FILE_NAME);
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Returns the start of the log if the marker is missing or corrupt. */
  static LogPosition readPosition(Path directory) throws IOException {
    return DurableFiles.readFile(directory.resolve(FILE_NAME))
        .map(ByteBuffer::wrap)
        .map(content -> new LogPosition(content.getLong(), content.getLong()))
        .orElse(LogPosition.START);
  }

  static void createIfUnreadable(Path directory, LogPosition position) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (DurableFiles.tryReadFile(path).isEmpty()) {
      DurableFiles.createDirectory(directory);
      DurableFiles.replaceFile(path, encodePosition(position));
    }
  }

  /** A marker with a read error says as little as a corrupt one, and the log creates a new file. */
  static void deleteIfUnreadable(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (DurableFiles.tryReadFile(path).isEmpty()) {
      Files.deleteIfExists(path);
    }
  }

  private static byte[] encodePosition(LogPosition position) {
    return DurableFiles.addChecksum(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(position.term())
            .putLong(position.index())
            .array());
  }

  /** Writes to the page cache, which survives a crash of the process. */
  void writePosition(LogPosition position) throws IOException {
    file.seek(0);
    file.write(encodePosition(position));
    long previousCount = writeCount;
    writeCount = previousCount + 1;
  }

  /** Returns whether the marker is unsynced, and unchanged since the previous call. */
  boolean pollIdle() {
    long previousCount = polledWriteCount;
    polledWriteCount = writeCount;
    return polledWriteCount == previousCount && polledWriteCount != syncedWriteCount;
  }

  /** Thread-safe. */
  void sync() throws IOException {
    long count = writeCount;
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(false);
    }
    syncedWriteCount = count;
  }

  void close() throws IOException {
    file.close();
  }
}
