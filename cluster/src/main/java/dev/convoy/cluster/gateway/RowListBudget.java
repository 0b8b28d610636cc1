package dev.convoy.cluster.gateway;

import dev.convoy.storage.write.TransactionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the row lists of one transaction below a shard's limit, if enabled. The less remains, the
 * smaller the payloads that become segments, so that the smallest ones need a file last.
 */
final class RowListBudget {
  /** The rest of the limit is for the overhead of further writes. */
  private static final long MAX_BYTES = TransactionState.MAX_HEAP_BYTES / 4 * 3;

  /** A row list may take this fraction of the remaining bytes. */
  private static final int REMAINDER_DIVISOR = 64;

  private final Map<Integer, Long> usedBytesByShard = new HashMap<>();
  private volatile boolean isEnabled;

  void enable() {
    isEnabled = true;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /** Returns false if {@code payload} must be sent to {@code shardIndexes} as a segment. */
  synchronized boolean tryReserve(List<Integer> shardIndexes, byte[] payload) {
    long byteCount = TransactionState.estimateHeapBytes(payload);
    if (shardIndexes.stream()
        .anyMatch(
            index ->
                byteCount
                    > (MAX_BYTES - usedBytesByShard.getOrDefault(index, 0L)) / REMAINDER_DIVISOR)) {
      return false;
    }
    shardIndexes.forEach(index -> usedBytesByShard.merge(index, byteCount, Long::sum));
    return true;
  }
}
