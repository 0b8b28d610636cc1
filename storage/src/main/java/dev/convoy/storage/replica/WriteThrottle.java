package dev.convoy.storage.replica;

import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.compaction.CompactionPlanner;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.ReplicaState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Computes the delay of a shard's writes. It doubles in each planning round in which a table has an
 * overdue job and enough rows for another flush, and halves in any other round.
 */
final class WriteThrottle {
  private static final int OVERDUE_FLUSH_ROUND_COUNT = 3;
  // Many days reach their rewrites at once, and scans slow only as the flushes behind those add
  // segments.
  private static final int OVERDUE_MERGE_ROUND_COUNT = 15;
  private static final int MAX_LEVEL = 7;
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);
  // A smaller entry gets its share of the delay.
  private static final int FULL_DELAY_BYTES = 4096;

  // The number of logged jobs at each of the last rounds, newest first.
  private final List<Long> compactionCounts =
      new ArrayList<>(Collections.nCopies(OVERDUE_MERGE_ROUND_COUNT + 1, 0L));
  private volatile int level;

  /** It must exclude commands. */
  void startRound(ReplicaState state) {
    compactionCounts.addFirst(state.compactionCount);
    compactionCounts.removeLast();
    boolean isBehind =
        state.compactionJobs.stream()
            .anyMatch(job -> isOverdue(job.command()) && hasManyRecentRows(state, job));
    int previous = level;
    level = Math.clamp(previous + (isBehind ? 1L : -1L), 0, MAX_LEVEL);
  }

  private boolean isOverdue(ShardCommand.Compact job) {
    return job.compactionNumber()
        < compactionCounts.get(
            job.isFlush() ? OVERDUE_FLUSH_ROUND_COUNT : OVERDUE_MERGE_ROUND_COUNT);
  }

  private static boolean hasManyRecentRows(ReplicaState state, CompactionJob job) {
    StoredTable table = state.tables.get(job.command().tableId());
    return table != null
        && table.getRecentRows().getRowCount() >= CompactionPlanner.FLUSH_ROW_COUNT;
  }

  Duration computeDelay(int entryBytes) {
    int current = level;
    return current == 0
        ? Duration.ZERO
        : Duration.ofNanos(
            (MAX_DELAY.toNanos() >> (MAX_LEVEL - current))
                * Math.min(entryBytes, FULL_DELAY_BYTES)
                / FULL_DELAY_BYTES);
  }
}
