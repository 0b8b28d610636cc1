package dev.convoy.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe count of bytes with a limit. */
final class Budget {
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  Budget(long limit) {
    this.limit = limit;
  }

  long getLimit() {
    return limit;
  }

  long getUsed() {
    return used.get();
  }

  /**
   * Adds {@code byteCount}, which may be negative, unless that would raise the total past {@code
   * ceiling}.
   */
  boolean tryAdd(long byteCount, long ceiling) {
    if (used.addAndGet(byteCount) > ceiling && byteCount > 0) {
      used.addAndGet(-byteCount);
      return false;
    }
    return true;
  }

  void release(long byteCount) {
    used.addAndGet(-byteCount);
  }
}
