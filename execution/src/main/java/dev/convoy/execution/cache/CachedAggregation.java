package dev.convoy.execution.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.operator.BatchSlicer;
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
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.function.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation over projections and filters of a scan, computed by merging cached results per
 * segment. The merged result of a shard's segments without deletes is cached too, so a repeated
 * window costs one entry.
 */
public final class CachedAggregation {
  private static final int MIN_SEGMENT_ROW_COUNT = 1 << 13;
  // Merging a group costs about as much as aggregating this many rows.
  private static final int MIN_ROWS_PER_GROUP = 3;
  // Cached results ignore runtime filters, so they have to save more.
  private static final int MIN_ROWS_PER_GROUP_WITH_RUNTIME_FILTERS = 5;
  private static final int PART_KEY_BYTES = 256;

  private final Aggregate aggregate;
  private final Scan scan;
  private final List<PlanNode> operators;
  private final AggregateCache cache;
  private final OperatorContext context;
  private final AggregateFingerprint fingerprint;
  // Set once a segment was read with runtime filters. Merged results are then incomplete.
  private boolean isBypassed;

  private record EntryKey(AggregateFingerprint fingerprint, List<SplittableScan.PartKey> parts) {
    long estimateBytes() {
      return parts.stream()
          .mapToLong(
              part ->
                  PART_KEY_BYTES
                      + 4L * part.deletedPositions().capacity()
                      + part.valueSets().values().stream().mapToLong(ValueSet::getByteCount).sum())
          .sum();
    }
  }

  private CachedAggregation(
      Aggregate aggregate,
      Scan scan,
      List<PlanNode> operators,
      AggregateCache cache,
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
      AggregateCache cache,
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
    if (cache.isBypassed(aggregation.fingerprint)) {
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
    List<Supplier<BatchSource>> partials = new ArrayList<>();
    for (BatchSource shardScan : scans) {
      if (shardScan instanceof SplittableScan splittable) {
        addPartials(splittable.detachParts(MIN_SEGMENT_ROW_COUNT), partials);
      }
    }
    if (partials.isEmpty()) {
      return aggregateRows(Concatenation.of(scans));
    }
    // Last, because closing a scan invalidates its parts.
    partials.add(() -> aggregateRows(Concatenation.of(scans)));
    return mergePartials(partials);
  }

  private void addPartials(List<SplittableScan.Part> parts, List<Supplier<BatchSource>> partials) {
    List<SplittableScan.PartKey> stableKeys = new ArrayList<>();
    List<Supplier<BatchSource>> stablePartials = new ArrayList<>();
    for (SplittableScan.Part part : parts) {
      SplittableScan.PartKey key = part.getKey();
      boolean isStable = key.deletedPositions().capacity() == 0;
      (isStable ? stablePartials : partials).add(() -> readPart(part, key));
      if (isStable) {
        stableKeys.add(key);
      }
    }
    if (stablePartials.size() == 1) {
      partials.addAll(stablePartials);
    } else if (!stablePartials.isEmpty()) {
      partials.add(
          () ->
              readEntry(
                  new EntryKey(fingerprint, stableKeys),
                  () -> mergePartials(stablePartials),
                  Long.MAX_VALUE));
    }
  }

  private BatchSource readPart(SplittableScan.Part part, SplittableScan.PartKey key) {
    if (isBypassed) {
      return aggregateRows(part.open(true));
    }
    int maxGroupCount =
        part.getStoredRowCount()
            / (fingerprint.hasRuntimeFilters()
                ? MIN_ROWS_PER_GROUP_WITH_RUNTIME_FILTERS
                : MIN_ROWS_PER_GROUP);
    return readEntry(
        new EntryKey(fingerprint, List.of(key)),
        () -> aggregateRows(part.open(false)),
        maxGroupCount);
  }

  private BatchSource readEntry(
      EntryKey key, Supplier<BatchSource> computation, long maxGroupCount) {
    List<Batch> cached = cache.findBatches(key);
    if (cached != null) {
      return Concatenation.of(cached.stream().<BatchSource>map(BatchSlicer::new).toList());
    }
    return new RecordingSource(
        computation.get(),
        context.createReservation(),
        cache.getMaxEntryBytes(),
        (batches, groupCount, byteCount) -> {
          if (groupCount > maxGroupCount) {
            isBypassed = true;
            cache.bypass(fingerprint);
          }
          if (batches != null && !isBypassed) {
            cache.putBatches(key, batches, byteCount + key.estimateBytes());
          }
        });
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
    Iterator<Supplier<BatchSource>> remaining = partials.iterator();
    // Never partial: that would pass groups through unmerged, because the first segment's groups
    // are all new.
    return AggregateOperator.create(
        new Aggregate(aggregate, aggregate.keys(), calls, false),
        new Concatenation(() -> remaining.hasNext() ? remaining.next().get() : null, () -> {}),
        context);
  }
}
