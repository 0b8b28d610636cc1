package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation over projections and filters of a scan, computed by merging cached results.
 *
 * <p>A shard's segments form two lists: those that writes change, and the others. An entry covers a
 * whole list, a <em>run</em> of a long list, or one segment of a short list. The ids of the
 * segments decide where runs end, so a changed segment or a moved window affects only its own run.
 * A miss costs more than no cache, so an entry is built on its second request, and only if entries
 * of its size have had few enough groups. Runs are built at once.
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

  private final Aggregate aggregate;
  private final Scan scan;
  private final List<PlanNode> operators;
  private final NodeCache cache;
  private final OperatorContext context;
  private final AggregateFingerprint fingerprint;

  /** {@code parts} omit the visibility, so that an entry replaces the one from before a delete. */
  private record EntryKey(AggregateFingerprint fingerprint, List<SplittableScan.PartKey> parts) {}

  /**
   * The sources that together cover some segments: partial results, and rows that are not
   * aggregated yet.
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

    @Nullable Supplier<BatchSource> findEntry() {
      RecordedRows cached = cache.findRows(key, version);
      if (cached == null) {
        return null;
      }
      cache.countAggregateHit();
      return () -> cached.openReader(aggregate.getOutputColumns());
    }

    boolean hasFewGroups(int minRowsPerGroup) {
      return cache.getRowsPerGroup(fingerprint, rowCount) >= minRowsPerGroup;
    }

    boolean recordRequest() {
      return cache.recordRequest(31 * fingerprint.hashCode() + version.hashCode());
    }

    BatchSource aggregateSegments(boolean appliesKeyFilters) {
      return aggregateRows(shardScan.openParts(parts, appliesKeyFilters));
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
              cache.putRows(
                  key,
                  version,
                  version.stream().mapToLong(SplittableScan.PartKey::estimateBytes).sum(),
                  recorded);
            }
          });
    }
  }

  private CachedAggregation(
      Aggregate aggregate,
      Scan scan,
      List<PlanNode> operators,
      NodeCache cache,
      OperatorContext context) {
    this.aggregate = aggregate;
    this.scan = scan;
    this.operators = operators;
    this.cache = cache;
    this.context = context;
    this.fingerprint =
        AggregateFingerprint.compute(scan, operators, aggregate, context.getEvaluationContext());
  }

  /**
   * Returns the operator for {@code aggregate}, or null if caching does not apply. {@code
   * shardScans} starts this worker's scans.
   */
  public static @Nullable BatchSource tryCreate(
      Aggregate aggregate,
      Function<Scan, List<Supplier<BatchSource>>> shardScans,
      NodeCache cache,
      OperatorContext context) {
    Scan scan = findScan(aggregate);
    if (scan == null) {
      return null;
    }
    CachedAggregation aggregation =
        new CachedAggregation(aggregate, scan, listOperators(aggregate), cache, context);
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
    List<PlanNode> operators = listOperators(aggregate);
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

  /** Returns the projections and filters directly below {@code aggregate}, lowest first. */
  private static List<PlanNode> listOperators(Aggregate aggregate) {
    List<PlanNode> operators = new ArrayList<>();
    for (PlanNode node = aggregate.input();
        node instanceof Project || node instanceof Filter;
        node = node.getInputs().getFirst()) {
      operators.addFirst(node);
    }
    return operators;
  }

  private BatchSource aggregateScans(List<BatchSource> scans) {
    Cover cover = new Cover();
    for (BatchSource shardScan : scans) {
      // Entries ignore runtime filters, which does not pay in a search for a few keys.
      if (shardScan instanceof SplittableScan splittable && !splittable.searchesJoinKeys()) {
        splittable.detachParts(MIN_SEGMENT_ROW_COUNT).stream()
            .collect(Collectors.groupingBy(part -> part.hasDeleteMarks() || part.isTransient()))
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
                : cover.partials().size() <= 2 * scans.size());
    // The scans come last, because closing one invalidates its parts.
    cover.rows().add(() -> Concatenation.of(scans));
    return mayRepeatGroups ? concatenate(listPartials(cover)) : mergeCover(cover);
  }

  private void coverList(Span list, Cover cover) {
    Supplier<BatchSource> entry = list.findEntry();
    if (entry != null) {
      cover.partials().add(entry);
    } else if (list.parts.size() > MAX_SHORT_LIST_LENGTH) {
      coverLongList(list, cover);
    } else if (list.hasFewGroups(
            scan.runtimeFilters().isEmpty()
                ? MIN_ROWS_PER_LIST_GROUP
                : MIN_ROWS_PER_UNFILTERED_GROUP)
        && list.recordRequest()) {
      Cover segments = new Cover();
      coverSegments(list, false, segments);
      cover.partials().add(() -> list.recordEntry(mergeCover(segments)));
    } else {
      coverSegments(list, true, cover);
    }
  }

  private void coverLongList(Span list, Cover cover) {
    Cover runs = new Cover();
    boolean isEveryRunCached = true;
    for (int start = 0, end = 1; end <= list.parts.size(); end++) {
      if (end == list.parts.size()
          || VectorHasher.hashLong(list.parts.get(end - 1).getSegmentId()) % MEAN_RUN_LENGTH == 0) {
        Span run = new Span(list.shardScan, list.parts.subList(start, end));
        Supplier<BatchSource> entry = run.findEntry();
        isEveryRunCached &= entry != null;
        runs.partials().add(entry != null ? entry : () -> buildRun(run));
        start = end;
      }
    }
    if (isEveryRunCached && list.hasFewGroups(MIN_ROWS_PER_LIST_GROUP)) {
      cover.partials().add(() -> list.recordEntry(mergeCover(runs)));
    } else {
      cover.partials().addAll(runs.partials());
    }
  }

  private BatchSource buildRun(Span run) {
    return run.hasFewGroups(MIN_ROWS_PER_LIST_GROUP)
        ? run.recordEntry(run.aggregateSegments(false))
        : run.aggregateSegments(true);
  }

  private void coverSegments(Span list, boolean appliesKeyFilters, Cover cover) {
    List<SplittableScan.Part> uncached = new ArrayList<>();
    for (SplittableScan.Part part : list.parts) {
      Span segment = new Span(list.shardScan, List.of(part));
      Supplier<BatchSource> entry = segment.findEntry();
      if (list.parts.size() == 1 || !segment.hasFewGroups(MIN_ROWS_PER_MERGED_GROUP)) {
        uncached.add(part);
      } else if (entry != null) {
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

  private List<Supplier<BatchSource>> listPartials(Cover cover) {
    List<Supplier<BatchSource>> partials = new ArrayList<>(cover.partials());
    if (!cover.rows().isEmpty()) {
      partials.add(() -> aggregateRows(concatenate(cover.rows())));
    }
    return partials;
  }

  private static BatchSource concatenate(List<Supplier<BatchSource>> sources) {
    Iterator<Supplier<BatchSource>> remaining = sources.iterator();
    return new Concatenation(() -> remaining.hasNext() ? remaining.next().get() : null, () -> {});
  }

  private BatchSource aggregateRows(BatchSource rows) {
    EvaluationContext evaluation = context.getEvaluationContext();
    BatchSource source = rows;
    List<Column> layout = scan.getOutputColumns();
    for (PlanNode operator : operators) {
      source =
          operator instanceof Project project
              ? MapOperator.createProjection(source, layout, project.assignments(), evaluation)
              : MapOperator.createFilter(
                  source, layout, ((Filter) operator).predicate(), layout, evaluation);
      layout = operator.getOutputColumns();
    }
    return AggregateOperator.create(aggregate, source, context);
  }

  private BatchSource mergeCover(Cover cover) {
    BatchSource partials = concatenate(listPartials(cover));
    if (cover.partials().isEmpty()) {
      return partials;
    }
    List<AggregateCall> calls =
        aggregate.aggregates().stream()
            .map(
                call ->
                    new AggregateCall(
                        call.output(),
                        requireNonNull(call.findMergingName()),
                        List.of(call.output())))
            .toList();
    // Never partial: that would pass groups through unmerged, because the first segment's groups
    // are all new.
    return AggregateOperator.create(
        new Aggregate(aggregate, aggregate.keys(), calls, false), partials, context);
  }
}
