package dev.convoy.plan.catalog;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.ShardFunction;

/**
 * The preferred shards of the rows of a spread key, in an index whose second column is a timestamp.
 * Each <em>period</em> is cut into one <em>slice</em> per shard, so timestamps that differ by whole
 * periods have the same shard. A row on another shard makes a range join slower, but never wrong.
 */
public record TimeSlices(int shardCount) {
  /**
   * Eight hours, in microseconds. It divides a day, and gives every shard a slice of the business
   * hours. A shorter period would multiply the totals that a range join exchanges.
   */
  public static final long PERIOD = Interval.MICROSECONDS_PER_DAY / 3;

  /** Returns whether a column of {@code type} holds the microseconds that this class slices. */
  public static boolean isSliceable(SqlType type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  /** Returns the slice of a timestamp. It never decreases when {@code microseconds} increases. */
  public long getSlice(long microseconds) {

    return Math.floorDiv(microseconds, PERIOD) * shardCount
        + Math.floorMod(microseconds, PERIOD) * shardCount / PERIOD;
  }

  /**
   * Returns the shard for {@code slice} of the key with the {@code VectorHasher} hash {@code
   * keyHash}.
   */
  public int getShard(long keyHash, long slice) {
    return Math.floorMod(slice + ShardFunction.getShard(keyHash, shardCount), shardCount);
  }

  /** Returns the microseconds from a timestamp to the start of the next slice. */
  public long getRemainingLength(long microseconds) {
    long time = Math.floorMod(microseconds, PERIOD);
    return Math.ceilDiv((time * shardCount / PERIOD + 1) * PERIOD, shardCount) - time;
  }
}
