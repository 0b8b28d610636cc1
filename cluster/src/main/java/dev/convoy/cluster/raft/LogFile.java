package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One open file of a Raft log: consecutive records in {@link LogFormat}, named by the index of the
 * first. It uses RandomAccessFile because an interrupt would close a FileChannel for all threads.
 */
final class LogFile {
  private static final String SUFFIX = ".log";

  /** A sync is a third faster if it overwrites zeros than if it has to extend the file. */
  private static final int MIN_PREALLOCATED_BYTES = 64 << 10;

  private static final int MAX_PREALLOCATED_BYTES = 1 << 20;

  private final Path path;
  private final long firstIndex;

  /**
   * Guards {@link #reader}, and is taken before the monitor. A read holds only this lock, so that
   * the thread that prepares the appends of all groups never waits for it.
   */
  private final Object readerLock = new Object();

  /** Also takes the writes that need no sync. */
  private RandomAccessFile reader;

  /** Opened with O_DSYNC. Only the writing thread uses it, and {@link #allocatedBytes}. */
  private RandomAccessFile writer;

  private int allocatedBytes;
  private boolean hasIncompleteWrite;

  /** The offset of each record, and then the end of the last. */
  private int[] offsets = new int[64];

  private int recordCount;

  /** The header of the last record, if this object has appended it. */
  private byte @Nullable [] lastHeader;

  LogFile(Path directory, long firstIndex) throws IOException {
    this.path = getPath(directory, firstIndex);
    this.firstIndex = firstIndex;
    openFile();
  }

  private void openFile() throws IOException {
    writer = new RandomAccessFile(path.toFile(), "rwd");
    reader = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Returns the first indexes of the log files in {@code directory}, ascending. */
  static List<Long> listFirstIndexes(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
        .toList();
  }

  static Path getPath(Path directory, long firstIndex) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", firstIndex, SUFFIX));
  }

  /**
   * Writes the records from {@code index} on again. If their write failed, they may exist only in
   * the page cache, whose pages are then clean: an fsync would succeed without writing them.
   */
  void rewriteFrom(long index) throws IOException {
    synchronized (readerLock) {
      synchronized (this) {
        int firstRecord = Math.clamp(index - firstIndex, 0, recordCount);
        byte[] bytes = readRange(reader, offsets[firstRecord], getByteCount());
        for (int record = firstRecord; record < recordCount; record++) {
          var _ = requireEntry(path, bytes, offsets[record] - offsets[firstRecord]);
        }
        writer.seek(offsets[firstRecord]);
        writer.write(bytes);
      }
    }
  }

  synchronized long getNextIndex() {
    return firstIndex + recordCount;
  }

  synchronized int getByteCount() {
    return offsets[recordCount];
  }

  /** Returns whether an append would share no page with the existing records. */
  boolean isAligned() {
    return getByteCount() % LogFormat.PAGE_BYTES == 0;
  }

  /** Appends and syncs {@code entries}. Readers do not wait for the fsync. */
  void append(List<LogEntry> entries) throws IOException {
    byte[] batch = LogFormat.addPadding(LogFormat.encodeBatch(entries));
    int start = getByteCount();
    if (hasIncompleteWrite) {
      truncate(getNextIndex());
    }
    int extraBytes = Math.clamp(start, MIN_PREALLOCATED_BYTES, MAX_PREALLOCATED_BYTES);
    boolean shouldPreallocate =
        start + batch.length > allocatedBytes && batch.length <= extraBytes / 4;
    byte[] bytes = shouldPreallocate ? Arrays.copyOf(batch, batch.length + extraBytes) : batch;
    hasIncompleteWrite = true;
    writer.seek(start);
    writer.write(bytes);
    hasIncompleteWrite = false;
    allocatedBytes = Math.max(allocatedBytes, start + bytes.length);
    addRecords(batch);
  }

  /**
   * Returns the write that would append {@code entries}, or null if the file has no known last
   * record.
   */
  synchronized @Nullable LogWrite describeAppend(int groupId, List<LogEntry> entries) {
    return lastHeader == null || hasIncompleteWrite
        ? null
        : new LogWrite(
            groupId,
            firstIndex,
            offsets[recordCount - 1],
            lastHeader,
            getByteCount(),
            LogFormat.encodeBatch(entries));
  }

  /** Carries out a write that the {@link SharedLog} has synced. */
  void appendToCache(LogWrite write) throws IOException {
    synchronized (readerLock) {
      synchronized (this) {
        byte[] batch = LogFormat.addPadding(write.records());
        reader.seek(write.offset());
        reader.write(batch);
        addRecords(batch);
      }
    }
  }

  private synchronized void addRecords(byte[] batch) {
    int start = getByteCount();
    ByteBuffer content = ByteBuffer.wrap(batch);
    for (int offset = 0; offset < batch.length; ) {
      lastHeader = Arrays.copyOfRange(batch, offset, offset + LogFormat.HEADER_BYTES);
      offset = LogFormat.getEndOffset(content, offset);
      addRecord(start + offset);
    }
  }

  /** Registers the next record, which ends at {@code endOffset}. */
  synchronized void addRecord(int endOffset) {
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[++recordCount] = endOffset;
  }

  /**
   * Returns the entry at {@code index}, or null if it has been removed. {@code readListener} gets
   * the record's byte count just before the disk is read.
   */
  @Nullable LogEntry readEntry(long index, IntConsumer readListener) throws IOException {
    synchronized (readerLock) {
      int start;
      int end;
      synchronized (this) {
        if (index >= getNextIndex()) {
          return null;
        }
        int record = (int) (index - firstIndex);
        start = offsets[record];
        end = offsets[record + 1];
      }
      readListener.accept(end - start);
      return requireEntry(path, readRange(reader, start, end), 0);
    }
  }

  static byte[] readRange(RandomAccessFile file, int start, int end) throws IOException {
    byte[] bytes = new byte[end - start];
    file.seek(start);
    file.readFully(bytes);
    return bytes;
  }

  static LogEntry requireEntry(Path path, byte[] content, int offset) throws IOException {
    LogEntry entry = LogFormat.decodeEntry(ByteBuffer.wrap(content), offset);
    if (entry == null) {
      throw new IOException("a record in " + path + " has a wrong checksum");
    }
    return entry;
  }

  /** Durably removes everything from {@code nextIndex} on, and rewrites no remaining page. */
  void truncate(long nextIndex) throws IOException {
    synchronized (readerLock) {
      synchronized (this) {
        lastHeader = null;
        int previousCount = recordCount;
        recordCount = Math.clamp(nextIndex - firstIndex, 0, recordCount);
        if (isAligned() || recordCount == previousCount) {
          allocatedBytes = (int) Math.min(LogFormat.alignToPage(getByteCount()), writer.length());
          writer.setLength(allocatedBytes);
          writer.getFD().sync();
        } else {
          DurableFiles.replaceFile(path, readRange(reader, 0, getByteCount()));
          reader.close();
          writer.close();
          openFile();
        }
      }
    }
  }

  void close() throws IOException {
    synchronized (readerLock) {
      synchronized (this) {
        recordCount = 0;
        lastHeader = null;
        reader.close();
        writer.close();
      }
    }
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }
}
