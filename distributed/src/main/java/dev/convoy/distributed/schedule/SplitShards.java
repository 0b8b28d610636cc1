package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workers that share the scans of the shards that a {@link ScanSplit.OverReplicas} names.
 *
 * @param readers the worker indexes by shard, the shard's own worker included
 */
@Tag("SplitShards")
public record SplitShards(Map<Integer, List<Integer>> readers) {
  public static final SplitShards NONE = new SplitShards(Map.of());

  /** Returns the shards that a scan of {@code plan} splits. */
  static Set<Integer> findShardIds(PlanNode plan, int shardCount) {
    Set<Integer> shardIds = new TreeSet<>();
    if (plan instanceof Scan scan && scan.split() instanceof ScanSplit.OverReplicas split) {
      shardIds.addAll(split.getShardIds(shardCount));
    }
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
}
