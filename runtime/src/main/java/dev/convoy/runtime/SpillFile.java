package dev.convoy.runtime;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A temporary sequence of batches: written by one thread, then read any number of times, also
 * concurrently.
 *
 * <pre>block = length:32 checksum:32 batches</pre>
 */
public final class SpillFile implements AutoCloseable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int BUFFER_BYTES = 32 << 10;
  // Spilling stops before the volume is so full that the Raft logs cannot grow.
  private static final long MIN_USABLE_BYTES = 512L << 20;
  private static final long SPACE_CHECK_INTERVAL_BYTES = 1 << 20;

  private final List<SqlType> types;
  private final NodeResources node;
  private final QueryResources query;
  private ByteWriter buffer = new ByteWriter();
  private @Nullable FileChannel channel;
  private long byteCount;
  private long nextSpaceCheck;
  private long rowCount;
  private int maxBlockLength;

  SpillFile(List<SqlType> types, NodeResources node, QueryResources query) {
    this.types = types;
    this.node = node;
    this.query = query;
  }

  /** Appends a batch of at most {@link Batch#MAX_ROW_COUNT} rows; an empty one is skipped. */
  public void writeBatch(Batch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    if (buffer.getSize() == 0) {
      buffer.writeInt(0);
      buffer.writeInt(0);
    }
    BatchCodec.write(batch, buffer);
    rowCount += batch.getRowCount();
    if (buffer.getSize() >= BUFFER_BYTES) {
      flushBuffer();
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the batches in the order written. Closing the reader keeps the file. */
  public BatchSource openReader() {
    return openReader(0);
  }

  /** Returns the position of the next batch that is written. */
  public long markPosition() {
    flushBuffer();
    return byteCount;
  }

  /** As {@link #openReader()}, from a result of {@link #markPosition}. */
  public synchronized BatchSource openReader(long position) {
    releaseBuffer();
    return new Reader(position, byteCount);
  }

  /** Writes the buffered batches and frees their buffer, which is as large as the largest batch. */
  public void releaseBuffer() {
    flushBuffer();
    buffer = new ByteWriter(0);
  }

  /** Deletes the file. */
  @Override
  public synchronized void close() {
    query.removeSpillFile(this);
    node.getSpillSpace().release(byteCount);
    byteCount = 0;
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw new SqlException(SqlState.IO_ERROR, "cannot close a spill file: " + e.getMessage(), e);
    }
  }

  private void flushBuffer() {
    int size = buffer.getSize();
    if (size == 0) {
      return;
    }
    Budget space = node.getSpillSpace();
    if (!space.tryAdd(size, space.getLimit())) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "spill space is full: the limit of this node is " + space.getLimit() + " bytes");
    }
    byteCount += size;
    query.addSpilledBytes(size);
    int length = size - HEADER_BYTES;
    maxBlockLength = Math.max(maxBlockLength, length);
    buffer.setInt(0, length);
    buffer.setInt(
        Integer.BYTES, computeChecksum(buffer.getBuffer(), HEADER_BYTES, length, byteCount - size));
    try {
      FileChannel output = channel == null ? openChannel() : channel;
      checkUsableSpace();
      ByteBuffer bytes = ByteBuffer.wrap(buffer.getBuffer(), 0, size);
      while (bytes.hasRemaining()) {
        output.write(bytes);
      }
    } catch (IOException e) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "cannot write to spill directory " + node.getSpillDirectory() + ": " + e.getMessage(),
          e);
    }
    buffer.clear();
  }

  /** Covers {@code position}, so that a block which the disk has misplaced is corrupt too. */
  private static int computeChecksum(byte[] bytes, int offset, int length, long position) {
    return DurableFiles.computeChecksum(bytes, offset, length) ^ Long.hashCode(position);
  }

  private FileChannel openChannel() throws IOException {
    Path path =
        Files.createTempFile(Files.createDirectories(node.getSpillDirectory()), "spill", null);
    channel =
        FileChannel.open(
            path,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    return channel;
  }

  private void checkUsableSpace() throws IOException {
    if (byteCount >= nextSpaceCheck) {
      nextSpaceCheck = byteCount + SPACE_CHECK_INTERVAL_BYTES;
      if (node.getSpillDirectory().toFile().getUsableSpace() < MIN_USABLE_BYTES) {
        throw new IOException("less than " + MIN_USABLE_BYTES + " bytes are free");
      }
    }
  }

  private final class Reader implements BatchSource {
    private final FlatVector[] vectors =
        types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    private final long endPosition;
    private long position;
    private byte[] bytes = new byte[HEADER_BYTES];
    private ByteReader block = new ByteReader(bytes, 0, 0);

    Reader(long position, long endPosition) {
      this.position = position;
      this.endPosition = endPosition;
    }

    @Override
    public @Nullable Batch readBatch() {
      if (block.getRemaining() == 0) {
        if (position == endPosition) {
          return null;
        }
        block = readBlock();
      }
      return BatchCodec.readInto(block, vectors);
    }

    @Override
    public void close() {}

    private ByteReader readBlock() {
      long blockPosition = position;
      ByteReader header = readBytes(HEADER_BYTES);
      int length = header.readInt();
      int checksum = header.readInt();
      if (length > 0 && length <= Math.min(maxBlockLength, endPosition - position)) {
        ByteReader body = readBytes(length);
        if (checksum == computeChecksum(bytes, 0, length, blockPosition)) {
          return body;
        }
      }
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the block at offset %d of a spill file in %s has a wrong checksum"
              .formatted(blockPosition, node.getSpillDirectory()));
    }

    private ByteReader readBytes(int length) {
      if (bytes.length < length) {
        bytes = new byte[length];
      }
      ByteBuffer target = ByteBuffer.wrap(bytes, 0, length);
      try {
        while (target.hasRemaining()) {
          if (requireNonNull(channel).read(target, position + target.position()) < 0) {
            throw new EOFException("unexpected end at offset " + position);
          }
        }
      } catch (IOException e) {
        throw new SqlException(SqlState.IO_ERROR, "cannot read a spill file: " + e.getMessage(), e);
      }
      position += length;
      return new ByteReader(bytes, 0, length);
    }
  }
}
