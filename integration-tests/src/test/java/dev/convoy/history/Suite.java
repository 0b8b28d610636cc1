package dev.convoy.history;

import java.util.EnumSet;
import java.util.List;

/**
 * A set of clients and faults. Each suite has its own tables and write ids, so a seed gives the
 * basic clients the same choices with and without the extended ones.
 */
enum Suite {
  BASIC(10, 5, 2),
  /** Runs in addition to {@link #BASIC}. Its clients use the extended query protocol. */
  EXTENDED(3, 2, 1),
  /** Runs in addition to both. Its batches of changes by key keep compaction running. */
  KEYED(3, 1, 1),
  /**
   * Runs in addition to {@link #BASIC}. Its clients compete for unique keys and for sequence
   * values.
   */
  CONSTRAINED(6, 2, 0);

  private final int writerCount;
  private final int readerCount;
  private final int indexClientCount;

  Suite(int writerCount, int readerCount, int indexClientCount) {
    this.writerCount = writerCount;
    this.readerCount = readerCount;
    this.indexClientCount = indexClientCount;
  }

  int getWriterCount() {
    return writerCount;
  }

  int getReaderCount() {
    return readerCount;
  }

  int getIndexClientCount() {
    return indexClientCount;
  }

  int getFirstWriteId() {
    return (EnumSet.range(BASIC, this).size() - 1) * WorkloadSql.MAX_WRITE_COUNT;
  }

  /** Returns the suites that run if this one is selected. */
  List<Suite> listIncluded() {
    return this == CONSTRAINED ? List.of(BASIC, this) : List.copyOf(EnumSet.range(BASIC, this));
  }
}
