package dev.convoy.server.protocol;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * A socket's input that yields its carrier thread regularly. A read from a fast client never
 * blocks, so a few large messages would otherwise occupy every carrier thread.
 */
final class YieldingInput extends FilterInputStream {
  private static final int BYTES_PER_YIELD = 256 << 10;
  private static final int SKIP_BUFFER_BYTES = 64 << 10;

  private int byteCountSinceYield;

  YieldingInput(InputStream source) {
    super(source);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields is always unmounted.
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = super.read(target, offset, length);

    byteCountSinceYield += count;
    if (byteCountSinceYield >= BYTES_PER_YIELD) {
      byteCountSinceYield = 0;
      Thread.yield();
    }
    return count;
  }

  @Override
  public long skip(long byteCount) throws IOException {
    byte[] buffer = new byte[Math.clamp(byteCount, 0, SKIP_BUFFER_BYTES)];
    long skippedCount = 0;
    while (skippedCount < byteCount) {
      int count = read(buffer, 0, (int) Math.min(buffer.length, byteCount - skippedCount));
      if (count < 0) {
        break;
      }
      skippedCount += count;
    }
    return skippedCount;
  }
}
