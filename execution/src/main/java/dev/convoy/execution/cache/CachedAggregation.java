package dev.convoy.execution.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.storage.SplittableScan;
import dev.convoy.types.function.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation over projections and filters of a scan, computed by merging cached results.
 *
 * <p>An aggregation with few groups has an entry per segment, and one more that merges a shard's
 * segments without deletes, so a repeated window costs one entry. One with many groups gains little
 * from merging segments, so it has only two entries per shard: for the segments with deletes, and
 * for the others.
 */
public final class CachedAggregation {
  private static final int MIN_SEGMENT_ROW_COUNT = 1 << 13;
  // Merging a group costs about as much as aggregating four rows, so this halves the work.
  private static final int MIN_ROWS_PER_GROUP = 8;

  private final Aggregate aggregate;
  private final Scan scan;
  private final List<PlanNode> operators;
  private final NodeCache cache;
  private final OperatorContext context;
  private final AggregateFingerprint fingerprint;
  private final List<Supplier<BatchSource>> entries = new ArrayList<>();
  private final List<Supplier<BatchSource>> uncachedParts = new ArrayList<>();
  // Set once a segment was read with runtime filters. Merged results are then incomplete.
  private boolean hasFilteredPart;

  private record EntryKey(AggregateFingerprint fingerprint, List<SplittableScan.PartKey> parts) {
    long estimateBytes() {
      return parts.stream().mapToLong(SplittableScan.PartKey::estimateBytes).sum();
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
    List<PlanNode> operators = new ArrayList<>();
    PlanNode node = aggregate.input();
    for (; node instanceof Project || node instanceof Filter; node = node.getInputs().getFirst()) {
      operators.addFirst(node);
    }
    if (!(node instanceof Scan scan)
        || scan.table().distribution() == TableDistribution.VIRTUAL
        || aggregate.aggregates().stream().anyMatch(call -> call.findMergingName() == null)
        || !AggregateFingerprint.isRepeatable(scan.filter())
        || !operators.stream()
            .flatMap(operator -> NodeExpressions.getExpressions(operator).stream())
            .allMatch(AggregateFingerprint::isRepeatable)) {
      return null;
    }
    CachedAggregation aggregation =
        new CachedAggregation(aggregate, scan, operators, cache, context);
    if (aggregation.isBypassed()) {
      return null;
    }
    List<BatchSource> openScans = new ArrayList<>();
    return Concatenation.defer(
        () -> {
          shardScans.apply(scan).forEach(shardScan -> openScans.add(shardScan.get()));
          return aggregation.aggregateScans(openScans);
        },
        () -> openScans.forEach(BatchSource::close));
  }

  private BatchSource aggregateScans(List<BatchSource> scans) {
    boolean hasManyGroups = cache.hasManyGroups(fingerprint);
    for (BatchSource shardScan : scans) {
      if (shardScan instanceof SplittableScan splittable) {
        addParts(splittable.detachParts(MIN_SEGMENT_ROW_COUNT), hasManyGroups);
      }
    }
    // The scans come last, because closing one invalidates its parts.
    Supplier<BatchSource> remainder =
        () ->
            aggregateRows(
                concatenate(
                    List.of(() -> concatenate(uncachedParts), () -> Concatenation.of(scans))));
    List<Supplier<BatchSource>> partials =
        Stream.concat(entries.stream(), Stream.of(remainder)).toList();
    // Returning the few groups of the recent rows twice is cheaper than merging all groups.
    boolean mayRepeatGroups =
        aggregate.isPartial()
            && !aggregate.keys().isEmpty()
            && entries.size() == 1
            && uncachedParts.isEmpty();
    return entries.isEmpty() || mayRepeatGroups ? concatenate(partials) : mergePartials(partials);
  }

  private void addParts(List<SplittableScan.Part> parts, boolean hasManyGroups) {
    Map<Boolean, List<SplittableScan.Part>> byDeletes =
        parts.stream()
            .collect(
                Collectors.partitioningBy(part -> part.getKey().deletedPositions().capacity() > 0));
    List<SplittableScan.Part> stable = requireNonNull(byDeletes.get(false));
    List<SplittableScan.Part> changing = requireNonNull(byDeletes.get(true));
    if (hasManyGroups) {
      for (List<SplittableScan.Part> group : List.of(stable, changing)) {
        addIfRepeated(
            group,
            () ->
                readEntry(
                    group,
                    () -> aggregateRows(concatenate(openParts(group, false))),
                    Long.MAX_VALUE));
      }
      return;
    }
    changing.forEach(part -> addIfRepeated(List.of(part), () -> readPart(part)));
    List<Supplier<BatchSource>> stablePartials =
        stable.stream().<Supplier<BatchSource>>map(part -> () -> readPart(part)).toList();
    if (stable.size() > 1) {
      entries.add(() -> readEntry(stable, () -> mergePartials(stablePartials), Long.MAX_VALUE));
    } else {
      entries.addAll(stablePartials);
    }
  }

  /**
   * Uses {@code entry} only from the second request for {@code parts} on, since a miss costs more
   * than no cache.
   */
  private void addIfRepeated(List<SplittableScan.Part> parts, Supplier<BatchSource> entry) {
    if (!parts.isEmpty() && cache.recordRequest(createKey(parts))) {
      entries.add(entry);
    } else {
      uncachedParts.addAll(openParts(parts, true));
    }
  }

  private static List<Supplier<BatchSource>> openParts(
      List<SplittableScan.Part> parts, boolean appliesKeyFilters) {
    return parts.stream()
        .<Supplier<BatchSource>>map(part -> () -> part.open(appliesKeyFilters))
        .toList();
  }

  private EntryKey createKey(List<SplittableScan.Part> parts) {
    return new EntryKey(fingerprint, parts.stream().map(SplittableScan.Part::getKey).toList());
  }

  private BatchSource readPart(SplittableScan.Part part) {
    if (isBypassed()) {
      hasFilteredPart = true;
      return aggregateRows(part.open(true));
    }
    return readEntry(
        List.of(part),
        () -> aggregateRows(part.open(false)),
        part.getStoredRowCount() / MIN_ROWS_PER_GROUP);
  }

  /** Entries ignore runtime filters, which does not pay if there are many groups. */
  private boolean isBypassed() {
    return fingerprint.hasRuntimeFilters() && cache.hasManyGroups(fingerprint);
  }

  private BatchSource readEntry(
      List<SplittableScan.Part> parts, Supplier<BatchSource> computation, long maxGroupCount) {
    EntryKey key = createKey(parts);
    RecordedRows cached = cache.findRows(key);
    if (cached != null) {
      return cached.openReader(aggregate.getOutputColumns());
    }
    return new RecordingSource(
        computation.get(),
        context.createReservation(),
        cache.getMaxEntryBytes(),
        (rows, groupCount) -> {
          if (groupCount > maxGroupCount) {
            cache.markManyGroups(fingerprint);
          } else if (rows != null && !hasFilteredPart) {
            cache.putRows(key, key.estimateBytes(), rows);
          }
        });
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

  private BatchSource mergePartials(List<Supplier<BatchSource>> partials) {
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
        new Aggregate(aggregate, aggregate.keys(), calls, false), concatenate(partials), context);
  }
}
