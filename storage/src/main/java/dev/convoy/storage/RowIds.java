package dev.convoy.storage;

import java.util.stream.LongStream;

/**
 * The structure of row ids, which is part of the stored format. An inserted row gets an
 * <em>original</em> id, which is not negative. A row that replaces one with the same primary key
 * and shard key gets the <em>successor</em> of that row's id: the next <em>generation</em> of the
 * same original.
 *
 * <p>An index that an update does not affect keeps the row with the earlier id.
 */
public final class RowIds {
  private static final int ORIGINAL_BITS = 59;
  private static final long GENERATION_STEP = 1L << ORIGINAL_BITS;
  private static final int MAX_GENERATION = 15;

  private RowIds() {}

  /** Returns whether {@code rowId} is not an original. */
  public static boolean isSuccessor(long rowId) {
    return rowId < 0;
  }

  /**
   * If this is false, the replacing row needs a new original id, in the table and all its indexes.
   */
  public static boolean hasSuccessor(long rowId) {
    return rowId < GENERATION_STEP && rowId >> ORIGINAL_BITS > -MAX_GENERATION;
  }

  /** Requires {@link #hasSuccessor}. */
  public static long getSuccessor(long rowId) {
    return rowId - GENERATION_STEP;
  }

  /** Requires {@link #isSuccessor}. */
  public static long getPredecessor(long rowId) {
    return rowId + GENERATION_STEP;
  }

  public static long getOriginal(long rowId) {
    return isSuccessor(rowId) ? rowId & (GENERATION_STEP - 1) : rowId;
  }

  /** Returns {@code rowId} and its predecessors: the ids that its row may have in an index. */
  public static LongStream streamGenerations(long rowId) {
    return LongStream.concat(
        LongStream.iterate(rowId, RowIds::isSuccessor, RowIds::getPredecessor),
        LongStream.of(getOriginal(rowId)));
  }
}
