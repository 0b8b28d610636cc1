package dev.convoy.cli.transfer.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Optional;

/** Shows on a terminal how much of the input has been read. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 40;
  private static final long PERIOD_NANOS = 200_000_000;

  private final long totalBytes;
  private final boolean isTerminal =
      Optional.ofNullable(System.console()).filter(java.io.Console::isTerminal).isPresent();
  private final long startNanos = System.nanoTime();
  private long readBytes;
  private long drawNanos;

  public ProgressBar(long totalBytes) {
    this.totalBytes = Math.max(1, totalBytes);
  }

  /** Returns {@code input}, counting what is read from it in blocks. */
  public InputStream trackInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        addBytes(Math.max(0, count));
        return count;
      }
    };
  }

  public synchronized void addBytes(long byteCount) {
    readBytes += byteCount;
    long now = System.nanoTime();
    if (isTerminal && now - drawNanos > PERIOD_NANOS) {
      drawNanos = now;
      double fraction = Math.min(1, (double) readBytes / totalBytes);
      System.err.printf(
          Locale.ROOT,
          "\r[%-40s] %3.0f%% %6.0f MB/s",
          "#".repeat((int) (fraction * WIDTH)),
          100 * fraction,
          1e3 * readBytes / (now - startNanos));
    }
  }

  public synchronized void printLine(String line) {
    close();
    System.out.println(line);
  }

  @Override
  public synchronized void close() {
    if (isTerminal) {
      System.err.print("\r\033[K");
    }
  }
}
