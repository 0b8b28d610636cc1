package dev.convoy.storage.segment;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The pages of a mapping that scans have used in the last seconds, so that a scan of warm data
 * makes no system call. Thread-safe.
 */
public final class ResidentPages {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);
  // Reading this many unneeded pages is cheaper than a second request to the disk.
  private static final int MAX_GAP_PAGE_COUNT = 4;

  private final MemorySegment memory;
  private final Executor guard;
  // The pages that scans have requested in this period and in the previous one.
  private BitSet pages = new BitSet();
  private BitSet previousPages = new BitSet();
  private long resetNanos = System.nanoTime();

  /** Reads that have been started. */
  public interface Prefetch {
    Prefetch DONE = _ -> {};

    /** Maps the pages. If that has to wait for the disk, it does so through {@code diskWaiter}. */
    void await(Consumer<Runnable> diskWaiter);
  }

  /** {@code guard} runs an access to {@code memory}, unless that has been unmapped. */
  ResidentPages(MemorySegment memory, Executor guard) {
    this.guard = guard;
    this.memory = memory;
  }

  Prefetch prefetch(List<Chunk> ranges) {
    BitSet missing = findMissingPages(ranges);
    if (missing.isEmpty()) {
      return Prefetch.DONE;
    }
    List<MemorySegment> slices = slicePages(missing);
    guard.execute(() -> slices.forEach(PagePrefetcher::prefetch));
    return diskWaiter ->
        guard.execute(
            () -> {
              Runnable load = () -> slices.forEach(PagePrefetcher::load);
              if (slices.stream().allMatch(MemorySegment::isLoaded)) {
                load.run();
              } else {
                diskWaiter.accept(load);
              }
              synchronized (this) {
                pages.or(missing);
              }
            });
  }

  private synchronized BitSet findMissingPages(List<Chunk> ranges) {
    long elapsedNanos = System.nanoTime() - resetNanos;
    if (elapsedNanos > EXPIRY_NANOS) {
      resetNanos += elapsedNanos;
      previousPages = elapsedNanos > 2 * EXPIRY_NANOS ? new BitSet() : pages;
      pages = new BitSet();
    }
    BitSet missing = new BitSet();
    for (Chunk range : ranges) {
      missing.set(
          range.offset() / PagePrefetcher.PAGE_BYTES,
          Math.ceilDiv(range.getEnd(), PagePrefetcher.PAGE_BYTES));
    }
    missing.andNot(pages);
    if (missing.intersects(previousPages)) {
      BitSet reused = (BitSet) missing.clone();
      reused.and(previousPages);
      pages.or(reused);
      missing.andNot(reused);
    }
    return missing;
  }

  private List<MemorySegment> slicePages(BitSet selected) {
    List<MemorySegment> slices = new ArrayList<>();
    for (int start = selected.nextSetBit(0), next = start; start >= 0; start = next) {
      int end;
      do {
        end = selected.nextClearBit(next);
        next = selected.nextSetBit(end);
      } while (next >= 0 && next - end <= MAX_GAP_PAGE_COUNT);
      long offset = (long) start * PagePrefetcher.PAGE_BYTES;
      slices.add(
          memory.asSlice(
              offset,
              Math.min(memory.byteSize(), (long) end * PagePrefetcher.PAGE_BYTES) - offset));
    }
    return slices;
  }
}
