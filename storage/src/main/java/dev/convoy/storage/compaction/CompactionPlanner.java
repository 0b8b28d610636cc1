package dev.convoy.storage.compaction;

import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.RecentRows;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.types.HeapShare;
import dev.convoy.types.Interval;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the next compaction of a table. Only the leader plans, so the choice may depend on its
 * clock.
 */
public final class CompactionPlanner {
  /** The jobs that may run at once in one process. */
  public static final int MAX_RUNNING_JOB_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  private static final int FLUSH_ROW_COUNT = 2048;
  private static final long FLUSH_BYTES = 2 << 20;
  // The limits of one job, which bound its memory, its duration and its extra disk space.
  private static final int MAX_MERGED_ROW_COUNT = 3 * StoredSegment.SMALL_ROW_COUNT;
  // A running job holds its values about four times.
  private static final long MAX_MERGED_BYTES =
      Math.clamp(HeapShare.UNRESERVED.getBytes() / 4 / MAX_RUNNING_JOB_COUNT, 4 << 20, 32 << 20);
  private static final int MAX_INPUT_COUNT = 64;
  // A segment is small while it has less than this share of either limit.
  private static final double SMALL_FILL = 0.33;

  // A segment is rewritten when one row in this many can be dropped.
  private static final int ROWS_PER_COLLECTABLE_ROW = 50;
  private static final int MIN_COLLECTABLE_ROW_COUNT = 64;

  // Merges are urgent among the newest segments that would fill this many jobs, and for much-read
  // segments.
  private static final int URGENT_FILL = 32;
  private static final int URGENT_SCAN_COUNT = 64;
  // Beyond this many segments all merges are urgent, because each segment takes heap and hard
  // links.
  private static final int URGENT_SEGMENT_COUNT = 1 << 17;

  private final StoredTable table;
  private final ReplicaState state;
  private final long settledBeforeNanos;
  private final long compactionNumber;

  /** Segments created before {@code settledBeforeNanos} are not expected to get more neighbours. */
  public CompactionPlanner(StoredTable table, ReplicaState state, long settledBeforeNanos) {
    this.table = table;
    this.state = state;
    compactionNumber = state.compactionCount;
    this.settledBeforeNanos = settledBeforeNanos;
  }

  /**
   * Returns the flushes that are due, and those of the largest tables that bring the recent rows
   * down to {@code targetBytes}. It must exclude commands.
   */
  public static List<ShardCommand.Compact> planFlushes(ReplicaState state, long targetBytes) {
    Set<Long> flushedTableIds =
        state.compactionJobs.stream()
            .map(CompactionJob::command)
            .filter(command -> command.segmentIds().length == 0)
            .map(ShardCommand.Compact::tableId)
            .collect(Collectors.toSet());
    List<StoredTable> tables =
        state.tables.values().stream()
            .filter(
                table ->
                    table.getRecentBytes() > 0
                        && !flushedTableIds.contains(table.getDescriptor().tableId()))
            .sorted(Comparator.comparingLong(StoredTable::getRecentBytes).reversed())
            .toList();
    long remainingBytes = tables.stream().mapToLong(StoredTable::getRecentBytes).sum();
    List<ShardCommand.Compact> flushes = new ArrayList<>();
    for (StoredTable table : tables) {
      RecentRows recent = table.getRecentRows();
      long rowCount =
          IntStream.range(0, recent.getRowCount())
              .filter(row -> recent.isFlushable(row, state.resolvedVersion))
              .count();
      if (rowCount >= FLUSH_ROW_COUNT
          || (rowCount * 2 > recent.getRowCount()
              && (remainingBytes > targetBytes || recent.estimateStoredBytes() >= FLUSH_BYTES))) {
        flushes.add(
            new ShardCommand.Compact(
                state.compactionCount + flushes.size(),
                table.getDescriptor().tableId(),
                new long[0],
                state.resolvedVersion,
                RowLayout.NONE));
      }
      // Rows that cannot be flushed yet are no reason to flush smaller tables.
      remainingBytes -= table.getRecentBytes();
    }
    return flushes;
  }

  /** Returns a job that only frees disk space, and whose output has at most {@code maxBytes}. */
  public Optional<ShardCommand.Compact> planCleanup(long maxBytes, Set<Long> excludedIds) {
    List<StoredSegment> committed =
        listCommittedSegments().stream()
            .filter(stored -> !excludedIds.contains(stored.id()))
            .toList();
    return findDeadSegments(committed)
        .or(
            () ->
                findRewrite(
                    committed.stream()
                        .filter(
                            stored ->
                                !stored.segment().isCorrupt()
                                    && stored.estimateSurvivingBytes(state.horizon) <= maxBytes)
                        .toList()))
        .map(this::createCommand);
  }

  /** Newest first: those are read most, and merges lag behind a large load. */
  private List<StoredSegment> listCommittedSegments() {
    return table.getSegments().reversed().stream()
        .filter(stored -> stored.stamp().isCommitted())
        .toList();
  }

  /** Dropping these reads and writes nothing, so one job takes many. */
  private Optional<List<StoredSegment>> findDeadSegments(List<StoredSegment> committed) {
    return Optional.of(
            committed.stream()
                .filter(stored -> stored.isDeletedThrough(state.horizon))
                .limit(MAX_INPUT_COUNT)
                .toList())
        .filter(dead -> !dead.isEmpty());
  }

  private Optional<List<StoredSegment>> findRewrite(List<StoredSegment> readable) {
    return readable.stream().filter(this::hasManyCollectableRows).findFirst().map(List::of);
  }

  /**
   * Needs no lock. Old segments that are rarely read are merged only if {@code
   * includesColdSegments}.
   */
  public Optional<ShardCommand.Compact> planMerge(boolean includesColdSegments) {
    List<StoredSegment> committed = listCommittedSegments();
    Optional<List<StoredSegment>> dead = findDeadSegments(committed);
    if (dead.isPresent()) {
      return dead.map(this::createCommand);
    }
    List<StoredSegment> readable =
        committed.stream().filter(stored -> !stored.segment().isCorrupt()).toList();
    boolean includesAll = includesColdSegments || committed.size() > URGENT_SEGMENT_COUNT;
    List<Candidate> small = new ArrayList<>();
    double newerFill = 0;
    for (StoredSegment stored : readable) {
      if (includesAll
          || newerFill < URGENT_FILL
          || stored.segment().getScanCount() >= URGENT_SCAN_COUNT) {
        Candidate candidate = createCandidate(stored);
        newerFill += candidate.fill();
        if (candidate.fill() < SMALL_FILL) {
          small.add(candidate);
        }
      }
    }
    return findNeighbours(small, true)
        .or(() -> findNeighbours(small, false))
        .or(() -> findRewrite(readable))
        .map(this::createCommand);
  }

  private ShardCommand.Compact createCommand(List<StoredSegment> inputs) {
    return new ShardCommand.Compact(
        compactionNumber,
        table.getDescriptor().tableId(),
        inputs.stream().mapToLong(StoredSegment::id).sorted().toArray(),
        0,
        RowLayout.NONE);
  }

  private boolean hasManyCollectableRows(StoredSegment stored) {
    int rowCount = stored.segment().getRowCount();
    int threshold =
        Math.min(
            rowCount, Math.max(MIN_COLLECTABLE_ROW_COUNT, rowCount / ROWS_PER_COLLECTABLE_ROW));
    return stored.countDeletesThrough(state.horizon) >= threshold;
  }

  /**
   * A segment that may be merged.
   *
   * @param fill its share of the limits of one job
   * @param firstDay with {@code lastDay}, the range of the column that it is ordered by, in days if
   *     that is a time
   */
  private record Candidate(StoredSegment stored, double fill, long firstDay, long lastDay) {}

  private Candidate createCandidate(StoredSegment stored) {
    Segment segment = stored.segment();
    double fill =
        Math.max(
            (double) segment.getRowCount() / MAX_MERGED_ROW_COUNT,
            (double) segment.estimateDecodedBytes(table.getDescriptor()) / MAX_MERGED_BYTES);
    int ordinal = segment.getOrderOrdinal();
    if (ordinal == RowLayout.NONE) {
      return new Candidate(stored, fill, 0, 0);
    }

    TypeKind kind = table.getDescriptor().columns().get(ordinal).type().kind();
    long unit =
        kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ
            ? Interval.MICROSECONDS_PER_DAY
            : 1;
    return new Candidate(
        stored,
        fill,
        Math.floorDiv(segment.getOrderMinimum(), unit),
        Math.floorDiv(segment.getOrderMaximum(), unit));
  }

  /**
   * Returns consecutive segments of {@code small} that are worth merging. The largest is at most
   * two thirds of the result, so a row is rewritten a logarithmic number of times. If possible they
   * end between two days, because a divided day has shorter runs.
   */
  private Optional<List<StoredSegment>> findNeighbours(
      List<Candidate> small, boolean requiresContiguity) {
    for (int start = 0; start < small.size(); start++) {
      double fill = 0;
      double largestFill = 0;
      long firstDay = small.get(start).firstDay();
      boolean isSettled = true;
      int end = start;
      int dayEnd = start;
      for (; end < small.size() && end - start < MAX_INPUT_COUNT; end++) {
        Candidate next = small.get(end);
        if (next.lastDay() < firstDay && fill >= SMALL_FILL && largestFill * 3 <= fill * 2) {
          dayEnd = end;
        }
        if (fill + next.fill() > 1
            || (requiresContiguity && (double) firstDay - next.lastDay() > 1)) {
          break;
        }
        fill += next.fill();
        largestFill = Math.max(largestFill, next.fill());
        firstDay = Math.min(firstDay, next.firstDay());
        isSettled &= next.stored().creationNanos() - settledBeforeNanos <= 0;
      }
      int count = end - start;
      boolean isFull = count == MAX_INPUT_COUNT || (requiresContiguity && fill > 1 - SMALL_FILL);
      if (largestFill * 3 <= fill * 2
          && (isFull || (isSettled && (count >= 4 || fill >= SMALL_FILL)))) {
        boolean dividesDay =
            end < small.size() && small.get(end).lastDay() >= firstDay && dayEnd > start;
        return Optional.of(
            small.subList(start, dividesDay ? dayEnd : end).stream()
                .map(Candidate::stored)
                .toList());
      }
    }
    return Optional.empty();
  }
}
