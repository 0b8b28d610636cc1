package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
  // A node that has evicted the template gets its request again.
  private static final long MAX_TRIPS_PER_REQUEST = 2;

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
   * Groups the shards of each node into at most one worker per core, unless {@code plan} has
   * several workers per shard. The shards that it splits are also read by their replicas that pass
   * {@code isHealthy}.
   */
  public static WorkerLayout buildLayout(
      PhysicalPlan plan,
      QueryTopology topology,
      Map<Integer, List<Integer>> shardsByNode,
      IntUnaryOperator coreCounts,
      IntPredicate isHealthy,
      int coordinatorNodeId) {
    List<WorkerLayout.Worker> workers = new ArrayList<>();
    shardsByNode.forEach(
        (nodeId, shardIds) -> {
          if (plan.workersPerShard() > 1) {
            shardIds.forEach(
                id ->
                    workers.addAll(
                        Collections.nCopies(
                            plan.workersPerShard(), new WorkerLayout.Worker(nodeId, List.of(id)))));
            return;
          }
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
    for (int shardId : listSplitShardIds(plan.root(), topology)) {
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
        plan.workersPerShard(),
        SplitShards.assignReaders(workers, splitReplicas));
  }

  /**
   * Returns whether {@code layout}, which another plan was run on, divides shards as {@code plan}
   * needs.
   */
  public static boolean isSuitable(WorkerLayout layout, PhysicalPlan plan, QueryTopology topology) {
    return layout.workersPerShard() == plan.workersPerShard()
        && layout
            .splitShards()
            .readers()
            .keySet()
            .equals(Set.copyOf(listSplitShardIds(plan.root(), topology)));
  }

  /**
   * Returns the most round trips that one execution of {@code request} can take, whichever replicas
   * run it and whatever is cached.
   */
  public static long computeRoundTripBound(QueryRequest request, QueryTopology topology) {
    PlanNode root = request.plan().root();
    int shardCount = topology.replicaNodeIds().size();
    int extraReaderCount =
        listSplitShardIds(root, topology).stream()
            .mapToInt(shardId -> topology.getReplicaNodeIds(shardId).size() - 1)
            .sum();
    int workerCount = shardCount * request.plan().workersPerShard() + extraReaderCount;
    int nodeCount = Math.min(shardCount + extraReaderCount, Math.max(1, topology.nodeCount()));
    long streamCount = 0;
    for (Fragment fragment : Fragment.collectFragments(root)) {
      streamCount += fragment.getMaxStreamCount(workerCount, nodeCount, request.forwarding());
    }
    for (Exchange fetch : request.plan().listFetches()) {
      // Each shard may need a fetch request, and then the request and the stream of a query.
      streamCount +=
          (2L * MAX_TRIPS_PER_REQUEST + 1)
              * new FetchKeys(fetch, _ -> null, request.shardCount()).getShardIds().size();
    }
    int schedulerCount = topology.usesSharedScheduler() || request.usesSubplanCache() ? 1 : 0;
    int checkCount = request.usesSubplanCache() ? nodeCount : 0;
    return streamCount + schedulerCount + checkCount + MAX_TRIPS_PER_REQUEST * nodeCount;
  }

  private static List<Integer> listSplitShardIds(PlanNode root, QueryTopology topology) {
    return SplitShards.findShardIds(root, topology.shardCount()).stream()
        .filter(topology.replicaNodeIds()::containsKey)
        .toList();
  }
}
