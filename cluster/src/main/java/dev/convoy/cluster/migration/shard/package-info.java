/** Replays the shard log entries of data formats 1 to 3. Only {@code ShardState} calls it. */
package dev.convoy.cluster.migration.shard;
