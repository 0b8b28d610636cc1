package dev.convoy.cluster.gateway;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the repeatable steps of the metadata leader's jobs on the data nodes, one at a time each.
 */
public final class StepDispatcher<S> {
  private static final Logger LOG = LoggerFactory.getLogger(StepDispatcher.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration STEP_TIMEOUT = Duration.ofHours(1);

  /**
   * With more data nodes than this, the metadata leader keeps its CPU for snapshots and commits.
   */
  private static final int MAX_SHARED_NODE_COUNT = 5;

  private static final Set<SqlState> TRANSIENT_STATES =
      Set.of(
          SqlState.CONNECTION_FAILURE,
          SqlState.DATA_CORRUPTED,
          SqlState.IO_ERROR,
          SqlState.SNAPSHOT_TOO_OLD,
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.QUERY_CANCELED);

  private final Transport transport;
  private final TopologyCache topology;
  private final Endpoint<S, StepReply> endpoint;

  @Tag("StepReply")
  record StepReply() {}

  /** {@code worker} runs the steps that this node receives. */
  public StepDispatcher(
      Transport transport,
      TopologyCache topology,
      String endpointName,
      Class<S> stepType,
      Consumer<S> worker) {
    this.transport = transport;
    this.topology = topology;
    endpoint = new Endpoint<>(endpointName, TrafficClass.CONTROL, stepType, StepReply.class);
    transport.registerHandler(
        endpoint,
        (_, step) ->
            CompletableFuture.runAsync(() -> worker.accept(step), Thread::startVirtualThread)
                .thenApply(_ -> new StepReply()));
  }

  /**
   * Returns whether a lost node or lease, a replica under repair or a conflict explains {@code
   * failure}.
   */
  public static boolean isTransient(SqlException failure) {
    return TRANSIENT_STATES.contains(failure.getState());
  }

  /** Returns whether {@code failure} is XX001, and no shard has a second replica to repair it. */
  public boolean isPermanentCorruption(SqlException failure) {
    return failure.getState() == SqlState.DATA_CORRUPTED
        && topology.getTopology().shards().stream().allMatch(group -> group.nodeIds().size() == 1);
  }

  public Set<Integer> collectWorkerIds() {
    Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
    topology.getTopology().shards().forEach(group -> nodeIds.addAll(group.nodeIds()));
    if (nodeIds.size() > MAX_SHARED_NODE_COUNT) {
      nodeIds.remove(transport.getLocalNodeId());
    }
    return nodeIds;
  }

  /**
   * Runs each step for which {@code isNeeded} holds when its turn comes. A node on which one fails
   * takes no more, and another node repeats that step.
   */
  public void runSteps(List<? extends S> steps, Predicate<S> isNeeded) {
    Deque<S> remaining = new ConcurrentLinkedDeque<>(steps);
    Set<Integer> nodeIds = collectWorkerIds();
    while (!remaining.isEmpty()) {
      Futures.await(
          Futures.collectAll(
              List.copyOf(nodeIds).stream()
                  .map(
                      nodeId ->
                          CompletableFuture.runAsync(
                              () -> runStepsOn(nodeId, nodeIds, remaining, isNeeded),
                              Thread::startVirtualThread))
                  .toList()));
    }
  }

  /** After a transient failure, removes {@code nodeId} from {@code nodeIds}. */
  private void runStepsOn(
      int nodeId, Set<Integer> nodeIds, Deque<S> remaining, Predicate<S> isNeeded) {
    for (S step = remaining.poll(); step != null; step = remaining.poll()) {
      if (!isNeeded.test(step)) {
        continue;
      }
      try {
        runStepOn(nodeId, step);
      } catch (SqlException failure) {
        if (!isTransient(failure) || isPermanentCorruption(failure)) {
          remaining.clear();
          throw failure;
        }
        LOG.info("{} failed on node {}: {}", step, nodeId, failure.getMessage());
        remaining.addFirst(step);
        nodeIds.remove(nodeId);
        if (nodeIds.isEmpty()) {
          throw Futures.createUnavailable(
              "a step has failed on every data node: " + failure.getMessage());
        }
        return;
      }
    }
  }

  /** A node that falls silent fails the step. */
  private void runStepOn(int nodeId, S step) {
    CompletableFuture<StepReply> reply = transport.call(nodeId, endpoint, step, STEP_TIMEOUT);
    while (!Futures.awaitCompletion(reply, PROBE_INTERVAL)) {
      transport.probe(nodeId);
    }
    Futures.await(reply);
  }
}
