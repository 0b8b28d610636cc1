package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;

/** Reads the chunks that {@link LongBlockCodec#writePages} wrote. Not thread-safe. */
public final class PageReader {
  private final LongBlockCodec codec = new LongBlockCodec();
  private final LongVector page;
  private ByteReader input = new ByteReader(new byte[0]);
  private int readCount;
  private int totalCount;

  public PageReader(SqlType type) {
    page = new LongVector(type);
  }

  public void open(Segment segment, Chunk chunk, int valueCount) {
    readCount = 0;
    totalCount = valueCount;
    if (valueCount > 0) {
      input =
          new ByteReader(
              segment.readChunk(chunk.offset(), chunk.length(), input.getBuffer()),
              0,
              chunk.length());
    }
  }

  public boolean hasNextPage() {
    return readCount < totalCount;
  }

  /** Returns at most one batch of values, valid until the next call. */
  public LongVector readPage() {
    page.reset(Math.min(totalCount - readCount, Batch.MAX_ROW_COUNT));
    codec.read(input, page.getValues(), page.getRowCount());
    readCount += page.getRowCount();
    return page;
  }

  /** Returns all values of {@code chunk} in a new array. */
  public long[] readAll(Segment segment, Chunk chunk, int valueCount) {
    open(segment, chunk, valueCount);
    long[] values = new long[valueCount];
    for (int start = 0; hasNextPage(); start = readCount) {
      System.arraycopy(readPage().getValues(), 0, values, start, page.getRowCount());
    }
    return values;
  }

  /** Replaces the rows of {@code output} by all values of {@code chunk}. */
  public void readAll(Segment segment, Chunk chunk, int valueCount, LongVector output) {
    open(segment, chunk, valueCount);
    output.clear();
    output.reserveRows(valueCount);
    while (hasNextPage()) {
      output.appendAll(readPage());
    }
  }
}
