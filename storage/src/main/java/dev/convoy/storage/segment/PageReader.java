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
  private int remainingCount;

  public PageReader(SqlType type) {
    page = new LongVector(type);
  }

  public void open(Segment segment, Chunk chunk, int valueCount) {
    remainingCount = valueCount;
    if (valueCount > 0) {
      input =
          new ByteReader(
              segment.readChunk(chunk.offset(), chunk.length(), input.getBuffer()),
              0,
              chunk.length());
    }
  }

  public boolean hasNextPage() {
    return remainingCount > 0;
  }

  /** Returns at most one batch of values, valid until the next call. */
  public LongVector readPage() {
    page.reset(Math.min(remainingCount, Batch.MAX_ROW_COUNT));
    codec.read(input, page.getValues(), page.getRowCount());
    remainingCount -= page.getRowCount();
    return page;
  }
}
