package dev.convoy.cluster.gateway;

import java.util.Map;

/**
 * The prepares that shards accepted before another shard made their statement conflict. They keep
 * their locks, and the next attempt adopts them if it produces the same bytes.
 *
 * @param firstStatement the first statement of the failed attempts, which later ones must not see
 * @param writesByShardId the only write of those attempts on each shard
 */
record RetainedWrites(int firstStatement, Map<Integer, EncodedWrite> writesByShardId) {}
