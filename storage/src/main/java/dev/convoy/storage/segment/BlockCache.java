package dev.convoy.storage.segment;

import dev.convoy.types.HeapShare;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Verified copies of the blocks from which lookups read single values, and of block directories.
 * Without one, each value costs the copy and the checksum of its block. Thread-safe.
 */
final class BlockCache {
  static final BlockCache PROCESS = new BlockCache(HeapShare.UNRESERVED.getBytes() / 6);

  /** The block number of a column's directory. */
  static final int DIRECTORY = -1;

  // A full cache drops its oldest segment only after it has refused this many times that segment's
  // bytes.
  // A working set beyond the capacity therefore causes little garbage.
  private static final int REFUSED_BYTES_PER_EVICTED_BYTE = 32;
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  private final long capacityBytes;
  private final SequencedSet<SegmentBlocks> evictionOrder = new LinkedHashSet<>();
  private final AtomicLong refusedBytes = new AtomicLong();
  private volatile long usedBytes;
  private volatile long evictionThresholdBytes;

  BlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns whether a block of {@code byteCount} bytes may be added. */
  boolean admitBlock(int byteCount) {
    if (usedBytes + byteCount <= capacityBytes) {
      return true;
    }
    if (refusedBytes.addAndGet(byteCount) >= evictionThresholdBytes) {
      evictIfDue();
    }
    return false;
  }

  private synchronized void evictIfDue() {
    if (evictionOrder.isEmpty()) {
      return;
    }
    evictionThresholdBytes = evictionOrder.getFirst().byteCount * REFUSED_BYTES_PER_EVICTED_BYTE;
    if (refusedBytes.get() >= evictionThresholdBytes) {
      evictionOrder.getFirst().removeBlocks();
      refusedBytes.set(0);
      evictionThresholdBytes = 0;
    }
  }

  /** The cached blocks of one segment. Nobody may change their bytes. */
  final class SegmentBlocks {
    private final int columnCount;
    private final int blockCount;
    private volatile @Nullable AtomicReferenceArray<byte[]> slots;
    private long byteCount;

    /** {@code columnCount} excludes the hidden columns. */
    SegmentBlocks(int columnCount, int blockCount) {
      this.columnCount = columnCount + Segment.HIDDEN_COLUMN_COUNT;
      this.blockCount = blockCount;
    }

    byte @Nullable [] findBlock(int storedOrdinal, int block) {
      AtomicReferenceArray<byte[]> current = slots;
      return current == null ? null : current.get(getSlot(storedOrdinal, block));
    }

    /** The columns of one row share a cache line. */
    private int getSlot(int storedOrdinal, int block) {
      return (block - DIRECTORY) * columnCount + storedOrdinal + Segment.HIDDEN_COLUMN_COUNT;
    }

    void putBlock(int storedOrdinal, int block, byte[] bytes) {
      synchronized (BlockCache.this) {
        AtomicReferenceArray<byte[]> current = slots;
        long addedBytes = 0;
        if (current == null) {
          current = new AtomicReferenceArray<>((blockCount - DIRECTORY) * columnCount);
          slots = current;
          evictionOrder.add(this);
          addedBytes = 4L * ARRAY_OVERHEAD_BYTES + (long) Integer.BYTES * current.length();
        }
        if (current.compareAndSet(getSlot(storedOrdinal, block), null, bytes)) {
          addedBytes += ARRAY_OVERHEAD_BYTES + bytes.length;
        }
        byteCount += addedBytes;
        usedBytes += addedBytes;
      }
    }

    void removeBlocks() {
      synchronized (BlockCache.this) {
        evictionOrder.remove(this);
        usedBytes -= byteCount;
        byteCount = 0;
        slots = null;
      }
    }
  }
}
