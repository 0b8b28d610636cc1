package dev.convoy.types;

/** The division of a node's heap. The shares are disjoint, and their sum is the whole heap. */
public enum HeapShare {
  /** Queries, sessions, write buffers and the state of replicas, which borrow from each other. */
  POOL(60),
  /** What small queries may reserve while others hold the whole pool. */
  SMALL_QUERY_RESERVE(5),
  RESULT_CACHE(7),
  /** Bitmaps of deleted rows, and key summaries without those rows. */
  SEGMENT_CACHE(3),
  PLAN_CACHE(2),
  /** The plans that other coordinators have sent. */
  PLAN_TEMPLATES(1),
  REGEX_CACHES(2),
  QUERY_LOG(1),
  /** The catalog, connections, batches in flight, and the room that the collector needs. */
  UNRESERVED(19);

  private final int percentage;

  HeapShare(int percentage) {
    this.percentage = percentage;
  }

  /** Returns this share of the heap of this process. */
  public long getBytes() {
    return getBytes(Runtime.getRuntime().maxMemory());
  }

  public long getBytes(long heapBytes) {
    return heapBytes * percentage / 100;
  }
}
