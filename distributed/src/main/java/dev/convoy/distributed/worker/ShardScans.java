package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.execution.OperatorScanTask;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.ScanTask;
import dev.convoy.storage.scan.SplittableScan;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The open replicas of one attempt on one node, and each worker's share of their rows. */
final class ShardScans {
  private static final Column ROW_ID = new Column(-1, "row_id", SqlType.BIGINT);

  private final WorkerLayout layout;
  private final EvaluationContext context;
  private final Map<Integer, CompletableFuture<TableReader>> readers = new ConcurrentHashMap<>();
  // A compaction may replace segments at any time, so the workers divide those of one open scan.
  private final IdentityHashMap<Scan, Map<Integer, BatchSource>> sharedScans =
      new IdentityHashMap<>();

  ShardScans(WorkerLayout layout, EvaluationContext context) {
    this.layout = layout;
    this.context = context;
  }

  /** A failure is raised by the first scan of the shard. */
  void openShard(int shardId, byte[] readToken, ShardOpener opener) {
    readers.put(
        shardId, CompletableFuture.allOf().thenCompose(_ -> opener.openShard(shardId, readToken)));
  }

  void addReader(int shardId, TableReader reader) {
    readers.put(shardId, CompletableFuture.completedFuture(reader));
  }

  boolean areAllOpen() {
    return readers.values().stream().allMatch(CompletableFuture::isDone);
  }

  /** Returns the shards from which {@code scan} reads on one worker. */
  Stream<Integer> getShardIds(Scan scan, int workerIndex) {
    if (scan.table().distribution() == TableDistribution.REPLICATED) {
      // Every shard has a whole copy.
      return layout.getReadShardIds(workerIndex).limit(1);
    }
    return scan.split() instanceof ScanSplit.OverReplicas
        ? layout.getReadShardIds(workerIndex)
        : layout.workers().get(workerIndex).shardIds().stream();
  }

  /** Returns the rows of {@code shardId} that belong to one worker. */
  BatchSource openScan(
      Scan scan,
      List<ScanRequest.ColumnKeyFilter> keyFilters,
      int shardId,
      int workerIndex,
      TaskContext task) {
    TableReader reader = task.await(requireNonNull(readers.get(shardId)));
    ScanRequest request = ScanRequest.create(scan, keyFilters, context);
    ScanTask scanTask = new OperatorScanTask(task);
    int shareCount = layout.workersPerShard();
    int shareIndex = layout.getShareIndex(workerIndex);
    List<Integer> replicaReaders = layout.splitShards().readers().getOrDefault(shardId, List.of());
    ScanSplit split = scan.split();
    if (split == null || (shareCount == 1 && replicaReaders.size() <= 1)) {
      if (shareCount > 1 && scan.table().distribution() == TableDistribution.SHARDED) {
        throw new IllegalArgumentException(
            "the scan of " + scan.table().name() + " has no split for " + shareCount + " workers");
      }
      return reader.scan(request, scanTask);
    }
    return switch (split) {
      case ScanSplit.OverReplicas replicas when !replicaReaders.isEmpty() -> {
        Ranges ranges =
            new Ranges(
                replicas.rangeWidth(), replicaReaders.size(), replicaReaders.indexOf(workerIndex));
        yield reader.scan(selectRanges(addRowId(scan), keyFilters, ROW_ID, ranges), scanTask);
      }
      case ScanSplit.ByKeyRanges(long rangeWidth) -> {
        Ranges ranges = new Ranges(rangeWidth, shareCount, shareIndex);
        yield reader.scan(
            selectRanges(scan, keyFilters, requireNonNull(scan.findShardKey()), ranges), scanTask);
      }
      case ScanSplit.ByKeyHash _ ->
          reader.scan(selectRows(scan, keyFilters, createHashFilter(scan, workerIndex)), scanTask);
      case ScanSplit.OverReplicas _, ScanSplit.BySegments _ -> {
        if (task.callWithoutYielding(() -> getSharedScan(scan, shardId, reader))
            instanceof SplittableScan shared) {
          yield shared.openShare(request, scanTask, shareIndex, shareCount);
        }
        // The uncommitted rows of the reader's own transaction cannot be divided.
        yield shareIndex == 0 ? reader.scan(request, scanTask) : Concatenation.of(List.of());
      }
    };
  }

  /** Returns the rows of {@code shardId}, whatever the split of {@code scan}. */
  BatchSource openWholeScan(
      Scan scan, List<ScanRequest.ColumnKeyFilter> keyFilters, int shardId, TaskContext task) {
    return task.await(requireNonNull(readers.get(shardId)))
        .scan(ScanRequest.create(scan, keyFilters, context), new OperatorScanTask(task));
  }

  /**
   * Returns the condition of {@link ScanSplit.ByKeyHash} for one worker. It tests the share and not
   * the shard, because an index has a spread key on all shards.
   */
  Expression createHashFilter(Scan scan, int workerIndex) {
    Column key = requireNonNull(scan.findShardKey());
    int shareCount = layout.workersPerShard();
    int bucketCount = layout.shardCount() * shareCount;
    return testBucket(
        new ExpressionFactory(context)
            .createCall(
                "hash_bucket", List.of(key, toConstant(bucketCount), toConstant(shareCount))),
        ShardFunction.getShardOfValue(key.type(), null, bucketCount) % shareCount,
        layout.getShareIndex(workerIndex));
  }

  /** Call it after all tasks have ended. */
  synchronized void close() {
    sharedScans.values().forEach(scans -> scans.values().forEach(BatchSource::close));
  }

  private synchronized BatchSource getSharedScan(Scan scan, int shardId, TableReader reader) {
    return sharedScans
        .computeIfAbsent(scan, _ -> new HashMap<>())
        .computeIfAbsent(shardId, _ -> reader.scan(ScanRequest.create(scan, List.of(), context)));
  }

  private static Scan addRowId(Scan scan) {
    return new Scan(
        scan.table(),
        ImmutableLists.concatenate(scan.columns(), List.of(ROW_ID)),
        Stream.concat(scan.ordinals().stream(), Stream.of(TableDescriptor.ROW_ID_ORDINAL)).toList(),
        scan.outputCount(),
        scan.filter(),
        scan.runtimeFilters());
  }

  /** NULL belongs to the first share. */
  private ScanRequest selectRanges(
      Scan scan, List<ScanRequest.ColumnKeyFilter> keyFilters, Column column, Ranges ranges) {
    List<ScanRequest.ColumnKeyFilter> filters = new ArrayList<>(keyFilters);
    // A key filter rejects NULL.
    if (ranges.shareIndex() > 0
        || column.equals(ROW_ID)
        || !scan.table().columns().get(scan.table().shardKey()).isNullable()) {
      filters.add(new ScanRequest.ColumnKeyFilter(column, ranges));
    }
    Expression bucket =
        new ExpressionFactory(context)
            .createCall(
                "position_bucket",
                List.of(column, toConstant(ranges.width()), toConstant(ranges.shareCount())));
    return selectRows(scan, filters, testBucket(bucket, 0, ranges.shareIndex()));
  }

  private static Expression testBucket(Expression bucket, int nullBucket, int selectedBucket) {
    Expression isSelected =
        new Comparison(ComparisonOperator.EQUAL, bucket, toConstant(selectedBucket));
    return nullBucket == selectedBucket
        ? new Coalesce(List.of(isSelected, Constant.TRUE))
        : isSelected;
  }

  private ScanRequest selectRows(
      Scan scan, List<ScanRequest.ColumnKeyFilter> keyFilters, Expression conjunct) {
    PlanNode selected =
        NodeExpressions.mapExpressions(
            scan, filter -> Expressions.createConjunction(List.of(filter, conjunct)));
    return ScanRequest.create((Scan) selected, keyFilters, context);
  }

  private static Constant toConstant(long value) {
    return new Constant(SqlType.BIGINT, value);
  }

  /**
   * Every {@code shareCount}-th range of values. As a key filter it only skips blocks; a predicate
   * decides on rows.
   */
  private record Ranges(long width, int shareCount, int shareIndex) implements KeyFilter {
    @Override
    public boolean mayOverlap(long minimum, long maximum) {
      long first = Math.floorDiv(minimum, width);
      return Math.floorMod(shareIndex - first, shareCount) <= Math.floorDiv(maximum, width) - first;
    }

    @Override
    public int selectRows(Vector keys, int[] rows) {
      for (int row = 0; row < keys.getRowCount(); row++) {
        rows[row] = row;
      }
      return keys.getRowCount();
    }
  }
}
