package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import org.jspecify.annotations.Nullable;

/** Maps a shard key to its shard. Part of the stored format. */
public final class ShardFunction {
  private ShardFunction() {}

  /** Returns the shard of a {@link VectorHasher} hash, from its high 32 bits. */
  public static int getShard(long hash, int shardCount) {
    return (int) (((hash >>> 32) * shardCount) >>> 32);
  }

  public static int getShardOfValue(SqlType type, @Nullable Object value, int shardCount) {
    return getShard(VectorHasher.hashValue(type, value), shardCount);
  }

  /** Returns the shard of each row of {@code keys}. */
  public static int[] getShards(Vector keys, int shardCount) {
    long[] hashes = new long[keys.getRowCount()];
    VectorHasher.hashVector(keys, hashes);
    int[] shards = new int[hashes.length];
    for (int row = 0; row < shards.length; row++) {
      shards[row] = getShard(hashes[row], shardCount);
    }
    return shards;
  }
}
