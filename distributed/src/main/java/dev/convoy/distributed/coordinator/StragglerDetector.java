package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.worker.AttemptStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the few nodes that hold up a late attempt, by rounds of status requests. In a plan with
 * exchanges all nodes wait for a straggler, so missing reports do not identify it. Thread-safe.
 */
final class StragglerDetector {
  private static final int MIN_NODES_PER_SLOW_NODE = 8;
  private static final int MAX_SLOW_NODE_COUNT = 2;

  private final int nodeCount;
  private final IntConsumer statusRequester;
  private final IntConsumer prober;
  private final Map<Integer, AttemptStatus.State> states = new HashMap<>();
  private int tickCount;
  private int nextRoundTick;
  private int timeoutTick = Integer.MAX_VALUE;

  /** {@code prober} gets each silent node, so that the transport can declare it unreachable. */
  StragglerDetector(
      int nodeCount, long typicalLatencyNanos, IntConsumer statusRequester, IntConsumer prober) {
    this.nodeCount = nodeCount;
    this.statusRequester = statusRequester;
    this.prober = prober;
    // A round takes two messages per node, so most attempts should end before their first.
    nextRoundTick =
        Math.clamp(
            2 * typicalLatencyNanos / SchedulingConfig.TICK_NANOS,
            SchedulingConfig.MIN_STATUS_DELAY_TICKS,
            SchedulingConfig.MAX_STATUS_DELAY_TICKS);
  }

  /** Nodes that are silent or behind, and nodes that alone are still computing. */
  record Stragglers(Set<Integer> stalledNodeIds, Set<Integer> slowNodeIds) {
    static final Stragglers NONE = new Stragglers(Set.of(), Set.of());
  }

  synchronized void acceptStatus(int nodeId, AttemptStatus.State state) {
    states.put(nodeId, state);
  }

  /** Returns whether a node was computing in the latest round. */
  synchronized boolean hasRunningNode() {
    return states.containsValue(AttemptStatus.State.RUNNING);
  }

  /** Call it once per tick. {@code pendingNodeIds} returns the nodes that have not reported. */
  synchronized Stragglers findStragglers(Supplier<List<Integer>> pendingNodeIds) {
    tickCount++;
    Stragglers stragglers = Stragglers.NONE;
    if (tickCount == timeoutTick) {
      List<Integer> nodeIds = pendingNodeIds.get();
      Set<Integer> stalled = selectNodes(nodeIds, null);
      stalled.forEach(prober::accept);
      stalled.addAll(selectNodes(nodeIds, AttemptStatus.State.BEHIND));
      Set<Integer> slowNodeIds = selectNodes(nodeIds, AttemptStatus.State.RUNNING);
      stragglers =
          new Stragglers(
              stalled.size() <= Math.max(1, nodeCount / SchedulingConfig.MIN_NODES_PER_STALLED_NODE)
                  ? stalled
                  : Set.of(),
              slowNodeIds.size()
                      <= Math.min(MAX_SLOW_NODE_COUNT, nodeCount / MIN_NODES_PER_SLOW_NODE)
                  ? slowNodeIds
                  : Set.of());
    }
    if (tickCount == nextRoundTick) {
      states.clear();
      timeoutTick = tickCount + SchedulingConfig.STATUS_TIMEOUT_TICKS;
      nextRoundTick +=
          Math.clamp(
              tickCount / 2,
              SchedulingConfig.STATUS_TIMEOUT_TICKS,
              SchedulingConfig.MAX_STATUS_PERIOD_TICKS);
      pendingNodeIds.get().forEach(statusRequester::accept);
    } else if (tickCount == timeoutTick - 1) {
      // A node that has caught up or finished its part since its answer is no straggler.
      List<Integer> nodeIds = pendingNodeIds.get();
      selectNodes(nodeIds, AttemptStatus.State.BEHIND).forEach(statusRequester::accept);
      selectNodes(nodeIds, AttemptStatus.State.RUNNING).forEach(statusRequester::accept);
    }
    return stragglers;
  }

  /** A null {@code state} selects the nodes that have not answered. */
  private Set<Integer> selectNodes(List<Integer> nodeIds, AttemptStatus.@Nullable State state) {
    return nodeIds.stream()
        .filter(nodeId -> states.get(nodeId) == state)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
