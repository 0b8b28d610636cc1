/** Replays the shard log entries of data formats 1 to 3. */
package dev.convoy.cluster.migration.shard;
