package dev.convoy.storage;

/**
 * A logged compaction. Its output depends only on the log: rows and marks through {@code horizon}
 * and the command's {@code recentRowsVersion} are final when it is logged, and jobs run in log
 * order.
 */
record CompactionJob(ShardCommand.Compact command, long horizon, long outputSegmentId) {}
