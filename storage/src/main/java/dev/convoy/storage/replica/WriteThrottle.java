package dev.convoy.storage.replica;

import dev.convoy.storage.compaction.CompactionPlanner;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.ReplicaState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Computes the delay of a shard's writes. It doubles in each planning round in which a table has an
 * overdue job and enough rows for another flush, and halves in any other round.
 */
final class WriteThrottle {
  private static final int OVERDUE_ROUND_COUNT = 3;
  private static final int MAX_LEVEL = 7;
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);
  // A smaller entry gets its share of the delay.
  private static final int FULL_DELAY_BYTES = 4096;

  // The number of logged jobs at each of the last rounds.
  private final Deque<Long> compactionCounts = new ArrayDeque<>();
  private volatile int level;

  /** It must exclude commands. */
  void startRound(ReplicaState state) {
    compactionCounts.addLast(state.compactionCount);
    long overdueCount =
        compactionCounts.size() > OVERDUE_ROUND_COUNT ? compactionCounts.removeFirst() : 0;
    boolean isBehind =
        state.compactionJobs.stream()
            .anyMatch(
                job ->
                    job.command().compactionNumber() < overdueCount
                        && hasManyRecentRows(state, job));
    int previous = level;
    level = Math.clamp(previous + (isBehind ? 1L : -1L), 0, MAX_LEVEL);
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
