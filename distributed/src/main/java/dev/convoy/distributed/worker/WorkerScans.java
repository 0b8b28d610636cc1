package dev.convoy.distributed.worker;

import dev.convoy.distributed.cache.SummarizedAggregation;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.sort.TopKeyBound;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.plan.node.SortKey;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.SummaryScan;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Creates the scans of one worker, with the filters and the order that their consumers ask for. */
final class WorkerScans {
  private final WorkerState.NodeState node;
  private final int workerIndex;
  private final Set<Scan> reversedScans =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
  private final Map<PlanNode, TopKeyBound> scanBounds =
      Collections.synchronizedMap(new IdentityHashMap<>());

  WorkerScans(WorkerState.NodeState node, int workerIndex) {
    this.node = node;
    this.workerIndex = workerIndex;
  }

  /** Lets {@code input}, if it is a scan, skip the rows beyond {@code bound}. */
  void setBound(PlanNode input, TopKeyBound bound) {
    scanBounds.put(input, bound);
  }

  /**
   * Prepares the scan under {@code input} for an operator that keeps the first rows in {@code
   * order}. Values tend to grow with the age of a table, so for a descending order the newest
   * segments come first, and most later rows fail one comparison.
   */
  void orderScan(PlanNode input, List<SortKey> order) {
    PlanNode source = input;
    while (source instanceof Project || source instanceof Filter || source instanceof HashJoin) {
      source =
          source instanceof HashJoin join && join.buildsLeft()
              ? join.right()
              : source.getInputs().getFirst();
    }
    if (source instanceof Scan scan && !order.isEmpty() && order.getFirst().isDescending()) {
      reversedScans.add(scan);
    }
  }

  BatchSource createScan(Scan scan, OperatorContext context) {
    if (scan.table().distribution() == TableDistribution.VIRTUAL) {
      int[] ordinals = scan.ordinals().stream().mapToInt(Integer::intValue).toArray();
      BatchSource rows =
          Concatenation.defer(
              () ->
                  new BatchSlicer(node.virtualTables().apply(scan.table()).selectColumns(ordinals)),
              () -> {});
      return MapOperator.createFilter(
          rows,
          scan.columns(),
          scan.filter(),
          scan.getOutputColumns(),
          context.getEvaluationContext());
    }
    Iterator<Supplier<BatchSource>> remaining = getShardScans(scan, context).iterator();
    return new Concatenation(() -> remaining.hasNext() ? remaining.next().get() : null, () -> {});
  }

  List<Supplier<BatchSource>> getShardScans(Scan scan, OperatorContext context) {
    return node.shards()
        .getShardIds(scan, workerIndex)
        .<Supplier<BatchSource>>map(shardId -> () -> scanShard(scan, shardId, context))
        .toList();
  }

  /** Asks this worker's first shard, unless that would cost about as much as the scan. */
  double estimateRowsPerRun(SummarizedAggregation summarized, OperatorContext context) {
    if (searchesIndexKeys(summarized.scan())) {
      return SummarizedAggregation.MIN_ROWS_PER_UNCACHED_RUN;
    }
    Iterator<Integer> shardIds =
        node.shards().getShardIds(summarized.scan(), workerIndex).iterator();
    if (!shardIds.hasNext()) {
      return 0;
    }
    try (BatchSource rows = scanForRuns(summarized, shardIds.next(), context)) {
      return rows instanceof SplittableScan scan
          ? scan.estimateRowsPerRun(summarized.statistics())
          : 0;
    }
  }

  private static boolean searchesIndexKeys(Scan scan) {
    Column key = scan.table().isIndexStorage() ? scan.findShardKey() : null;
    for (Expression conjunct : Expressions.getConjuncts(scan.filter())) {
      boolean isSearch =
          conjunct instanceof InList
              || (conjunct instanceof Comparison(var operator, _, Constant _)
                  && operator == ComparisonOperator.EQUAL);
      if (isSearch && conjunct.getOperands().getFirst().equals(key)) {
        return true;
      }
    }
    return false;
  }

  BatchSource createRunScan(SummarizedAggregation summarized, OperatorContext context) {
    Iterator<Integer> shardIds =
        node.shards().getShardIds(summarized.scan(), workerIndex).iterator();
    BatchSource runs =
        new Concatenation(
            () ->
                shardIds.hasNext()
                    ? SummaryScan.open(
                        scanForRuns(summarized, shardIds.next(), context), summarized.statistics())
                    : null,
            () -> {});
    List<Column> columns = summarized.runs().columns();
    return dividesRuns(summarized)
        ? MapOperator.createFilter(
            runs,
            columns,
            node.shards().createHashFilter(summarized.scan(), workerIndex),
            columns,
            context.getEvaluationContext())
        : runs;
  }

  /**
   * Stored summaries cannot answer a scan with a filter on a hash, so the runs are filtered
   * instead.
   */
  private static boolean dividesRuns(SummarizedAggregation summarized) {
    return summarized.scan().split() instanceof ScanSplit.ByKeyHash
        && summarized.runs().columns().contains(summarized.scan().findShardKey());
  }

  private BatchSource scanForRuns(
      SummarizedAggregation summarized, int shardId, OperatorContext context) {
    Scan scan = summarized.scan();
    return dividesRuns(summarized)
        ? node.shards()
            .openWholeScan(scan, listKeyFilters(scan, context), shardId, context.getTask())
        : scanShard(scan, shardId, context);
  }

  private List<ScanRequest.ColumnKeyFilter> listKeyFilters(Scan scan, OperatorContext context) {
    List<ScanRequest.ColumnKeyFilter> keyFilters = new ArrayList<>();
    for (RuntimeFilter runtimeFilter : scan.runtimeFilters()) {
      KeyFilter filter = context.findRuntimeFilter(runtimeFilter.filterId());
      if (filter != null) {
        keyFilters.add(new ScanRequest.ColumnKeyFilter(runtimeFilter.column(), filter));
      }
    }
    TopKeyBound bound = scanBounds.get(scan);
    if (bound != null) {
      keyFilters.add(new ScanRequest.ColumnKeyFilter(bound.getSortKey().column(), bound));
    }
    return keyFilters;
  }

  private BatchSource scanShard(Scan scan, int shardId, OperatorContext context) {
    BatchSource rows =
        node.shards()
            .openScan(scan, listKeyFilters(scan, context), shardId, workerIndex, context.getTask());
    if (reversedScans.contains(scan) && rows instanceof SplittableScan splittable) {
      splittable.reverseSegments();
    }
    return rows;
  }
}
