package dev.convoy.storage.compaction;

import static dev.convoy.storage.compaction.MergeCandidate.SMALL_FILL;
import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.RecentRows;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.CompactionJob;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.types.HeapShare;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the next compactions of a table. Only the leader plans, so the choice may depend on its
 * clock.
 */
public final class CompactionPlanner {
  /** The jobs that may run at once in one process. */
  public static final int MAX_RUNNING_JOB_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  public static final int FLUSH_ROW_COUNT = 2048;
  // A table that gains half of FLUSH_ROW_COUNT in each round waits for this many rows,
  // which saves them a merge.
  private static final int STREAM_FLUSH_ROW_COUNT = 8192;
  private static final long FLUSH_BYTES = 2 << 20;
  // The limits of one job, which bound its memory, its duration and its extra disk space.
  private static final int MAX_MERGED_ROW_COUNT = 3 * StoredSegment.SMALL_ROW_COUNT;
  // A running job holds its values about four times.
  private static final long MAX_MERGED_BYTES =
      Math.clamp(HeapShare.UNRESERVED.getBytes() / 4 / MAX_RUNNING_JOB_COUNT, 4 << 20, 32 << 20);
  private static final int MAX_INPUT_COUNT = 64;

  // A segment is rewritten when this share of its rows can be dropped, at 4 rows for each of them.
  private static final int REQUIRED_REWRITE_PERCENT = 20;
  // Scans gain from this share on, but a rewrite costs up to 49 rows for each, so its rate is
  // fixed.
  private static final int OPTIONAL_REWRITE_PERCENT = 2;

  // Mixed segments are split once they would fill this share of a job.
  private static final double SPLIT_FILL = 0.5;
  // Every scan reads the mixed segments, so fewer of them may wait for a merge.
  private static final int MIXED_TIER_SIZE = 4;
  private static final int LOCAL_TIER_SIZE = 3;
  private static final double CHEAP_MERGE_FILL = 0.04;
  // The required merges of one search fill about this many jobs.
  private static final double MAX_PLANNED_FILL = 1;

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
  private final List<StoredSegment> committed;
  // The readable ones of those, in the same order.
  private final List<MergeCandidate> candidates;
  private final Partitioning partitioning;
  private final Map<Partitioning.Group, List<MergeCandidate>> groups;

  /**
   * Needs no lock. The caller numbers the planned merges. Segments created before {@code
   * settledBeforeNanos} are not expected to get more neighbours.
   */
  public CompactionPlanner(StoredTable table, ReplicaState state, long settledBeforeNanos) {
    this.table = table;
    this.state = state;
    // Newest first: those are read most, and merges lag behind a large load.
    committed =
        table.getSegments().reversed().stream()
            .filter(stored -> stored.stamp().isCommitted())
            .toList();
    candidates =
        committed.stream()
            .filter(stored -> !stored.isCorrupt())
            .map(this::createCandidate)
            .toList();
    partitioning = new Partitioning(table.getDescriptor(), candidates);
    groups = groupCandidates(candidates);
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
            .filter(ShardCommand.Compact::isFlush)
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
      boolean isStream = table.pollSustainedRowCount() >= FLUSH_ROW_COUNT / 2;
      int flushRowCount = isStream ? STREAM_FLUSH_ROW_COUNT : FLUSH_ROW_COUNT;
      if (rowCount >= Limits.getLimit("flush rows", 4, flushRowCount)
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
    return planDrop(excludedIds)
        .or(
            () ->
                findRewrite(
                        stored ->
                            !excludedIds.contains(stored.id())
                                && stored.estimateSurvivingBytes(state.horizon) <= maxBytes)
                    .map(candidate -> createMerge(List.of(candidate))));
  }

  /** Dropping dead segments reads and writes nothing, so one job takes many. */
  private Optional<ShardCommand.Compact> planDrop(Set<Long> excludedIds) {
    return Optional.of(
            committed.stream()
                .filter(
                    stored ->
                        stored.isDeletedThrough(state.horizon)
                            && !excludedIds.contains(stored.id()))
                .limit(MAX_INPUT_COUNT)
                .toList())
        .filter(dead -> !dead.isEmpty())
        .map(dead -> createCommand(dead, new long[0]));
  }

  /** Returns the jobs that keep up with a stream of changes. They have no common input. */
  public List<ShardCommand.Compact> planRequiredMerges() {
    Optional<ShardCommand.Compact> drop = planDrop(Set.of());
    if (drop.isPresent()) {
      return List.of(drop.get());
    }
    List<ShardCommand.Compact> merges = new ArrayList<>();
    List<MergeCandidate> rewrites = new ArrayList<>();
    groups.forEach(
        (group, members) ->
            planGroupMerge(group, members)
                .ifPresentOrElse(merges::add, () -> rewrites.addAll(members)));
    rewrites.removeIf(candidate -> !candidate.hasCollectablePercent(REQUIRED_REWRITE_PERCENT));
    rewrites.sort(Comparator.comparingInt(MergeCandidate::collectableRowCount).reversed());
    Set<Long> plannedIds = new HashSet<>();
    double plannedFill = 0;
    for (MergeCandidate candidate : rewrites) {
      if (plannedFill < MAX_PLANNED_FILL && !plannedIds.contains(candidate.stored().id())) {
        merges.add(createRewrite(candidate, plannedIds));
        Arrays.stream(merges.getLast().segmentIds()).forEach(plannedIds::add);
        plannedFill += candidate.fill();
      }
    }
    return merges;
  }

  private Optional<ShardCommand.Compact> planGroupMerge(
      Partitioning.Group group, List<MergeCandidate> members) {
    if (group.isMixed() && sumFills(members) >= SPLIT_FILL) {
      List<MergeCandidate> inputs = takeFitting(sortByFill(members.stream()).reversed());
      long firstDay = inputs.stream().mapToLong(MergeCandidate::firstDay).min().orElseThrow();
      return Optional.of(createSplit(inputs, firstDay));
    }
    // The segments of a load wait for their neighbours instead.
    List<MergeCandidate> tier =
        takeFitting(
            sortByFill(
                members.stream()
                    .filter(
                        member ->
                            member.isSmall()
                                && (group.isMixed() || member.stored().isCompactionOutput()))));
    // Each merge at least doubles the size of a row's segment, unless it costs less than a scan
    // saves. A split follows too soon after a large merge of mixed segments.
    for (;
        tier.size() >= (group.isMixed() ? MIXED_TIER_SIZE : LOCAL_TIER_SIZE);
        tier.removeLast()) {
      double fill = sumFills(tier);
      if ((tier.getLast().fill() * 2 <= fill || fill <= CHEAP_MERGE_FILL)
          && !(group.isMixed() && fill > SPLIT_FILL / 2)) {
        return Optional.of(createMerge(tier));
      }
    }
    return Optional.empty();
  }

  private static List<MergeCandidate> sortByFill(Stream<MergeCandidate> members) {
    return members.sorted(Comparator.comparingDouble(MergeCandidate::fill)).toList();
  }

  private static double sumFills(List<MergeCandidate> members) {
    return members.stream().mapToDouble(MergeCandidate::fill).sum();
  }

  /** Returns the first of {@code members}, and the following ones that fit into one job. */
  private static List<MergeCandidate> takeFitting(List<MergeCandidate> members) {
    List<MergeCandidate> inputs = new ArrayList<>();
    double fill = 0;
    for (MergeCandidate member : members) {
      if (inputs.isEmpty() || (inputs.size() < MAX_INPUT_COUNT && fill + member.fill() <= 1)) {
        inputs.add(member);
        fill += member.getSurvivingFill();
      }
    }
    return inputs;
  }

  /** Returns the rewrite that drops the most rows, of those that speed up scans. */
  public Optional<ShardCommand.Compact> planOptionalRewrite() {
    return findRewrite(_ -> true).map(candidate -> createRewrite(candidate, Set.of()));
  }

  private Optional<MergeCandidate> findRewrite(Predicate<StoredSegment> isIncluded) {
    return candidates.stream()
        .filter(
            candidate ->
                candidate.hasCollectablePercent(OPTIONAL_REWRITE_PERCENT)
                    && isIncluded.test(candidate.stored()))
        .max(Comparator.comparingInt(MergeCandidate::collectableRowCount));
  }

  /** A large segment takes in the small ones of its partition, which hold its updated rows. */
  private ShardCommand.Compact createRewrite(MergeCandidate rewritten, Set<Long> excludedIds) {
    Partitioning.Group group = partitioning.findGroup(rewritten);
    if (rewritten.isSmall() || group.isMixed() || !partitioning.hasPartitions()) {
      return createMerge(List.of(rewritten));
    }
    Stream<MergeCandidate> small =
        requireNonNull(groups.get(group)).stream()
            .filter(member -> member.isSmall() && !excludedIds.contains(member.stored().id()));
    return createSplit(
        takeFitting(Stream.concat(Stream.of(rewritten), small).toList()), rewritten.lastDay());
  }

  /**
   * Returns a merge of small neighbours. Old segments that are rarely read are merged only if
   * {@code includesColdSegments}.
   */
  public Optional<ShardCommand.Compact> planNeighbourMerge(boolean includesColdSegments) {
    boolean includesAll = includesColdSegments || committed.size() > URGENT_SEGMENT_COUNT;
    List<MergeCandidate> small = new ArrayList<>();
    double newerFill = 0;
    for (MergeCandidate candidate : candidates) {
      if (includesAll
          || newerFill < URGENT_FILL
          || candidate.stored().segment().getScanCount() >= URGENT_SCAN_COUNT) {
        newerFill += candidate.fill();
        if (candidate.isSmall()) {
          small.add(candidate);
        }
      }
    }
    Collection<List<MergeCandidate>> smallGroups = groupCandidates(small).values();
    return Stream.of(true, false)
        .flatMap(
            requiresContiguity ->
                smallGroups.stream()
                    .flatMap(members -> findNeighbours(members, requiresContiguity).stream()))
        .findFirst()
        .map(this::createMerge);
  }

  private Map<Partitioning.Group, List<MergeCandidate>> groupCandidates(
      List<MergeCandidate> members) {
    return members.stream()
        .collect(
            Collectors.groupingBy(
                partitioning::findGroup, LinkedHashMap::new, Collectors.toList()));
  }

  private ShardCommand.Compact createMerge(List<MergeCandidate> inputs) {
    return createSplit(inputs, Long.MAX_VALUE);
  }

  /** Returns a merge whose output is split at the partitions that start after {@code afterDay}. */
  private ShardCommand.Compact createSplit(List<MergeCandidate> inputs, long afterDay) {
    long lastDay = inputs.stream().mapToLong(MergeCandidate::lastDay).max().orElseThrow();
    return createCommand(
        inputs.stream().map(MergeCandidate::stored).toList(),
        partitioning.listSplitValues(afterDay, lastDay));
  }

  private ShardCommand.Compact createCommand(List<StoredSegment> inputs, long[] splitValues) {
    return new ShardCommand.Compact(
        0,
        table.getDescriptor().tableId(),
        inputs.stream().mapToLong(StoredSegment::id).sorted().toArray(),
        0,
        RowLayout.NONE,
        splitValues.length == 0 ? null : splitValues);
  }

  private MergeCandidate createCandidate(StoredSegment stored) {
    Segment segment = stored.segment();
    TableDescriptor descriptor = table.getDescriptor();
    double fill =
        Math.max(
            (double) segment.getRowCount() / MAX_MERGED_ROW_COUNT,
            (double) segment.estimateDecodedBytes(descriptor) / MAX_MERGED_BYTES);
    int ordinal = segment.getOrderOrdinal();
    long unit =
        ordinal == RowLayout.NONE
            ? 1
            : Partitioning.getUnitsPerDay(descriptor.columns().get(ordinal).type());
    return new MergeCandidate(
        stored,
        fill,
        Math.floorDiv(segment.getOrderMinimum(), unit),
        Math.floorDiv(segment.getOrderMaximum(), unit),
        stored.estimateDeletesThrough(state.horizon));
  }

  /**
   * Returns consecutive segments of {@code small} that are worth merging. The largest is at most
   * two thirds of the result, so a row is rewritten a logarithmic number of times. If possible they
   * end between two days, because a divided day has shorter runs.
   */
  private Optional<List<MergeCandidate>> findNeighbours(
      List<MergeCandidate> small, boolean requiresContiguity) {
    for (int start = 0; start < small.size(); start++) {
      double fill = 0;
      double largestFill = 0;
      long firstDay = small.get(start).firstDay();
      boolean isSettled = true;
      int end = start;
      int dayEnd = start;
      for (; end < small.size() && end - start < MAX_INPUT_COUNT; end++) {
        MergeCandidate next = small.get(end);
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
        return Optional.of(small.subList(start, dividesDay ? dayEnd : end));
      }
    }
    return Optional.empty();
  }
}
