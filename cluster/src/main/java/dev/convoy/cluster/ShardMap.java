package dev.convoy.cluster;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Assigns the shards to Raft groups. A <em>shard index</em>, from 0 to {@code shardCount - 1},
 * identifies a hash range; plans and the routing of rows use it. A <em>group id</em> identifies the
 * Raft group that stores the range; the topology, the commit log and all messages to replicas use
 * it.
 *
 * @param version identifies the map within its cluster
 */
@Tag("ShardMap")
public record ShardMap(long version, int firstGroupId, int shardCount) {
  public static final int MAX_SHARD_COUNT = 1024;

  /** Returns the map with which a cluster is founded. */
  public static ShardMap createInitial(int shardCount) {
    return new ShardMap(0, 0, shardCount);
  }

  public int getGroupId(int shardIndex) {
    return firstGroupId + Objects.checkIndex(shardIndex, shardCount);
  }

  public boolean containsGroup(int groupId) {
    return groupId >= firstGroupId && groupId - firstGroupId < shardCount;
  }

  public int getShardIndex(int groupId) {
    return Objects.checkIndex(groupId - firstGroupId, shardCount);
  }

  /**
   * Throws 40001 unless {@code writtenVersion}, which has routed a transaction's rows, is this
   * version.
   */
  public void requireVersion(long writtenVersion) {
    if (writtenVersion != version) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the shard map changed from version %d to %d during the transaction"
              .formatted(writtenVersion, version));
    }
  }

  /** Returns the 40001 of a request for a group that a resharding has released. */
  public static SqlException createReleasedFailure(int groupId) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "shard " + groupId + " is no longer in a shard map");
  }

  /** Returns the group ids in the order of the shard indexes. */
  public List<Integer> listGroupIds() {
    return IntStream.range(firstGroupId, firstGroupId + shardCount).boxed().toList();
  }
}
