package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/** Derives schedules, and the limit on their round trips, from a plan and a topology. No I/O. */
public final class ScheduleBuilder {
  private ScheduleBuilder() {}

  public static QuerySchedule buildSchedule(PlanNode root, WorkerLayout layout) {
    List<Fragment> fragments = Fragment.collectFragments(root);
    Map<Integer, Set<Integer>> shardIdsByNode =
        fragments.stream()
            .map(fragment -> fragment.exchange().source())
            .distinct()
            .flatMap(source -> Arrays.stream(layout.getWorkerIndexes(source)).boxed())
            .collect(
                Collectors.groupingBy(
                    layout::getNodeId,
                    Collectors.flatMapping(
                        layout::getReadShardIds, Collectors.toUnmodifiableSet())));
    return new QuerySchedule(root, List.copyOf(fragments), layout, Map.copyOf(shardIdsByNode));
  }

  /**
   * Groups the shards of each node into at most one worker per core. The shards that {@code root}
   * splits are also read by their replicas that pass {@code isHealthy}.
   */
  public static WorkerLayout buildLayout(
      PlanNode root,
      QueryTopology topology,
      Map<Integer, List<Integer>> shardsByNode,
      IntUnaryOperator coreCounts,
      IntPredicate isHealthy,
      int coordinatorNodeId) {
    List<WorkerLayout.Worker> workers = new ArrayList<>();
    shardsByNode.forEach(
        (nodeId, shardIds) -> {
          int count = Math.min(shardIds.size(), coreCounts.applyAsInt(nodeId));
          for (int i = 0; i < count; i++) {
            workers.add(
                new WorkerLayout.Worker(
                    nodeId,
                    List.copyOf(
                        shardIds.subList(
                            i * shardIds.size() / count, (i + 1) * shardIds.size() / count))));
          }
        });
    Map<Integer, List<Integer>> splitReplicas = new TreeMap<>();
    Set<Integer> nodeIds = new HashSet<>(shardsByNode.keySet());
    for (int shardId : listSplitShardIds(root, topology)) {
      List<Integer> replicas =
          topology.getReplicaNodeIds(shardId).stream().filter(isHealthy::test).toList();
      splitReplicas.put(shardId, replicas);
      for (int nodeId : replicas) {
        if (nodeIds.add(nodeId)) {
          workers.add(new WorkerLayout.Worker(nodeId, List.of()));
        }
      }
    }
    return new WorkerLayout(
        workers,
        coordinatorNodeId,
        topology.shardCount(),
        ThreadLocalRandom.current().nextInt(Math.max(1, workers.size())),
        SplitShards.assignReaders(workers, splitReplicas));
  }

  /**
   * Returns the most round trips that one execution of {@code request} can take, whichever replicas
   * run it and whatever is cached.
   */
  public static long computeRoundTripBound(QueryRequest request, QueryTopology topology) {
    PlanNode root = request.plan().root();
    int workerCount =
        topology.replicaNodeIds().size()
            + listSplitShardIds(root, topology).stream()
                .mapToInt(shardId -> topology.getReplicaNodeIds(shardId).size() - 1)
                .sum();
    int nodeCount = Math.min(workerCount, Math.max(1, topology.nodeCount()));
    long streamCount = 0;
    for (Fragment fragment : Fragment.collectFragments(root)) {
      streamCount += fragment.getMaxStreamCount(workerCount, nodeCount);
    }
    int schedulerCount = topology.usesSharedScheduler() || request.usesSubplanCache() ? 1 : 0;
    int checkCount = request.usesSubplanCache() ? nodeCount : 0;
    return streamCount + schedulerCount + checkCount + nodeCount;
  }

  private static List<Integer> listSplitShardIds(PlanNode root, QueryTopology topology) {
    return SplitShards.findShardIds(root, topology.shardCount()).stream()
        .filter(topology.replicaNodeIds()::containsKey)
        .toList();
  }
}
