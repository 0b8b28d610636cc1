package dev.convoy.storage;

import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.SegmentWriter;
import dev.convoy.types.Interval;
import dev.convoy.types.TypeKind;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Chooses the next compaction of a table. Only the leader plans, so the choice may depend on its
 * clock.
 */
final class CompactionPlanner {
  private static final int FLUSH_ROW_COUNT = 2048;
  private static final long FLUSH_BYTES = 2 << 20;
  // The limits of one job, which bound its memory, its duration and its extra disk space.
  private static final int MAX_MERGED_ROW_COUNT = 3 << 16;
  private static final long MAX_MERGED_BYTES = 32 << 20;
  private static final int MAX_INPUT_COUNT = 64;
  // A segment is small while it has less than this share of either limit.
  private static final double SMALL_FILL = 0.33;
  // A segment is rewritten when one row in this many can be dropped.
  private static final int ROWS_PER_COLLECTABLE_ROW = 50;
  private static final int MIN_COLLECTABLE_ROW_COUNT = 64;

  private final StoredTable table;
  private final ReplicaState state;
  private final long settledBeforeNanos;

  /** Segments created before {@code settledBeforeNanos} are not expected to get more neighbours. */
  CompactionPlanner(StoredTable table, ReplicaState state, long settledBeforeNanos) {
    this.table = table;
    this.state = state;
    this.settledBeforeNanos = settledBeforeNanos;
  }

  Optional<ShardCommand.Compact> planFlush() {
    RecentRows recent = table.getRecentRows();
    long count =
        IntStream.range(0, recent.getRowCount())
            .filter(row -> recent.isFlushable(row, state.resolvedVersion))
            .count();
    boolean isDue =
        count >= FLUSH_ROW_COUNT
            || (count * 2 > recent.getRowCount()
                && SegmentWriter.estimateDecodedBytes(recent.getRows()) >= FLUSH_BYTES);
    return isDue ? Optional.of(createCommand(List.of(), state.resolvedVersion)) : Optional.empty();
  }

  Optional<ShardCommand.Compact> planMerge() {
    List<StoredSegment> committed =
        table.getSegments().stream().filter(stored -> stored.stamp().isCommitted()).toList();
    List<StoredSegment> small =
        committed.stream()
            .filter(stored -> getFill(stored) < SMALL_FILL)
            .sorted(
                Comparator.comparingLong((StoredSegment stored) -> getOrderRange(stored)[0])
                    .thenComparingLong(StoredSegment::id))
            .toList();
    return findNeighbours(small, true)
        .or(() -> findNeighbours(small, false))
        .or(() -> committed.stream().filter(this::hasManyCollectableRows).findFirst().map(List::of))
        .map(inputs -> createCommand(inputs, 0));
  }

  private ShardCommand.Compact createCommand(List<StoredSegment> inputs, long recentRowsVersion) {
    return new ShardCommand.Compact(
        state.compactionCount,
        table.getDescriptor().tableId(),
        inputs.stream().mapToLong(StoredSegment::id).toArray(),
        recentRowsVersion,
        RowLayout.NONE);
  }

  private boolean hasManyCollectableRows(StoredSegment stored) {
    int rowCount = stored.segment().getRowCount();
    int threshold =
        Math.min(
            rowCount, Math.max(MIN_COLLECTABLE_ROW_COUNT, rowCount / ROWS_PER_COLLECTABLE_ROW));
    return stored.marks().positions().length >= threshold
        && stored.marks().count(stamp -> stamp.isCommittedThrough(state.horizon)) >= threshold;
  }

  private static double getFill(StoredSegment stored) {
    return Math.max(
        (double) stored.segment().getRowCount() / MAX_MERGED_ROW_COUNT,
        (double) stored.segment().getDecodedByteCount() / MAX_MERGED_BYTES);
  }

  /**
   * Returns the first and last day of a segment that is ordered by time, or the range of another
   * order column.
   */
  private long[] getOrderRange(StoredSegment stored) {
    int ordinal = stored.segment().getOrderOrdinal();
    if (ordinal == RowLayout.NONE) {
      return new long[] {0, 0};
    }
    ColumnHeader column = stored.segment().getColumn(ordinal);
    TypeKind kind = table.getDescriptor().columns().get(ordinal).type().kind();
    long unit =
        kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ
            ? Interval.MICROSECONDS_PER_DAY
            : 1;
    return new long[] {
      Math.floorDiv(column.minimum(), unit), Math.floorDiv(column.maximum(), unit)
    };
  }

  /**
   * Returns consecutive segments of {@code small} that are worth merging. The largest is at most
   * half of the result, so a row is rewritten a logarithmic number of times.
   */
  private Optional<List<StoredSegment>> findNeighbours(
      List<StoredSegment> small, boolean requiresContiguity) {
    for (int start = 0; start < small.size(); start++) {
      double fill = 0;
      double largestFill = 0;
      long lastDay = getOrderRange(small.get(start))[1];
      boolean isSettled = true;
      int end = start;
      for (;
          end < small.size()
              && end - start < MAX_INPUT_COUNT
              && fill + getFill(small.get(end)) <= 1;
          end++) {
        StoredSegment next = small.get(end);
        if (requiresContiguity && (double) getOrderRange(next)[0] - lastDay > 1) {
          break;
        }
        fill += getFill(next);
        largestFill = Math.max(largestFill, getFill(next));
        lastDay = Math.max(lastDay, getOrderRange(next)[1]);
        isSettled &= next.creationNanos() - settledBeforeNanos <= 0;
      }
      int count = end - start;
      boolean isFull = count == MAX_INPUT_COUNT || (requiresContiguity && fill > 1 - SMALL_FILL);
      if (largestFill * 2 <= fill
          && (isFull || (isSettled && (count >= 4 || fill >= SMALL_FILL)))) {
        return Optional.of(small.subList(start, end));
      }
    }
    return Optional.empty();
  }
}
