package dev.convoy.plan.catalog;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.ShardFunction;

/**
 * The preferred shards of the rows of a spread key, in an index whose second column is a timestamp.
 * Each day is cut into one <em>slice</em> per shard, so timestamps that differ by whole days have
 * the same shard. A row on another shard makes a range join slower, but never wrong.
 */
public record TimeSlices(int shardCount) {
  /** Returns whether a column of {@code type} holds the microseconds that this class slices. */
  public static boolean isSliceable(SqlType type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  /** Returns the slice of a timestamp. It never decreases when {@code microseconds} increases. */
  public long getSlice(long microseconds) {
    long day = Interval.MICROSECONDS_PER_DAY;
    return Math.floorDiv(microseconds, day) * shardCount
        + Math.floorMod(microseconds, day) * shardCount / day;
  }

  /**
   * Returns the shard for {@code slice} of the key with the {@code VectorHasher} hash {@code
   * keyHash}.
   */
  public int getShard(long keyHash, long slice) {
    return Math.floorMod(slice + ShardFunction.getShard(keyHash, shardCount), shardCount);
  }
}
