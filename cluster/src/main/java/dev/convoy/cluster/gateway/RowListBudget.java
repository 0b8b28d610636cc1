package dev.convoy.cluster.gateway;

import dev.convoy.storage.write.TransactionState;

/**
 * Keeps the row lists of one transaction below the limits of a shard and of a node. The less
 * remains, the smaller the payloads that become segments, so that the smallest ones need a file
 * last.
 */
final class RowListBudget {
  /** The rest of a shard's limit is for the overhead of further writes. */
  private static final long MAX_BYTES = TransactionState.MAX_HEAP_BYTES / 4 * 3;

  /** One node may hold all shards, and other transactions share its limit. */
  private static final int NODE_LIMIT_DIVISOR = 8;

  /** A row list may take this fraction of the remaining bytes. */
  private static final int REMAINDER_DIVISOR = 32;

  private long remainingBytes;

  RowListBudget(long nodeLimitBytes) {
    remainingBytes = Math.min(MAX_BYTES, nodeLimitBytes / NODE_LIMIT_DIVISOR);
  }

  /**
   * Returns false if {@code payload} must be sent to its {@code shardCount} shards as a segment.
   */
  synchronized boolean tryReserve(byte[] payload, int shardCount) {
    long byteCount = TransactionState.estimateHeapBytes(payload);
    if (byteCount * Math.max(REMAINDER_DIVISOR, shardCount) > remainingBytes) {
      return false;
    }
    remainingBytes -= byteCount * shardCount;
    return true;
  }
}
