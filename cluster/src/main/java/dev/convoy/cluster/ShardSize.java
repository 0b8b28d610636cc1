package dev.convoy.cluster;

import dev.convoy.types.Tag;
import java.util.Map;

/**
 * The disk use of one replica of a shard.
 *
 * @param byteCounts the size of the segments of each table and index, by its id
 */
@Tag("ShardSize")
public record ShardSize(int shardId, Map<Long, Long> byteCounts) {}
