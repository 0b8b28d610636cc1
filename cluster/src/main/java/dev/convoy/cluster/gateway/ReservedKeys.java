package dev.convoy.cluster.gateway;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The key hashes of one reservation. If those of a node exceed their limit, the set that grows
 * frees its memory and contains every hash from then on. Thread-safe.
 */
final class ReservedKeys implements AutoCloseable {
  // The bitmap's own estimate omits the objects and the slack of its containers.
  private static final int CONTAINER_OVERHEAD_BYTES = 64;

  private final AtomicLong availableBytes;
  private @Nullable RoaringBitmap hashes = new RoaringBitmap();
  private long byteCount;

  /** {@code availableBytes} is shared by the reservations of a node. */
  ReservedKeys(AtomicLong availableBytes) {
    this.availableBytes = availableBytes;
  }

  synchronized void addHashes(int[] newHashes) {
    if (hashes != null) {
      hashes.add(newHashes);
      long oldByteCount = byteCount;
      byteCount =
          hashes.getLongSizeInBytes()
              + (long) CONTAINER_OVERHEAD_BYTES * hashes.getContainerCount();
      if (availableBytes.addAndGet(oldByteCount - byteCount) < 0) {
        close();
      }
    }
  }

  synchronized boolean containsAny(int[] candidates) {
    return hashes == null || Arrays.stream(candidates).anyMatch(hashes::contains);
  }

  @Override
  public synchronized void close() {
    availableBytes.addAndGet(byteCount);
    byteCount = 0;
    hashes = null;
  }
}
