package dev.convoy.distributed.schedule;

import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.storage.ScanRequest;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.EvaluationContext;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workers that share the scans of the shards that a {@link ScanSplit} names.
 *
 * @param readers the worker indexes by shard, the shard's own worker included
 */
public record SplitShards(Map<Integer, List<Integer>> readers) {
  public static final SplitShards NONE = new SplitShards(Map.of());

  /** Returns the shards that a scan of {@code plan} splits. */
  static Set<Integer> findShardIds(PlanNode plan, int shardCount) {
    ScanSplit split = plan instanceof Scan scan ? ScanSplit.find(scan) : null;
    Set<Integer> shardIds =
        new TreeSet<>(split == null ? List.of() : split.getShardIds(shardCount));
    plan.getInputs().forEach(input -> shardIds.addAll(findShardIds(input, shardCount)));
    return shardIds;
  }

  /** Assigns each shard to its own worker, and to all workers on its {@code replicaNodeIds}. */
  static SplitShards assignReaders(
      List<WorkerLayout.Worker> workers, Map<Integer, List<Integer>> replicaNodeIds) {
    Map<Integer, List<Integer>> readers = new TreeMap<>();
    replicaNodeIds.forEach(
        (shardId, nodeIds) ->
            readers.put(
                shardId,
                IntStream.range(0, workers.size())
                    .filter(
                        index ->
                            nodeIds.contains(workers.get(index).nodeId())
                                || workers.get(index).shardIds().contains(shardId))
                    .boxed()
                    .toList()));
    return new SplitShards(readers);
  }

  /** Returns the split shards of which {@code workerIndex} reads a part. */
  Stream<Integer> getShardIds(int workerIndex) {
    return readers.entrySet().stream()
        .filter(entry -> entry.getValue().contains(workerIndex))
        .map(Map.Entry::getKey);
  }

  /**
   * Returns the request for the part of {@code shardId} that {@code workerIndex} reads. {@code
   * request} is that of the whole {@code scan}.
   */
  public ScanRequest restrictRequest(
      ScanRequest request, Scan scan, ScanSplit split, int shardId, int workerIndex) {
    List<Integer> workers = readers.getOrDefault(shardId, List.of(workerIndex));
    RowIdRanges ranges =
        new RowIdRanges(split.rangeWidth(), workers.size(), workers.indexOf(workerIndex));
    boolean isDivided = workers.size() > 1;
    return new ScanRequest(
        request.table(),
        request.columns(),
        request.ordinals(),
        request.outputCount(),
        ScanSplit.replaceSplit(
            scan,
            isDivided ? ranges.createPredicate(split.rowId(), request.context()) : Constant.TRUE),
        isDivided
            ? Stream.concat(
                    request.keyFilters().stream(),
                    Stream.of(new ScanRequest.ColumnKeyFilter(split.rowId(), ranges)))
                .toList()
            : request.keyFilters(),
        request.context());
  }

  /**
   * Every {@code partCount}-th range of row ids. As a key filter it only skips blocks; the
   * predicate decides on rows.
   */
  private record RowIdRanges(long width, int partCount, int partIndex) implements KeyFilter {
    Expression createPredicate(Column rowId, EvaluationContext context) {
      return new Comparison(
          ComparisonOperator.EQUAL,
          new ExpressionFactory(context)
              .createCall(
                  "position_bucket",
                  List.of(
                      rowId,
                      new Constant(SqlType.BIGINT, width),
                      new Constant(SqlType.BIGINT, (long) partCount))),
          new Constant(SqlType.BIGINT, (long) partIndex));
    }

    @Override
    public boolean mayOverlap(long minimum, long maximum) {
      long first = Math.floorDiv(minimum, width);
      return Math.floorMod(partIndex - first, partCount) <= Math.floorDiv(maximum, width) - first;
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
