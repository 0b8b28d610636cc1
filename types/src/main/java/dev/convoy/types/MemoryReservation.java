package dev.convoy.types;

/** One operator's share of a memory budget. Used by one thread at a time. */
public interface MemoryReservation extends AutoCloseable {
  /**
   * Sets the reserved size. Returns false and changes nothing if the budget is exhausted: the
   * caller spills.
   */
  boolean tryResize(long byteCount);

  /** Sets the reserved size of memory that cannot spill. Raises 53200 at the node's hard limit. */
  void resize(long byteCount);

  @Override
  void close();
}
