package dev.convoy.plan.node;

import dev.convoy.plan.expression.Constant;
import dev.convoy.types.vector.ShardFunction;
import java.util.List;

/**
 * How several workers divide the rows that a scan reads from one shard. All but {@link
 * OverReplicas} occur only in a plan with several {@link PhysicalPlan#workersPerShard}.
 */
public sealed interface ScanSplit {
  /** Each worker takes every n-th segment, so equal shard keys may be on different workers. */
  record BySegments() implements ScanSplit {}

  /** A row is on the worker to which {@link Routing.Hash} would send its shard key. */
  record ByKeyHash() implements ScanSplit {}

  /** Each worker takes every n-th range of {@code rangeWidth} values of an integer shard key. */
  record ByKeyRanges(long rangeWidth) implements ScanSplit {}

  /**
   * Divides the shards that hold {@code frequentKeys} among all workers that have a replica of
   * them. Each takes every n-th range of {@code rangeWidth} row ids. Those are equal on all
   * replicas, whereas the segments differ while one replica has applied a compaction and another
   * has not. The other shards are divided {@link BySegments}.
   */
  record OverReplicas(long rangeWidth, List<Constant> frequentKeys) implements ScanSplit {
    public List<Integer> getShardIds(int shardCount) {
      return frequentKeys.stream()
          .map(key -> ShardFunction.getShardOfValue(key.type(), key.value(), shardCount))
          .distinct()
          .toList();
    }
  }
}
