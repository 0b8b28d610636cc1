package dev.convoy.runtime;

import java.util.concurrent.TimeUnit;

/**
 * A monotonic clock whose readings are comparable between nodes with synchronized system clocks.
 */
public final class NodeClock {
  private static final long OFFSET_NANOS =
      TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();

  private NodeClock() {}

  /** Returns the nanoseconds since 1970. Only scheduling may depend on it, and no result. */
  public static long getNanos() {
    return OFFSET_NANOS + System.nanoTime();
  }
}
