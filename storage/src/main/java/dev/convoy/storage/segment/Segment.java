package dev.convoy.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A segment file. Its encoded header stays on the heap. The decoded header and the memory mapping
 * are created on use, and {@link OpenSegments} bounds how many segments have them. Thread-safe.
 */
public final class Segment implements AutoCloseable {
  /** The stored ordinals of the hidden columns. */
  public static final int ROW_ID_ORDINAL = TableDescriptor.ROW_ID_ORDINAL;

  public static final int VERSION_ORDINAL = -2;

  public static final int HIDDEN_COLUMN_COUNT = 2;

  // "CVSG" in little-endian order.
  static final int MAGIC = 0x47535643;
  // The header's length, the format version and the magic number.
  private static final int TRAILER_BYTES = 3 * Integer.BYTES;

  private static final AtomicLong INSTANCE_COUNT = new AtomicLong();

  private final long instanceId = INSTANCE_COUNT.incrementAndGet();
  private final Path directory;
  private final long fileNumber;
  private final int byteCount;
  private final int formatVersion;
  private final byte[] encodedHeader;
  private final Consumer<SqlException> corruptionListener;
  private final long decodedByteCount;
  private final int rowCount;
  private final int columnCount;
  private final int blockCount;
  private final int orderOrdinal;
  private final long orderMinimum;
  private final long orderMaximum;
  private final ValueSet rowIdRanges;
  private final @Nullable BankedKeys bankedKeys;
  private final long minimumRowId;
  private final boolean hasConsecutiveRowIds;
  private volatile @Nullable SegmentHeader header;
  private volatile @Nullable SegmentMapping mapping;
  private boolean isClosed;
  // A race only loses a count.
  private int scanCount;
  private volatile boolean isSynced;
  private volatile boolean isCorrupt;
  private volatile @Nullable IOException syncFailure;

  /**
   * Reads the header of the file {@link #getPath(Path, long)}. Every failed check raises XX001 and
   * is reported to {@code corruptionListener}.
   */
  public Segment(Path directory, long fileNumber, Consumer<SqlException> corruptionListener)
      throws IOException {
    this.directory = directory;
    this.fileNumber = fileNumber;
    this.corruptionListener = corruptionListener;
    try (RandomAccessFile file = new RandomAccessFile(getPath().toFile(), "r")) {
      byteCount = Math.toIntExact(file.length());
      encodedHeader = readHeader(file);
      formatVersion =
          new ByteReader(readBytes(file, byteCount - 2 * Integer.BYTES, Integer.BYTES)).readInt();
    }
    SegmentHeader decoded = SegmentHeader.decode(formatVersion, encodedHeader);
    decodedByteCount = decoded.layout().decodedByteCount();
    blockCount = decoded.layout().blockStarts().length - 1;
    rowCount = decoded.layout().getRowCount();
    columnCount = decoded.columns().length - HIDDEN_COLUMN_COUNT;
    orderOrdinal = decoded.layout().orderOrdinal();
    orderMinimum = orderOrdinal == RowLayout.NONE ? 0 : decoded.getColumn(orderOrdinal).minimum();
    orderMaximum = orderOrdinal == RowLayout.NONE ? 0 : decoded.getColumn(orderOrdinal).maximum();
    rowIdRanges = decoded.layout().rowIdRanges();
    bankedKeys =
        Stream.concat(
                decoded.wholeKeyIndexes().stream().map(WholeKeyIndex::tree),
                decoded.positionIndexes().stream())
            .filter(index -> index.hashBits() > 0)
            .findFirst()
            .map(index -> new BankedKeys(directory, index))
            .orElse(null);
    minimumRowId = decoded.getColumn(ROW_ID_ORDINAL).minimum();
    hasConsecutiveRowIds = decoded.hasConsecutiveRowIds();
  }

  /**
   * Returns the heap that a segment takes without its decoded header; see
   * journal/decisions/storage/storage_memory.md.
   */
  public static long estimateHeapBytes(int columnCount) {
    return 416 + 32L * columnCount;
  }

  public static Path getPath(Path directory, long fileNumber) {
    return directory.resolve(Long.toHexString(fileNumber) + ".segment");
  }

  public Path getPath() {
    return getPath(directory, fileNumber);
  }

  private byte[] readHeader(RandomAccessFile file) throws IOException {
    // The checksum of the header precedes the trailer.
    int headerEnd = byteCount - TRAILER_BYTES - Integer.BYTES;
    if (headerEnd < 0) {
      throw reportCorruption("it has only " + byteCount + " bytes");
    }
    ByteReader trailer = new ByteReader(readBytes(file, headerEnd, byteCount - headerEnd));
    int checksum = trailer.readInt();
    int headerLength = trailer.readInt();
    int version = trailer.readInt();
    if (trailer.readInt() != MAGIC || headerLength < 0 || headerLength > headerEnd) {
      throw reportCorruption("its trailer is invalid");
    }
    int maxVersion = SegmentFormat.SECTIONED.getVersion();
    if (version < 1 || version > maxVersion) {
      throw reportCorruption(
          "its format version is " + version + ", expected at most " + maxVersion);
    }
    byte[] bytes = readBytes(file, headerEnd - headerLength, headerLength);
    if (checksum != SegmentFormat.computeHeaderChecksum(version, bytes, 0, headerLength)) {
      throw reportCorruption("its header has a wrong checksum");
    }
    return bytes;
  }

  private static byte[] readBytes(RandomAccessFile file, int offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  private SegmentHeader getHeader() {
    SegmentHeader current = header;
    if (current == null) {
      current = SegmentHeader.decode(formatVersion, encodedHeader);
      header = current;
      OpenSegments.PROCESS.add(this);
    }
    return current;
  }

  /** Another thread may close the result. */
  private SegmentMapping getMapping() {
    SegmentMapping current = mapping;
    return current != null ? current : openMapping();
  }

  private SegmentMapping openMapping() {
    SegmentMapping opened = mapFile();
    OpenSegments.PROCESS.add(this);
    return opened;
  }

  private synchronized SegmentMapping mapFile() {
    if (isClosed) {
      throw new IllegalStateException("segment " + getPath() + " is closed");
    }
    SegmentMapping current = mapping;
    if (current != null) {
      return current;
    }
    try (FileChannel channel = FileChannel.open(getPath())) {
      if (channel.size() != byteCount) {
        throw reportCorruption("it has " + channel.size() + " bytes, expected " + byteCount);
      }
      current = new SegmentMapping(channel);
    } catch (NoSuchFileException e) {
      throw reportCorruption("it is missing");
    } catch (IOException e) {
      throw new SqlException(SqlState.IO_ERROR, "cannot map segment " + getPath() + ": " + e, e);
    }
    mapping = current;
    return current;
  }

  /** Frees the mapping and the decoded header. Returns false while the mapping is in use. */
  synchronized boolean tryRelease() {
    SegmentMapping current = mapping;
    if (current != null && !current.tryClose()) {
      return false;
    }
    mapping = null;
    header = null;
    return true;
  }

  /** Declares that the file is durable, so that {@link #sync} does nothing. */
  public void markSynced() {
    isSynced = true;
  }

  /**
   * Makes the file durable, unless an earlier call did.
   *
   * @param isIntact reads the file back. The kernel forgets a write-back error when it evicts the
   *     inode, and with it the pages.
   * @throws SyncFailedException if this or an earlier fsync failed: the kernel may have dropped the
   *     pages, and a second fsync would succeed without them
   */
  public void sync(Predicate<Path> isIntact) throws IOException {
    if (!isSynced && syncFailure == null) {
      FileChannel channel = FileChannel.open(getPath());
      try (channel) {
        channel.force(true);
        if (!isIntact.test(getPath())) {
          throw new IOException("its content has changed");
        }
        isSynced = true;
      } catch (IOException e) {
        syncFailure = e;
      }
    }
    if (syncFailure != null) {
      throw new SyncFailedException("cannot sync " + getPath() + ": " + syncFailure);
    }
  }

  /** Returns a number that no other segment in this process has. */
  public long getInstanceId() {
    return instanceId;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** See {@link SegmentWriter#estimateDecodedBytes}. */
  public long getDecodedByteCount() {
    return decodedByteCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Excludes the hidden columns. */
  public int getColumnCount() {
    return columnCount;
  }

  /**
   * Returns about the size of the rows in flat vectors, with the columns that {@code table} has
   * added since.
   */
  public long estimateDecodedBytes(TableDescriptor table) {
    long addedBytes =
        table.history() == null ? 0 : table.history().estimateAddedBytes(getColumnCount());
    // The estimate of an older segment ignores the elements of arrays.
    return Math.max(getDecodedByteCount(), getByteCount()) + addedBytes * getRowCount();
  }

  public void recordScan() {
    scanCount += scanCount < Integer.MAX_VALUE ? 1 : 0;
  }

  public long getScanCount() {
    return scanCount;
  }

  public int getBlockCount() {
    return blockCount;
  }

  public int getBlockStart(int block) {
    return getHeader().layout().blockStarts()[block];
  }

  public int getBlockRowCount(int block) {
    int[] blockStarts = getHeader().layout().blockStarts();
    return blockStarts[block + 1] - blockStarts[block];
  }

  /** See {@link RowLayout#orderOrdinal}. */
  public int getOrderOrdinal() {
    return orderOrdinal;
  }

  /** Returns the smallest code of the order column, or 0 without one. */
  public long getOrderMinimum() {
    return orderMinimum;
  }

  public long getOrderMaximum() {
    return orderMaximum;
  }

  /** Returns a superset of the row ids. */
  public ValueSet getRowIdRanges() {
    return rowIdRanges;
  }

  long getMinimumRowId() {
    return minimumRowId;
  }

  /** Returns true only if each row's id is {@link #getMinimumRowId} plus its position. */
  boolean hasConsecutiveRowIds() {
    return hasConsecutiveRowIds;
  }

  /** Returns a table column, or one of the two hidden columns. */
  public ColumnHeader getColumn(int storedOrdinal) {
    return getHeader().getColumn(storedOrdinal);
  }

  @Nullable PositionIndex findPositionIndex(int storedOrdinal) {
    for (PositionIndex index : getHeader().positionIndexes()) {
      if (index.storedOrdinal() == storedOrdinal) {
        return index;
      }
    }
    return null;
  }

  @Nullable PositionIndex findWholeKeyIndex(List<Integer> storedOrdinals) {
    for (WholeKeyIndex index : getHeader().wholeKeyIndexes()) {
      if (index.storedOrdinals().equals(storedOrdinals)) {
        return index.tree();
      }
    }
    return null;
  }

  /** See {@link BankedKeys#selectHashes}. */
  long[] selectHashes(PositionIndex hashedIndex, SearchKeys keys) {
    return requireNonNull(bankedKeys).selectHashes(this, hashedIndex, keys);
  }

  public List<Inversions> getInversions() {
    return getHeader().inversions();
  }

  /** See {@link RowLayout#clusteringOrdinal}. */
  public int getClusteringOrdinal() {
    return getHeader().layout().clusteringOrdinal();
  }

  /** Returns the summary by the clustering key, which may have no runs, and those by subkeys. */
  public List<KeySummary> getSummaries() {
    return getHeader().summaries();
  }

  /**
   * Starts reading {@code ranges} from disk, unless they were read in the last seconds. Does not
   * wait.
   */
  public ResidentPages.Prefetch prefetch(List<Chunk> ranges) {
    return getMapping().getResidentPages().prefetch(ranges);
  }

  /** Reads the columns from disk, and waits for them. */
  public void loadColumns(List<Integer> storedOrdinals) {
    prefetch(storedOrdinals.stream().map(ordinal -> getColumn(ordinal).getExtent()).toList())
        .await(Runnable::run);
  }

  public byte[] readDistinctSketch(int ordinal) {
    return readChunk(getColumn(ordinal).distinctSketch());
  }

  /**
   * Returns false only if the column has no value with one of the {@link VectorHasher} {@code
   * hashes}.
   */
  public boolean mayContainAny(int storedOrdinal, long[] hashes) {
    ColumnHeader column = getColumn(storedOrdinal);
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
    return readChunks(new int[] {offset}, length, buffer);
  }

  /** As {@link #readChunk(int, int, byte[])} for several chunks, each followed by its checksum. */
  byte[] readChunks(int[] offsets, int length, byte[] buffer) {
    int stride = length + Integer.BYTES;
    int capacity = offsets.length * stride;
    byte[] bytes = buffer.length >= capacity ? buffer : new byte[capacity + capacity / 8];
    // A copy that SIGBUS cuts short must not leave the buffer's previous chunk valid.
    for (int start = 0; start < capacity; start += stride) {
      PackedLongs.INTS.set(bytes, start + length, 0);
    }
    int offset = offsets[0];
    try {
      SegmentMapping current = getMapping();
      while (!current.tryCopy(offsets, bytes, stride)) {
        current = openMapping();
      }
      int index = 0;
      while ((int) PackedLongs.INTS.get(bytes, index * stride + length)
          == Chunk.computeChecksum(bytes, index * stride, length)) {
        if (++index == offsets.length) {
          return bytes;
        }
        offset = offsets[index];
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

  /** Returns whether a read by this process has failed its check. */
  public boolean isCorrupt() {
    return isCorrupt;
  }

  private SqlException reportCorruption(String reason) {
    isCorrupt = true;
    SqlException failure =
        new SqlException(
            SqlState.DATA_CORRUPTED, "segment " + getPath() + " is corrupt: " + reason);
    corruptionListener.accept(failure);
    return failure;
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    if (bankedKeys != null) {
      bankedKeys.leaveBank();
    }
    if (tryRelease()) {
      OpenSegments.PROCESS.remove(this);
    }
  }
}
