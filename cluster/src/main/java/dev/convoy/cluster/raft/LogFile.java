package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a Raft log: consecutive records, named by the index of the first.
 *
 * <pre>
 * record = bodyLength:int bodyChecksum:int batchIndex:long headerChecksum:int body
 * </pre>
 *
 * <p>{@code batchIndex} is the index of the first record of the same fsync. It tells a torn write
 * from corruption: a record with a greater batch index proves that an invalid one had been synced.
 * It uses RandomAccessFile because an interrupt would close a FileChannel for all threads.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here wraps a whole array.
final class LogFile {
  private static final String SUFFIX = ".log";
  private static final int CHECKED_HEADER_BYTES = 16;
  private static final int HEADER_BYTES = CHECKED_HEADER_BYTES + Integer.BYTES;

  /** A sync is a third faster if it overwrites zeros than if it has to extend the file. */
  private static final int PADDING_BYTES = 64 << 10;

  private final Path path;
  private final long firstIndex;
  private final RandomAccessFile reader;

  /** Opened with O_DSYNC. Only the writing thread uses it, and {@link #allocatedBytes}. */
  private final RandomAccessFile writer;

  private int allocatedBytes;

  /** The offset of each record, and then the end of the last. */
  private int[] offsets = new int[64];

  private int recordCount;

  /** Where the last batch that {@link #load} found starts. */
  private int lastBatchOffset;

  LogFile(Path directory, long firstIndex) throws IOException {
    this.path = getPath(directory, firstIndex);
    this.firstIndex = firstIndex;
    this.writer = new RandomAccessFile(path.toFile(), "rwd");
    this.reader = new RandomAccessFile(path.toFile(), "r");
  }

  /** Returns the first indexes of the log files in {@code directory}, ascending. */
  static List<Long> listFirstIndexes(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
        .toList();
  }

  /**
   * Indexes the valid leading records and passes their bodies to {@code bodyConsumer}. Returns
   * false if what follows them is corruption, and not padding or a torn write.
   */
  boolean load(Consumer<byte[]> bodyConsumer) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    for (byte[] body; (body = readBody(content, getByteCount())) != null; ) {
      if (getBatchIndex(content, getByteCount()) == getNextIndex()) {
        lastBatchOffset = getByteCount();
      }
      addRecord(body.length);
      bodyConsumer.accept(body);
    }
    for (int offset = getByteCount(); offset < content.limit(); offset++) {
      if (isHeaderValid(content, offset) && getBatchIndex(content, offset) > getNextIndex()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Writes the last loaded batch again. If its write failed, it may exist only in the page cache,
   * whose pages are then clean: an fsync would succeed without writing them.
   */
  synchronized void rewriteLastBatch() throws IOException {
    byte[] bytes = readRange(lastBatchOffset, getByteCount());
    ByteBuffer content = ByteBuffer.wrap(bytes);
    for (int offset = 0; offset < bytes.length; ) {
      offset += HEADER_BYTES + requireBody(content, offset).length;
    }
    writer.seek(lastBatchOffset);
    writer.write(bytes);
  }

  /**
   * Copies the records from {@code index} on to a new file, after {@link #load} has stopped before
   * them. Returns null if this file has no valid record of that index.
   */
  @Nullable LogFile copyIntactSuffix(long index) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    for (int offset = getByteCount(); offset < content.limit(); ) {
      byte[] body = readBody(content, offset);
      LogEntry entry = body == null ? null : V2Decoder.INSTANCE.decode(body);
      if (entry != null && entry.getId().getIndex() == index) {
        Path directory = path.resolveSibling("");
        DurableFiles.replaceFile(
            getPath(directory, index),
            Arrays.copyOfRange(content.array(), offset, content.limit()));
        return new LogFile(directory, index);
      }
      offset +=
          isHeaderValid(content, offset)
              ? HEADER_BYTES + Math.min(content.getInt(offset), content.limit() - offset)
              : 1;
    }
    return null;
  }

  private static Path getPath(Path directory, long firstIndex) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", firstIndex, SUFFIX));
  }

  long getFirstIndex() {
    return firstIndex;
  }

  synchronized long getNextIndex() {
    return firstIndex + recordCount;
  }

  synchronized int getByteCount() {
    return offsets[recordCount];
  }

  /** Appends and syncs {@code bodies}. Readers do not wait for the fsync. */
  void append(List<byte[]> bodies) throws IOException {
    int byteCount = bodies.stream().mapToInt(body -> HEADER_BYTES + body.length).sum();
    boolean isPadded = getByteCount() + byteCount > allocatedBytes && byteCount < PADDING_BYTES / 4;
    ByteBuffer buffer = ByteBuffer.allocate(byteCount + (isPadded ? PADDING_BYTES : 0));
    long batchIndex = getNextIndex();
    for (byte[] body : bodies) {
      int start = buffer.position();
      buffer
          .putInt(body.length)
          .putInt(DurableFiles.computeChecksum(body, 0, body.length))
          .putLong(batchIndex);
      buffer
          .putInt(DurableFiles.computeChecksum(buffer.array(), start, CHECKED_HEADER_BYTES))
          .put(body);
    }
    writer.seek(getByteCount());
    writer.write(buffer.array());
    allocatedBytes = Math.max(allocatedBytes, getByteCount() + buffer.capacity());
    bodies.forEach(body -> addRecord(body.length));
  }

  /** Returns the body at {@code index}, or null if it has been removed. */
  synchronized byte @Nullable [] read(long index) throws IOException {
    if (index >= getNextIndex()) {
      return null;
    }
    int recordIndex = (int) (index - firstIndex);
    return requireBody(
        ByteBuffer.wrap(readRange(offsets[recordIndex], offsets[recordIndex + 1])), 0);
  }

  /** Returns the indexes of the records whose body exceeds {@code maxBytes}, ascending. */
  synchronized LongStream listLargeRecords(int maxBytes) {
    return LongStream.of(
        IntStream.range(0, recordCount)
            .filter(record -> offsets[record + 1] - offsets[record] - HEADER_BYTES > maxBytes)
            .mapToLong(record -> firstIndex + record)
            .toArray());
  }

  private byte[] readRange(int start, int end) throws IOException {
    byte[] bytes = new byte[end - start];
    reader.seek(start);
    reader.readFully(bytes);
    return bytes;
  }

  private byte[] requireBody(ByteBuffer content, int offset) throws IOException {
    byte[] body = readBody(content, offset);
    if (body == null) {
      throw new IOException("a record in " + path + " has a wrong checksum");
    }
    return body;
  }

  /** Durably removes everything from {@code nextIndex} on. */
  synchronized void truncate(long nextIndex) throws IOException {
    recordCount = Math.clamp(nextIndex - firstIndex, 0, recordCount);
    allocatedBytes = getByteCount();
    writer.setLength(allocatedBytes);
    writer.getFD().sync();
  }

  synchronized void close() throws IOException {
    recordCount = 0;
    reader.close();
    writer.close();
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  private synchronized void addRecord(int bodyLength) {
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[recordCount + 1] = offsets[recordCount] + HEADER_BYTES + bodyLength;
    recordCount++;
  }

  private static long getBatchIndex(ByteBuffer content, int offset) {
    return content.getLong(offset + 8);
  }

  private static boolean isHeaderValid(ByteBuffer content, int offset) {
    return offset + HEADER_BYTES <= content.limit()
        && content.getInt(offset) > 0
        && content.getInt(offset + CHECKED_HEADER_BYTES)
            == DurableFiles.computeChecksum(content.array(), offset, CHECKED_HEADER_BYTES);
  }

  private static byte @Nullable [] readBody(ByteBuffer content, int offset) {
    if (!isHeaderValid(content, offset)) {
      return null;
    }
    int start = offset + HEADER_BYTES;
    int length = content.getInt(offset);
    if (length > content.limit() - start
        || content.getInt(offset + 4)
            != DurableFiles.computeChecksum(content.array(), start, length)) {
      return null;
    }
    return Arrays.copyOfRange(content.array(), start, start + length);
  }
}
