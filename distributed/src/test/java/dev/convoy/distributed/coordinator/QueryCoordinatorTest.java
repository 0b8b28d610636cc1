package dev.convoy.distributed.coordinator;

import static dev.convoy.distributed.coordinator.SimulatedCluster.GATHER;
import static dev.convoy.distributed.coordinator.SimulatedCluster.SCAN;
import static dev.convoy.distributed.coordinator.SimulatedCluster.TIMEOUT;
import static dev.convoy.distributed.coordinator.SimulatedCluster.VALUE;
import static dev.convoy.distributed.coordinator.SimulatedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.QueryTopology;
import dev.convoy.distributed.schedule.ScheduleBuilder;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.StragglerPolicy;
import dev.convoy.distributed.worker.AttemptStatus;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryCoordinatorTest {
  private static final int SHARD_COUNT = 64;
  private static final int UNMEASURED_SLOT_COUNT = 24;
  private static final int DETECTION_TICKS =
      SchedulingConfig.MAX_STATUS_DELAY_TICKS + SchedulingConfig.STATUS_TIMEOUT_TICKS;
  private static final PlanNode REPARTITION =
      new Exchange(
          1,
          new Exchange(2, SCAN, new Placement.AllWorkers(), new Routing.Hash(List.of(VALUE))),
          new Placement.SomeWorkers(4),
          new Routing.Broadcast());

  private final SimulatedCluster cluster = new SimulatedCluster(SHARD_COUNT);
  private final InMemoryNetwork network = cluster.getNetwork();
  private final QueryCoordinator scheduler = cluster.getNode(cluster.getSchedulerNodeId());
  private final QueryRequest request = createRequest(cluster, GATHER, false, StragglerPolicy.RETRY);
  private final CompletableFuture<Boolean> catchUp = new CompletableFuture<>();

  @AfterEach
  void unblockReplicas() {
    catchUp.complete(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {21, 64, 333})
  void schedulesAndLooksUpCacheInOneRequest(int shardCount) {
    SimulatedCluster sized = new SimulatedCluster(shardCount);
    sized.runQuery(0, createRequest(sized, GATHER, true, StragglerPolicy.RETRY));
    sized.advanceClock(DETECTION_TICKS);
    long count = shardCount;
    assertThat(sized.getNetwork().takeMessageCounts())
        .isEqualTo(
            Map.of(
                "lease.acquire",
                1L,
                "query.start",
                count,
                "query.stream",
                count,
                "lease.notify",
                1L));
    assertThat(sized.getNode(sized.getSchedulerNodeId()).getLeaseCount()).isZero();
  }

  @Test
  void oneExtraRequestExceedsRoundTripBound() {
    cluster.setReplicaCount(1);
    QueryRequest wide = createRequest(cluster, REPARTITION, false, StragglerPolicy.RETRY);
    long expected = 1 + 2 * SHARD_COUNT + SHARD_COUNT * 4 + 4;
    assertThat(ScheduleBuilder.computeRoundTripBound(wide, QueryTopology.of(wide)))
        .isEqualTo(expected);
    assertThat(cluster.runQuery(0, wide).roundTripCount()).isEqualTo(expected - SHARD_COUNT);
    cluster.runQuery(2, wide);
    cluster.evictTemplates();
    assertThat(cluster.runQuery(2, wide).roundTripCount()).isEqualTo(expected);
    cluster.evictTemplates();

    AtomicBoolean isPlanted = new AtomicBoolean();
    network.setStreamListener(
        (transport, counters) -> {
          if (isPlanted.compareAndSet(false, true)) {
            var _ =
                transport.call(
                    1,
                    AttemptStatus.Request.ENDPOINT,
                    new AttemptStatus.Request(0),
                    null,
                    counters);
          }
        });
    QueryStatistics statistics = cluster.runQuery(0, wide);
    assertThat(statistics.roundTripBound()).isEqualTo(expected);
    assertThat(statistics.roundTripCount()).isEqualTo(expected + 1);
  }

  @Test
  void sendsTheTemplateOnlyToNodesThatLackIt() {
    cluster.setReplicaCount(1);
    assertThat(countStartRequests(1)).isEqualTo(SHARD_COUNT);
    // Only a request without the template, and for the same digest, can miss.
    cluster.evictTemplates();
    assertThat(countStartRequests(2)).isEqualTo(2 * SHARD_COUNT);
    cluster.evictTemplates();
    assertThat(countStartRequests(3)).isEqualTo(SHARD_COUNT);
  }

  /** Runs a query whose worker selects all rows by comparing them with {@code bound}. */
  private long countStartRequests(long bound) {
    PlanNode filter =
        new Filter(
            SCAN,
            new Comparison(
                ComparisonOperator.GREATER, VALUE, new Constant(SqlType.BIGINT, -bound)));
    PlanNode gather = new Exchange(1, filter, new Placement.AllWorkers(), new Routing.Broadcast());
    QueryStatistics statistics =
        cluster.runQuery(0, createRequest(cluster, gather, false, StragglerPolicy.RETRY));
    assertThat(statistics.attemptCount()).isEqualTo(1);
    return network.takeMessageCounts().get("query.start");
  }

  @Test
  void countsRoundTripsOfFailedAttempt() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.setShardOpenListener(
        _ -> {
          if (hasFailed.compareAndSet(false, true)) {
            throw new SqlException(SqlState.IO_ERROR, "planted failure");
          }
        });
    QueryStatistics statistics = cluster.runQuery(0, request);
    assertThat(statistics.attemptCount()).isEqualTo(2);
    assertThat(statistics.roundTripBound()).isEqualTo(1 + 3 * SHARD_COUNT);
    assertThat(statistics.roundTripCount()).isEqualTo(2 * (1 + 2 * SHARD_COUNT));
  }

  @Test
  void hedgesAttemptThatOneSlowNodeHoldsUp() {
    cluster.runQuery(0, request);
    CompletableFuture<NodeResources> slowNode = new CompletableFuture<>();
    List<TaskContext> permitHolders = new CopyOnWriteArrayList<>();
    cluster.setShardOpenListener(
        nodeId -> {
          NodeResources resources = cluster.getResources(nodeId);
          if (nodeId <= 3 && slowNode.complete(resources)) {
            // The node's permit, and the two that it lends.
            for (int i = 0; i < 3; i++) {
              TaskContext task = resources.openQuery(0).createTask();
              task.acquirePermit();
              permitHolders.add(task);
            }
          }
        });
    CompletableFuture<QueryExecution> query =
        cluster.startQuery(0, createRequest(cluster, GATHER, false, StragglerPolicy.HEDGE));
    waitUntil(() -> permitHolders.size() == 3 && slowNode.join().getRunnableTaskCount() == 4);
    advanceClockUntilDone(query);
    permitHolders.forEach(TaskContext::releasePermit);
    assertThat(query.join().getStatistics().join().attemptCount()).isEqualTo(2);
    waitUntil(() -> sumOverNodes(QueryCoordinator::getRunningAttemptCount) == 0);
    assertThat(cluster.getResources(0).getReservedMemoryBytes()).isZero();
  }

  @Test
  void leavesPausedNodeBeforeTransportNoticesIt() {
    cluster.runQuery(0, request);
    CompletableFuture<Integer> blockedId = blockFirstReplica();
    CompletableFuture<QueryExecution> query = cluster.startQuery(0, request);
    network.pauseNode(blockedId.join());
    advanceClockUntilDone(query);

    Set<Integer> usedIds = ConcurrentHashMap.newKeySet();
    cluster.setShardOpenListener(usedIds::add);
    for (int coordinatorId = 10; coordinatorId < 16; coordinatorId++) {
      assertThat(cluster.runQuery(coordinatorId, request).attemptCount()).isEqualTo(1);
    }
    assertThat(usedIds).doesNotContain(blockedId.join());
    network.disconnectNode(blockedId.join());
    assertThat(query.join().getStatistics().join().attemptCount()).isEqualTo(2);
  }

  @Test
  void avoidsSuspectNodesForShortTime() {
    Set<Integer> usedIds = ConcurrentHashMap.newKeySet();
    cluster.setShardOpenListener(usedIds::add);
    List.of(1, 2).forEach(cluster.getNode(0)::avoidNode);
    cluster.runQuery(0, request);
    assertThat(usedIds).doesNotContain(1, 2);

    cluster.advanceClock((int) (SchedulingConfig.AVOIDANCE_NANOS / SchedulingConfig.TICK_NANOS));
    List.of(2, 3).forEach(cluster.getNode(0)::avoidNode);
    cluster.runQuery(0, request);
    assertThat(usedIds).contains(1).doesNotContain(2);
  }

  @Test
  void leavesReplicaThatIsBehind() {
    cluster.runQuery(0, request);
    var _ = blockFirstReplica();
    CompletableFuture<QueryExecution> query = cluster.startQuery(0, request);
    advanceClockUntilDone(query);
    assertThat(query.join().getStatistics().join().attemptCount()).isEqualTo(2);
  }

  @Test
  void keepsAttemptWhenAllNodesAreLate() {
    cluster.runQuery(0, request);
    AtomicInteger blockedCount = blockAllReplicas();
    CompletableFuture<QueryExecution> query = cluster.startQuery(0, request);
    waitUntil(() -> blockedCount.get() == SHARD_COUNT);
    cluster.advanceClock(3 * DETECTION_TICKS);
    catchUp.complete(true);
    assertThat(query.join().getStatistics().join().attemptCount()).isEqualTo(1);
  }

  @Test
  void schedulesByItselfWhileSchedulerIsPaused() {
    network.pauseNode(cluster.getSchedulerNodeId());
    CompletableFuture<QueryExecution> query = cluster.startQuery(0, request);
    waitUntil(() -> !network.takeMessageCounts().isEmpty());
    cluster.advanceClock(SchedulingConfig.SCHEDULER_TIMEOUT_TICKS + 1);
    assertThat(query).succeedsWithin(TIMEOUT);
  }

  @Test
  void sharesSlotsBetweenCoordinators() {
    CompletableFuture<QueryExecution> queued = enqueueQuery(0);
    cluster.advanceClock(2 * SchedulingConfig.SCHEDULER_TIMEOUT_TICKS);
    assertThat(cluster.getNode(0).getLeaseCount()).isZero();
    catchUp.complete(true);
    assertThat(queued.join().getStatistics().join().roundTripCount())
        .isEqualTo(1 + 2 * SHARD_COUNT);
  }

  @Test
  void releasesSlotsAndQueuedQueriesOfLostCoordinator() {
    var _ = enqueueQuery(1);
    network.disconnectNode(1);
    assertThat(scheduler.getLeaseCount()).isZero();
    assertThat(scheduler.getWaitingQueryCount()).isZero();
  }

  @Test
  void usesOwnQueueWhenSchedulerIsLost() {
    CompletableFuture<QueryExecution> queued = enqueueQuery(0);
    cluster.setShardOpenListener(_ -> {});
    network.disconnectNode(cluster.getSchedulerNodeId());
    assertThat(queued).succeedsWithin(TIMEOUT);
  }

  @Test
  void admitsShortQueryAtOnce() {
    var _ = enqueueQuery(0);
    cluster.setShardOpenListener(_ -> {});
    cluster.setCostMillis(0.2);
    cluster.runQuery(0, createRequest(cluster, GATHER, false, StragglerPolicy.RETRY));
    assertThat(scheduler.getWaitingQueryCount()).isEqualTo(1);
  }

  @Test
  void otherCoordinatorsSkipPlanThatWasReplaced() {
    PhysicalPlan limited =
        new PhysicalPlan(GATHER, null, List.of(new ExchangeLimit(1, 8, Long.MAX_VALUE)), 1);
    var _ = blockFirstReplica();
    assertThat(cluster.runQuery(0, request.withPlan(limited)).replanCount()).isEqualTo(1);

    waitUntil(() -> scheduler.getLeaseCount() == 0);
    network.takeMessageCounts();
    QueryStatistics statistics = cluster.runQuery(5, request.withPlan(limited));
    assertThat(statistics.replanCount()).isZero();
    assertThat(statistics.roundTripCount())
        .isBetween(5L * SHARD_COUNT, statistics.roundTripBound());
    assertThat(network.takeMessageCounts().get("query.start")).isLessThanOrEqualTo(SHARD_COUNT);
  }

  @Test
  void withheldRowsReserveMemoryUntilTheyAreRead() {
    cluster.setRowCount(2000);
    try (QueryExecution execution = cluster.getNode(0).execute(request)) {
      execution.readBatch();
      execution.getStatistics().join();
      assertThat(cluster.getResources(0).getReservedMemoryBytes())
          .isGreaterThan((SHARD_COUNT - 2L) * 2000 * Long.BYTES);
    }
    assertThat(cluster.getResources(0).getReservedMemoryBytes()).isZero();
  }

  @Test
  void cancellationStopsNodesWhileClientDoesNotRead() {
    cluster.setRowCount(20_000);
    CompletableFuture<Integer> blockedId = blockFirstReplica();
    try (QueryExecution execution = cluster.getNode(0).execute(request)) {
      execution.readBatch();
      QueryCoordinator blocked = cluster.getNode(blockedId.join());
      assertThat(blocked.getRunningAttemptCount()).isEqualTo(1);
      execution.cancel(new SqlException(SqlState.QUERY_CANCELED, "timeout"));
      cluster.advanceClock(1);
      waitUntil(() -> blocked.getRunningAttemptCount() == 0);
      assertThatThrownBy(execution::readBatch).hasMessage("timeout");
    }
  }

  /** A write whose query fails after its first rows runs it again as a new one. */
  @Test
  void avoidsReplicaThatFailedAfterTheFirstRows() {
    cluster.setRowCount(20_000);
    CompletableFuture<Integer> laggingId = new CompletableFuture<>();
    cluster.setShardOpenListener(
        nodeId -> {
          if (nodeId <= 3 && laggingId.complete(nodeId)) {
            catchUp.join();
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "lags behind");
          }
        });
    try (QueryExecution execution = cluster.getNode(0).execute(request)) {
      execution.readBatch();
      catchUp.complete(true);
      assertThatThrownBy(() -> waitUntil(() -> execution.readBatch() == null))
          .hasMessage("lags behind");
    }
    waitUntil(() -> sumOverNodes(QueryCoordinator::getRunningAttemptCount) == 0);

    cluster.setRowCount(1);
    Set<Integer> usedIds = ConcurrentHashMap.newKeySet();
    cluster.setShardOpenListener(usedIds::add);
    for (int index = 0; index < 20; index++) {
      cluster.runQuery(0, request);
    }
    assertThat(usedIds).doesNotContain(laggingId.join());
  }

  private static QueryRequest createRequest(
      SimulatedCluster target, PlanNode root, boolean isCacheEnabled, StragglerPolicy policy) {
    return target.createRequest(
        new PhysicalPlan(root, null), new FixedReplanner(REPARTITION), isCacheEnabled, policy);
  }

  /** Keeps the first node that opens shard 0 behind the snapshot, and returns its id. */
  private CompletableFuture<Integer> blockFirstReplica() {
    CompletableFuture<Integer> blockedId = new CompletableFuture<>();
    cluster.setShardOpenListener(
        nodeId -> {
          if (nodeId <= 3 && blockedId.complete(nodeId)) {
            catchUp.join();
          }
        });
    return blockedId;
  }

  private AtomicInteger blockAllReplicas() {
    AtomicInteger blockedCount = new AtomicInteger();
    cluster.setShardOpenListener(
        _ -> {
          blockedCount.incrementAndGet();
          catchUp.join();
        });
    return blockedCount;
  }

  /** Fills the slots from node 1, and returns a query of {@code coordinatorId} that waits. */
  private CompletableFuture<QueryExecution> enqueueQuery(int coordinatorId) {
    AtomicInteger blockedCount = blockAllReplicas();
    for (int i = 0; i < UNMEASURED_SLOT_COUNT; i++) {
      var _ = cluster.startQuery(1, request);
    }
    waitUntil(() -> blockedCount.get() == UNMEASURED_SLOT_COUNT * SHARD_COUNT);
    CompletableFuture<QueryExecution> queued = cluster.startQuery(coordinatorId, request);
    waitUntil(() -> network.takeMessageCounts().containsKey("lease.queued"));
    return queued;
  }

  /** Waits until only the coordinator and one straggler run {@code query}, and then detects it. */
  private void advanceClockUntilDone(CompletableFuture<QueryExecution> query) {
    waitUntil(
        () ->
            sumOverNodes(QueryCoordinator::getStartedAttemptCount) == 2 * (SHARD_COUNT + 1)
                && sumOverNodes(QueryCoordinator::getRunningAttemptCount) == 2);
    cluster.advanceClock(DETECTION_TICKS);
    assertThat(query).succeedsWithin(TIMEOUT);
  }

  private long sumOverNodes(ToLongFunction<QueryCoordinator> counter) {
    return IntStream.rangeClosed(0, 3 * SHARD_COUNT)
        .mapToObj(cluster::getNode)
        .mapToLong(counter)
        .sum();
  }
}
