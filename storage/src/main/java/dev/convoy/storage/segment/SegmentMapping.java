package dev.convoy.storage.segment;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory mapping of a segment file. It counts its users, because closing an arena during an
 * access interrupts the accessing thread. Thread-safe.
 */
final class SegmentMapping {
  private static final int CLOSED = Integer.MIN_VALUE;

  private final Arena arena;
  private final MemorySegment memory;
  private final ResidentPages residentPages;
  private final AtomicInteger userCount = new AtomicInteger();

  @SuppressWarnings("MustBeClosedChecker") // The arena holds nothing unless the mapping succeeds.
  SegmentMapping(FileChannel channel) throws IOException {
    arena = Arena.ofShared();
    memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    PagePrefetcher.disableReadAhead(memory);
    residentPages = new ResidentPages(memory, this::runIfOpen);
  }

  ResidentPages getResidentPages() {
    return residentPages;
  }

  /** Concatenates {@code length} bytes from each offset. Returns false if the mapping is closed. */
  boolean tryCopy(int[] offsets, byte[] bytes, int length) {
    try {
      if (userCount.getAndIncrement() < 0) {
        return false;
      }
      for (int i = 0; i < offsets.length; i++) {
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offsets[i], bytes, i * length, length);
      }
      return true;
    } finally {
      userCount.decrementAndGet();
    }
  }

  private void runIfOpen(Runnable access) {
    try {
      if (userCount.getAndIncrement() >= 0) {
        access.run();
      }
    } finally {
      userCount.decrementAndGet();
    }
  }

  /** Returns false while the mapping is in use. */
  boolean tryClose() {
    if (!userCount.compareAndSet(0, CLOSED)) {
      return false;
    }
    arena.close();
    return true;
  }
}
