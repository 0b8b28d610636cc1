package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.segment.PositionSet;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation over projections and filters of a scan, computed by merging cached results.
 *
 * <p>A shard's segments form three lists: those that compaction will merge, those with deletes, and
 * the others. An entry covers a whole list, a <em>run</em> of a long list, or one segment of a
 * short list. The ids of the segments decide where runs end, so a changed segment or a moved window
 * affects only its own run. A miss costs more than no cache, so an entry is built on its second
 * request, and only if entries of its size have had few enough groups. Runs are built at once.
 *
 * <p>An entry with few groups also serves snapshots that see other deletes, after an {@link
 * AggregateCorrection}.
 */
public final class CachedAggregation {
  private static final int MIN_SEGMENT_ROW_COUNT = 1 << 13;
  private static final int MEAN_RUN_LENGTH = 64;
  private static final int MAX_SHORT_LIST_LENGTH = 4 * MEAN_RUN_LENGTH;
  // Merging a group costs about as much as aggregating four rows, so this halves the work.
  private static final int MIN_ROWS_PER_MERGED_GROUP = 8;
  // An entry for a whole list is often returned without merging.
  private static final int MIN_ROWS_PER_LIST_GROUP = 2;
  // An entry also holds the groups that a runtime filter would remove.
  private static final int MIN_ROWS_PER_UNFILTERED_GROUP = 4;

  // A correction merges and encodes all groups, and reads scattered rows.
  private static final int MIN_RUNS_PER_CORRECTED_GROUP = 24;
  private static final int MIN_ROWS_PER_CORRECTED_ROW = 16;

  private final Aggregate aggregate;
  private final Scan scan;
  private final double rowsPerRun;
  private final @Nullable AggregateCorrection correction;
  private final ScanAggregation uncachedAggregation;
  private final ScanAggregation entryAggregation;
  private final NodeCache cache;
  private final OperatorContext context;
  private final AggregateFingerprint fingerprint;

  /** {@code parts} omit the visibility, so that an entry replaces the one from before a delete. */
  private record EntryKey(AggregateFingerprint fingerprint, List<SplittableScan.PartKey> parts) {}

  /**
   * The sources that together cover some segments: groups with the columns of an entry, and scans.
   */
  private record Cover(List<Supplier<BatchSource>> partials, List<Supplier<BatchSource>> rows) {
    Cover() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  /** Segments of one shard that one entry may cover. */
  private final class Span {
    final SplittableScan shardScan;
    final List<SplittableScan.Part> parts;
    final List<SplittableScan.PartKey> version;
    final EntryKey key;
    final long rowCount;

    Span(SplittableScan shardScan, List<SplittableScan.Part> parts) {
      this.shardScan = shardScan;
      this.parts = parts;
      version = parts.stream().map(SplittableScan.Part::getKey).toList();
      key =
          new EntryKey(
              fingerprint, version.stream().map(SplittableScan.PartKey::removeVisibility).toList());
      rowCount = parts.stream().mapToLong(SplittableScan.Part::getStoredRowCount).sum();
    }

    /** {@code builder} computes the groups if the correction of an entry fails. */
    @Nullable Supplier<BatchSource> findEntry(Supplier<BatchSource> builder) {
      NodeCache.Entry entry = cache.findEntry(key);
      if (entry == null) {
        return null;
      }
      if (entry.version().equals(version)) {
        cache.countAggregateHit();
        return () -> openEntry(entry.rows());
      }
      if (!isCorrectable()) {
        return null;
      }
      return () -> {
        RecordedRows corrected = tryCorrectEntry(entry);
        return corrected == null ? recordEntry(builder.get()) : openEntry(corrected);
      };
    }

    boolean isCorrectable() {
      return correction != null
          && hasFewGroups((int) (MIN_RUNS_PER_CORRECTED_GROUP * rowsPerRun))
          && parts.stream().noneMatch(SplittableScan.Part::hasLaterRows);
    }

    private @Nullable RecordedRows tryCorrectEntry(NodeCache.Entry entry) {
      Map<SplittableScan.Part, PositionSet> deleted = new LinkedHashMap<>();
      Map<SplittableScan.Part, PositionSet> restored = new LinkedHashMap<>();
      for (int i = 0; i < parts.size(); i++) {
        SplittableScan.PartKey cached = entry.version().get(i);
        if (cached.version() != version.get(i).version()) {
          return null;
        }
        deleted.put(
            parts.get(i), version.get(i).deletedPositions().subtract(cached.deletedPositions()));
        restored.put(
            parts.get(i), cached.deletedPositions().subtract(version.get(i).deletedPositions()));
      }
      long deletedCount = deleted.values().stream().mapToLong(PositionSet::getSize).sum();
      long restoredCount = restored.values().stream().mapToLong(PositionSet::getSize).sum();
      // As many deletes as a group has rows probably include an extreme.
      if ((deletedCount + restoredCount) * MIN_ROWS_PER_CORRECTED_ROW > rowCount
          || (requireNonNull(correction).hasExtremes()
              && deletedCount > cache.getRowsPerGroup(fingerprint, rowCount))) {
        return null;
      }
      List<Supplier<BatchSource>> added = new ArrayList<>(List.of(() -> openEntry(entry.rows())));
      if (restoredCount > 0) {
        added.add(() -> aggregatePositions(restored));
      }
      AtomicBoolean isValid = new AtomicBoolean(true);
      RecordedRows corrected =
          RecordingSource.recordAll(
              requireNonNull(correction)
                  .subtractGroups(
                      concatenate(added),
                      aggregatePositions(deleted),
                      () -> isValid.set(false),
                      context),
              context.createReservation(),
              cache.getMaxEntryBytes());
      if (corrected == null || !isValid.get()) {
        return null;
      }
      cache.countAggregateCorrection();
      if (deletedCount >= restoredCount) {
        cache.putEntry(key, version, corrected);
      }
      return corrected;
    }

    private BatchSource aggregatePositions(Map<SplittableScan.Part, PositionSet> positions) {
      return ScanAggregation.create(entryAggregation.aggregate(), false, context)
          .aggregateScans(List.of(() -> shardScan.openPositions(positions)));
    }

    private BatchSource openEntry(RecordedRows rows) {
      return rows.openReader(entryAggregation.aggregate().getOutputColumns());
    }

    boolean hasFewGroups(int minRowsPerGroup) {
      return cache.getRowsPerGroup(fingerprint, rowCount) >= minRowsPerGroup;
    }

    boolean recordRequest() {
      return cache.recordRequest(
          isCorrectable() ? key.hashCode() : 31 * fingerprint.hashCode() + version.hashCode());
    }

    BatchSource aggregateSegments(boolean appliesKeyFilters) {
      return entryAggregation.aggregateScans(
          List.of(() -> shardScan.openParts(parts, appliesKeyFilters)));
    }

    BatchSource recordEntry(BatchSource groups) {
      return new RecordingSource(
          groups,
          context.createReservation(),
          cache.getMaxEntryBytes(),
          (recorded, groupCount) -> {
            cache.recordRowsPerGroup(
                fingerprint, rowCount, recorded == null ? 0 : rowCount / Math.max(1, groupCount));
            if (recorded != null) {
              cache.putEntry(key, version, recorded);
            }
          });
    }
  }

  private CachedAggregation(
      Aggregate aggregate, Scan scan, double rowsPerRun, NodeCache cache, OperatorContext context) {
    this.aggregate = aggregate;
    this.scan = scan;
    boolean readsSummaries = rowsPerRun >= SummarizedAggregation.MIN_ROWS_PER_RUN;
    this.rowsPerRun = readsSummaries ? rowsPerRun : 1;
    correction = AggregateCorrection.tryCreate(aggregate);
    uncachedAggregation = ScanAggregation.create(aggregate, readsSummaries, context);
    entryAggregation =
        correction == null
            ? uncachedAggregation
            : ScanAggregation.create(correction.getStoredAggregate(), readsSummaries, context);
    this.cache = cache;
    this.context = context;
    this.fingerprint =
        AggregateFingerprint.compute(
            scan,
            ScanAggregation.listOperators(aggregate),
            aggregate,
            context.getEvaluationContext());
  }

  /**
   * Returns the operator for {@code aggregate}, or null if caching does not apply. {@code
   * shardScans} starts this worker's scans.
   *
   * @param rowsPerRun by how much key summaries reduce the scan's rows
   */
  public static @Nullable BatchSource tryCreate(
      Aggregate aggregate,
      Function<Scan, List<Supplier<BatchSource>>> shardScans,
      double rowsPerRun,
      NodeCache cache,
      OperatorContext context) {
    Scan scan = findScan(aggregate);
    if (scan == null) {
      return null;
    }
    CachedAggregation aggregation =
        new CachedAggregation(aggregate, scan, rowsPerRun, cache, context);
    List<BatchSource> openScans = new ArrayList<>();
    return Concatenation.defer(
        () -> {
          shardScans.apply(scan).forEach(shardScan -> openScans.add(shardScan.get()));
          return aggregation.aggregateScans(openScans);
        },
        () -> openScans.forEach(BatchSource::close));
  }

  /** Returns the scan that {@code aggregate} reads, or null if caching does not apply. */
  static @Nullable Scan findScan(Aggregate aggregate) {
    List<PlanNode> operators = ScanAggregation.listOperators(aggregate);
    PlanNode lowest = operators.isEmpty() ? aggregate : operators.getFirst();
    return lowest.getInputs().getFirst() instanceof Scan scan
            && scan.table().distribution() != TableDistribution.VIRTUAL
            && aggregate.aggregates().stream().allMatch(call -> call.findMergingName() != null)
            && Repeatability.isRepeatable(scan.filter())
            && operators.stream()
                .flatMap(operator -> NodeExpressions.getExpressions(operator).stream())
                .allMatch(Repeatability::isRepeatable)
        ? scan
        : null;
  }

  private BatchSource aggregateScans(List<BatchSource> scans) {
    Cover cover = new Cover();
    for (BatchSource shardScan : scans) {
      // Entries ignore runtime filters, which does not pay in a search for a few keys.
      if (shardScan instanceof SplittableScan splittable && !splittable.searchesJoinKeys()) {
        splittable.detachParts(MIN_SEGMENT_ROW_COUNT).stream()
            .collect(
                Collectors.groupingBy(
                    part -> part.isTransient() ? 2 : part.hasDeleteMarks() ? 1 : 0))
            .values()
            .forEach(parts -> coverList(new Span(splittable, parts), cover));
      }
    }
    // Returning some groups twice is cheaper than merging all groups if they are only those of the
    // recent rows, or if a join drops most groups.
    boolean mayRepeatGroups =
        aggregate.isPartial()
            && !aggregate.keys().isEmpty()
            && (scan.runtimeFilters().isEmpty()
                ? cover.partials().size() == 1 && cover.rows().isEmpty()
                : cover.partials().size() <= 3 * scans.size());
    // The scans come last, because closing one invalidates its parts.
    scans.forEach(remaining -> cover.rows().add(() -> remaining));
    return mayRepeatGroups
        ? readCover(cover, uncachedAggregation)
        : mergeCover(cover, uncachedAggregation);
  }

  private void coverList(Span list, Cover cover) {
    Supplier<BatchSource> entry = list.findEntry(() -> buildList(list));
    if (entry != null) {
      cover.partials().add(entry);
    } else if (list.parts.size() > MAX_SHORT_LIST_LENGTH) {
      coverLongList(list, cover);
    } else if (list.hasFewGroups(
            scan.runtimeFilters().isEmpty()
                ? MIN_ROWS_PER_LIST_GROUP
                : MIN_ROWS_PER_UNFILTERED_GROUP)
        && list.recordRequest()) {
      cover.partials().add(() -> list.recordEntry(buildList(list)));
    } else {
      coverSegments(list, true, cover);
    }
  }

  private BatchSource buildList(Span list) {
    Cover cover = new Cover();
    if (list.parts.size() > MAX_SHORT_LIST_LENGTH) {
      var _ = coverRuns(list, false, cover);
    } else {
      coverSegments(list, false, cover);
    }
    return mergeCover(cover, entryAggregation);
  }

  private void coverLongList(Span list, Cover cover) {
    Cover runs = new Cover();
    if (coverRuns(list, true, runs) && list.hasFewGroups(MIN_ROWS_PER_LIST_GROUP)) {
      cover.partials().add(() -> list.recordEntry(mergeCover(runs, entryAggregation)));
    } else {
      cover.partials().addAll(runs.partials());
    }
  }

  /** Returns whether every run has an entry. */
  private boolean coverRuns(Span list, boolean appliesKeyFilters, Cover runs) {
    boolean isEveryRunCached = true;
    for (int start = 0, end = 1; end <= list.parts.size(); end++) {
      if (end == list.parts.size()
          || VectorHasher.hashLong(list.parts.get(end - 1).getSegmentId()) % MEAN_RUN_LENGTH == 0) {
        Span run = new Span(list.shardScan, list.parts.subList(start, end));
        Supplier<BatchSource> entry = run.findEntry(() -> run.aggregateSegments(false));
        isEveryRunCached &= entry != null;
        runs.partials().add(entry != null ? entry : () -> buildRun(run, appliesKeyFilters));
        start = end;
      }
    }
    return isEveryRunCached;
  }

  private BatchSource buildRun(Span run, boolean appliesKeyFilters) {
    return run.hasFewGroups(MIN_ROWS_PER_LIST_GROUP)
        ? run.recordEntry(run.aggregateSegments(false))
        : run.aggregateSegments(appliesKeyFilters);
  }

  private void coverSegments(Span list, boolean appliesKeyFilters, Cover cover) {
    List<SplittableScan.Part> uncached = new ArrayList<>();
    for (SplittableScan.Part part : list.parts) {
      Span segment = new Span(list.shardScan, List.of(part));
      if (list.parts.size() == 1
          || !segment.hasFewGroups((int) (MIN_ROWS_PER_MERGED_GROUP * rowsPerRun))) {
        uncached.add(part);
        continue;
      }
      Supplier<BatchSource> entry = segment.findEntry(() -> segment.aggregateSegments(false));
      if (entry != null) {
        cover.partials().add(entry);
      } else if (segment.recordRequest()) {
        cover.partials().add(() -> segment.recordEntry(segment.aggregateSegments(false)));
      } else {
        uncached.add(part);
      }
    }
    if (!uncached.isEmpty()) {
      cover.rows().add(() -> list.shardScan.openParts(uncached, appliesKeyFilters));
    }
  }

  /** Returns groups with the columns of {@code target}, which may repeat. */
  private BatchSource readCover(Cover cover, ScanAggregation target) {
    List<Supplier<BatchSource>> sources = new ArrayList<>();
    sources.add(
        () ->
            MapOperator.selectColumns(
                concatenate(cover.partials()),
                entryAggregation.aggregate().getOutputColumns(),
                target.aggregate().getOutputColumns()));
    if (!cover.rows().isEmpty()) {
      sources.add(() -> target.aggregateScans(cover.rows()));
    }
    return concatenate(sources);
  }

  private static BatchSource concatenate(List<Supplier<BatchSource>> sources) {
    Iterator<Supplier<BatchSource>> remaining = sources.iterator();
    return new Concatenation(() -> remaining.hasNext() ? remaining.next().get() : null, () -> {});
  }

  private BatchSource mergeCover(Cover cover, ScanAggregation target) {
    BatchSource partials = readCover(cover, target);
    return cover.partials().isEmpty() ? partials : target.mergeGroups(partials);
  }
}
