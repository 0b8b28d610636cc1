package dev.convoy.storage.segment;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import java.io.IOException;
import java.io.SyncFailedException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A memory-mapped segment file. Only its header is on the heap. Thread-safe. */
public final class Segment implements AutoCloseable {
  static final int FORMAT_VERSION = 1;
  // "CVSG" in little-endian order.
  static final int MAGIC = 0x47535643;
  // The header's length, the format version and the magic number.
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;

  private static final long PREFETCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final AtomicLong INSTANCE_COUNT = new AtomicLong();

  private final long instanceId = INSTANCE_COUNT.incrementAndGet();
  private final AtomicLong scanCount = new AtomicLong();
  private final Path path;
  private final Arena arena;
  private final MemorySegment mapping;
  private final Consumer<SqlException> corruptionListener;
  private final long decodedByteCount;
  private final int orderOrdinal;
  private final int[] blockStarts;
  private final ValueSet rowIdRanges;
  private final ColumnHeader[] columns;
  private volatile boolean isSynced;
  private @Nullable IOException syncFailure;
  // One bit per column, modulo 64. A race only repeats or omits a prefetch.
  private volatile long prefetchedColumns;
  // Those of them whose read may not have finished.
  private volatile long pendingColumns;
  private volatile long prefetchResetNanos = System.nanoTime();

  private Segment(
      Path path, Arena arena, MemorySegment mapping, Consumer<SqlException> corruptionListener) {
    this.path = path;
    this.arena = arena;
    this.mapping = mapping;
    this.corruptionListener = corruptionListener;
    PagePrefetcher.disableReadAhead(mapping);
    ByteReader header = readHeader();
    decodedByteCount = header.readVarLong();
    orderOrdinal = header.readVarInt();
    var _ = header.readVarInt(); // The clustering ordinal, which no reader needs.
    blockStarts = new int[header.readLength() + 1];
    for (int block = 1; block < blockStarts.length; block++) {
      blockStarts[block] = header.readVarInt();
    }
    rowIdRanges = ValueSet.read(header);
    columns = new ColumnHeader[header.readLength()];
    Arrays.setAll(columns, _ -> ColumnHeader.read(header));
  }

  /**
   * Maps the file at {@code path}. Every failed check raises XX001 and is reported to {@code
   * corruptionListener}.
   */
  @SuppressWarnings("MustBeClosedChecker") // The segment owns the arena.
  public static Segment open(Path path, Consumer<SqlException> corruptionListener)
      throws IOException {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(path)) {
      return new Segment(
          path,
          arena,
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena),
          corruptionListener);
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  private ByteReader readHeader() {
    int trailerOffset = getByteCount() - TRAILER_BYTES;
    if (trailerOffset < 0) {
      throw reportCorruption("it has only " + getByteCount() + " bytes");
    }
    ByteReader trailer =
        new ByteReader(mapping.asSlice(trailerOffset).toArray(ValueLayout.JAVA_BYTE));
    int headerLength = trailer.readInt();
    int formatVersion = trailer.readInt();
    if (trailer.readInt() != MAGIC
        || headerLength < 0
        || headerLength > trailerOffset - Integer.BYTES) {
      throw reportCorruption("its trailer is invalid");
    }
    if (formatVersion != FORMAT_VERSION) {
      throw reportCorruption(
          "its format version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new ByteReader(
        readChunk(new Chunk(trailerOffset - Integer.BYTES - headerLength, headerLength)));
  }

  /** Declares that the file is durable, so that {@link #sync} does nothing. */
  public void markSynced() {
    isSynced = true;
  }

  /**
   * Makes the file durable, unless an earlier call did.
   *
   * @throws SyncFailedException if this or an earlier fsync failed: the kernel may have dropped the
   *     pages, and a second fsync would succeed without them
   */
  public synchronized void sync() throws IOException {
    if (!isSynced && syncFailure == null) {
      FileChannel channel = FileChannel.open(path);
      try (channel) {
        channel.force(true);
        isSynced = true;
      } catch (IOException e) {
        syncFailure = e;
      }
    }
    if (syncFailure != null) {
      throw new SyncFailedException("cannot sync " + path + ": " + syncFailure);
    }
  }

  /** Returns a number that no other segment in this process has. */
  public long getInstanceId() {
    return instanceId;
  }

  public Path getPath() {
    return path;
  }

  public int getByteCount() {
    return (int) mapping.byteSize();
  }

  /** See {@link SegmentWriter#estimateDecodedBytes}. */
  public long getDecodedByteCount() {
    return decodedByteCount;
  }

  public int getRowCount() {
    return blockStarts[blockStarts.length - 1];
  }

  /** Includes the hidden columns. */
  public int getColumnCount() {
    return columns.length;
  }

  public void recordScan() {
    scanCount.incrementAndGet();
  }

  public long getScanCount() {
    return scanCount.get();
  }

  public int getBlockCount() {
    return blockStarts.length - 1;
  }

  public int getBlockStart(int block) {
    return blockStarts[block];
  }

  public int getBlockRowCount(int block) {
    return blockStarts[block + 1] - blockStarts[block];
  }

  /** See {@link RowLayout#orderOrdinal}. */
  public int getOrderOrdinal() {
    return orderOrdinal;
  }

  /** Returns a superset of the row ids. */
  public ValueSet getRowIdRanges() {
    return rowIdRanges;
  }

  /** Returns a table column, or one of the two hidden columns after them. */
  public ColumnHeader getColumn(int storedOrdinal) {
    return columns[storedOrdinal];
  }

  /** Starts reading a column from disk, unless that was done in the last seconds. Does not wait. */
  public void prefetchColumn(int storedOrdinal) {
    long now = System.nanoTime();
    long prefetched = prefetchedColumns;
    if (now - prefetchResetNanos > PREFETCH_INTERVAL_NANOS) {
      prefetchResetNanos = now;
      prefetched = 0;
    }
    if ((prefetched & (1L << storedOrdinal)) == 0) {
      prefetchedColumns = prefetched | (1L << storedOrdinal);
      pendingColumns = pendingColumns | (1L << storedOrdinal);
      PagePrefetcher.prefetch(getColumnPages(storedOrdinal));
    }
  }

  /** Returns whether the read that {@link #prefetchColumn} started is unfinished. */
  public boolean isColumnPending(int storedOrdinal) {
    long pending = pendingColumns;
    if ((pending & (1L << storedOrdinal)) == 0) {
      return false;
    }
    if (!getColumnPages(storedOrdinal).isLoaded()) {
      return true;
    }
    pendingColumns = pending & ~(1L << storedOrdinal);
    return false;
  }

  /** Waits until a column has been read from disk. */
  public void loadColumn(int storedOrdinal) {
    PagePrefetcher.load(getColumnPages(storedOrdinal));
  }

  private MemorySegment getColumnPages(int storedOrdinal) {
    ColumnHeader column = columns[storedOrdinal];
    return PagePrefetcher.slicePages(
        mapping,
        column.offset(),
        column.directory().offset() + column.directory().length() + Integer.BYTES);
  }

  public byte[] readDistinctSketch(int ordinal) {
    return readChunk(columns[ordinal].distinctSketch());
  }

  /**
   * Returns false only if the column has no value with one of the {@link VectorHasher} {@code
   * hashes}.
   */
  public boolean mayContainAny(int storedOrdinal, long[] hashes) {
    ColumnHeader column = columns[storedOrdinal];
    if (column.bloomPageCount() == 0) {
      return true;
    }
    byte[] page = new byte[0];
    for (long hash : hashes) {
      Chunk chunk = BloomPages.locatePage(column, hash);
      page = readChunk(chunk.offset(), chunk.length(), page);
      if (BloomPages.mayContain(page, hash)) {
        return true;
      }
    }
    return false;
  }

  byte[] readChunk(Chunk chunk) {
    return Arrays.copyOf(readChunk(chunk.offset(), chunk.length(), new byte[0]), chunk.length());
  }

  /**
   * Copies a chunk to the start of {@code buffer}, or of a larger array, verifies it and returns
   * that array.
   */
  byte[] readChunk(int offset, int length, byte[] buffer) {
    int capacity = length + Integer.BYTES;
    byte[] bytes = buffer.length >= capacity ? buffer : new byte[capacity + capacity / 8];
    // A copy that SIGBUS cuts short must not leave the buffer's previous chunk valid.
    PackedLongs.INTS.set(bytes, length, 0);
    try {
      MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, bytes, 0, capacity);
      if ((int) PackedLongs.INTS.get(bytes, length) == Chunk.computeChecksum(bytes, 0, length)) {
        return bytes;
      }
      receivePendingError();
    } catch (InternalError e) {
      // The JVM's report of SIGBUS: the disk failed or the file was truncated.
      throw reportCorruption("the chunk at offset " + offset + " is unreadable");
    }
    throw reportCorruption("the chunk at offset " + offset + " has a wrong checksum");
  }

  /** In compiled code, the JVM raises the error for a SIGBUS only after the next native call. */
  @SuppressWarnings("ThreadPriorityCheck") // Any native method would do.
  private static void receivePendingError() {
    Thread.yield();
  }

  private SqlException reportCorruption(String reason) {
    SqlException failure =
        new SqlException(SqlState.DATA_CORRUPTED, "segment " + path + " is corrupt: " + reason);
    corruptionListener.accept(failure);
    return failure;
  }

  @Override
  public void close() {
    arena.close();
  }
}
