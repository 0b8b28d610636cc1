package dev.convoy.storage.replica;

import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.compaction.CompactionPlanner;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.ReplicaState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides in each round which of the jobs that the {@link CompactionPlanner}s offer a leader logs.
 */
final class CompactionPolicy {
  static final Duration SETTLING_TIME = Duration.ofSeconds(5);
  // Each merge slows one shard, and with it every query, so merges that gain little are rare.
  static final Duration COLD_MERGE_INTERVAL = Duration.ofMinutes(5);
  // A search for a merge of this duration is followed by a pause of one settling time: 2% of a
  // core.
  private static final double SLOW_SEARCH_NANOS = 1e8;
  private static final int MAX_SEARCH_PAUSE = 4;
  // For this many planning rounds after a flush, a fruitless search is repeated without a pause.
  private static final int STREAM_ROUND_COUNT = 10;
  // While rounds flush, only one in this many plans an optional rewrite.
  private static final int OPTIONAL_REWRITE_ROUND_COUNT = 60;
  private static final int MAX_CLEANUP_COUNT = 8;
  static final int MAX_QUEUED_MERGE_COUNT = 64;

  private final Object commandLock;
  private final Supplier<ReplicaState> currentState;
  private final DiskSpace diskSpace;
  private volatile long searchEndNanos = System.nanoTime();
  // The pause before the next search for a merge, in units of the settling time.
  private volatile double searchPause = 1;
  private volatile long coldSearchNanos =
      System.nanoTime() - ThreadLocalRandom.current().nextLong(COLD_MERGE_INTERVAL.toNanos());
  // The calls of planCompactions: their count, and the last ones that planned these jobs.
  private final AtomicLong roundCount = new AtomicLong();
  private volatile long flushRound = -STREAM_ROUND_COUNT;
  private volatile long optionalRewriteRound;

  CompactionPolicy(Object commandLock, Supplier<ReplicaState> currentState, DiskSpace diskSpace) {
    this.commandLock = commandLock;
    this.currentState = currentState;
    this.diskSpace = diskSpace;
  }

  List<ShardCommand.Compact> planCompactions(
      Duration settlingTime,
      Duration coldMergeInterval,
      long recentByteLimit,
      boolean hasFullPeer) {
    long now = System.nanoTime();
    ReplicaState current;
    List<StoredTable> tables;
    List<ShardCommand.Compact> commands;
    List<CompactionJob> queuedJobs;
    long compactionCount;
    boolean isShortOfSpace = diskSpace.measureSpareBytes() < 0;
    boolean needsCleanup = isShortOfSpace || hasFullPeer;
    synchronized (commandLock) {
      current = currentState.get();
      commands = new ArrayList<>(CompactionPlanner.planFlushes(current, recentByteLimit));
      queuedJobs = List.copyOf(current.compactionJobs);
      compactionCount = current.compactionCount;
      tables =
          current.tables.values().stream()
              .filter(table -> !current.dropVersions.containsKey(table.getDescriptor().tableId()))
              .collect(Collectors.toCollection(ArrayList::new));
    }
    long round = roundCount.incrementAndGet();
    if (!commands.isEmpty()) {
      flushRound = round;
    }
    // The search visits every segment, so one that is slow or finds nothing is not repeated at
    // once.
    if (now - searchEndNanos < searchPause * (double) settlingTime.toNanos()) {
      return commands;
    }
    List<Long> mergedTableIds =
        queuedJobs.stream()
            .map(CompactionJob::command)
            .filter(command -> !command.isFlush())
            .map(ShardCommand.Compact::tableId)
            .toList();
    tables.removeIf(
        table -> !needsCleanup && mergedTableIds.contains(table.getDescriptor().tableId()));
    // The tables take turns in the jobs of which a search plans one.
    Collections.rotate(tables, (int) compactionCount);
    List<CompactionPlanner> planners =
        tables.stream()
            .map(table -> new CompactionPlanner(table, current, now - settlingTime.toNanos()))
            .toList();
    List<ShardCommand.Compact> merges =
        needsCleanup ? planCleanups(planners, queuedJobs) : List.of();
    boolean isStreaming = round - flushRound < STREAM_ROUND_COUNT;
    boolean isFruitless = false;
    if (!isShortOfSpace && merges.isEmpty() && (!needsCleanup || mergedTableIds.isEmpty())) {
      merges =
          planners.stream()
              .flatMap(planner -> planner.planRequiredMerges().stream())
              .limit(Math.max(0, MAX_QUEUED_MERGE_COUNT - mergedTableIds.size()))
              .toList();
      if (merges.isEmpty() && mergedTableIds.isEmpty()) {
        merges = planFirst(planners, planner -> planner.planNeighbourMerge(false));
        if (merges.isEmpty()
            && (!isStreaming || round - optionalRewriteRound >= OPTIONAL_REWRITE_ROUND_COUNT)) {
          optionalRewriteRound = round;
          merges = planFirst(planners, CompactionPlanner::planOptionalRewrite);
        }
        isFruitless = merges.isEmpty() && !isStreaming;
        if (merges.isEmpty() && now - coldSearchNanos >= coldMergeInterval.toNanos()) {
          coldSearchNanos = now;
          merges = planFirst(planners, planner -> planner.planNeighbourMerge(true));
        }
      }
    }
    merges.forEach(merge -> commands.add(merge.withNumber(compactionCount + commands.size())));
    searchEndNanos = System.nanoTime();
    searchPause =
        Math.clamp(
            (double) (searchEndNanos - now) / SLOW_SEARCH_NANOS,
            isFruitless && !needsCleanup ? 1 : 0,
            MAX_SEARCH_PAUSE);
    return commands;
  }

  /** Plans one job for each of some tables. Behind {@code queuedJobs}, it only drops segments. */
  private List<ShardCommand.Compact> planCleanups(
      List<CompactionPlanner> planners, List<CompactionJob> queuedJobs) {
    long maxBytes = queuedJobs.isEmpty() ? diskSpace.measureMergeLimitBytes() : 0;
    Set<Long> queuedIds =
        queuedJobs.stream().flatMap(CompactionJob::streamSegmentIds).collect(Collectors.toSet());
    return planners.stream()
        .flatMap(planner -> planner.planCleanup(maxBytes, queuedIds).stream())
        .limit(MAX_CLEANUP_COUNT)
        .toList();
  }

  private static List<ShardCommand.Compact> planFirst(
      List<CompactionPlanner> planners,
      Function<CompactionPlanner, Optional<ShardCommand.Compact>> planJob) {
    return planners.stream().map(planJob).flatMap(Optional::stream).limit(1).toList();
  }
}
