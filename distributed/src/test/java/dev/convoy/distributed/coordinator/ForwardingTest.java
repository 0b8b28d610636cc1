package dev.convoy.distributed.coordinator;

import static dev.convoy.distributed.coordinator.SimulatedCluster.GATHER;
import static dev.convoy.distributed.coordinator.SimulatedCluster.SCAN;
import static dev.convoy.distributed.coordinator.SimulatedCluster.VALUE;
import static dev.convoy.distributed.coordinator.SimulatedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.StragglerPolicy;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForwardingTest {
  private static final Placement ALL = new Placement.AllWorkers();
  private static final Routing HASH = new Routing.Hash(List.of(VALUE));

  private final CompletableFuture<Boolean> unblocking = new CompletableFuture<>();
  private SimulatedCluster cluster;
  private int shardCount;

  @AfterEach
  void unblockReplicas() {
    unblocking.complete(true);
  }

  @ParameterizedTest
  @CsvSource({"16, 3", "64, 7", "324, 17"})
  void repartitionsAlongRowsAndColumns(int shardCount, int peersPerRow) {
    startCluster(shardCount, 1024);
    checkRows(createRepartition(ALL), 1);
    assertThat(cluster.getNetwork().takeMessageCounts())
        .containsEntry("query.stream", shardCount * (2L * peersPerRow + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 10, 17, 63})
  void deliversEachRowOnceAtAnyWidth(int shardCount) {
    startCluster(shardCount, 1024);
    for (int width : new int[] {1, 2, 4, 10, 25, 64}) {
      Placement some = new Placement.SomeWorkers(width);
      checkRows(createRepartition(some), 1);
      PlanNode broadcast =
          new Exchange(2, new Exchange(3, SCAN, ALL, HASH), some, new Routing.Broadcast());
      checkRows(new Exchange(1, broadcast, ALL, new Routing.Broadcast()), shardCount);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void sendsStreamsAboveTheLimitDirectly(int rowCount) {
    startCluster(16, 0);
    cluster.setRowCount(rowCount);
    long roundTripCount = checkRows(createRepartition(ALL), rowCount).roundTripCount();
    cluster.setRowCount(0);
    // Each worker has rows for one receiver, which may be on its own node.
    assertThat(roundTripCount - checkRows(createRepartition(ALL), 0).roundTripCount())
        .isBetween(8L, 16L);
  }

  @Test
  void retriesAfterErrorOfOneNode() {
    startCluster(16, 1024);
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.setShardOpenListener(
        _ -> {
          if (hasFailed.compareAndSet(false, true)) {
            throw new SqlException(SqlState.IO_ERROR, "planted failure");
          }
        });
    assertThat(checkRows(createRepartition(ALL), 1).attemptCount()).isEqualTo(2);
  }

  @Test
  void retriesAfterLossOfForwarder() {
    startCluster(4, 1024);
    CompletableFuture<Integer> blockedId = blockLastReplica();
    CompletableFuture<QueryExecution> query =
        cluster.startQuery(0, createRequest(createRepartition(ALL)));
    cluster.getNetwork().disconnectNode(blockedId.join());
    assertThat(query.join().getStatistics().join().attemptCount()).isEqualTo(2);
    for (int nodeId = 0; nodeId <= 3 * shardCount; nodeId++) {
      QueryCoordinator node = cluster.getNode(nodeId);
      if (nodeId != blockedId.join()) {
        waitUntil(() -> node.getRunningAttemptCount() == 0);
      }
    }
  }

  @Test
  void cancellationFreesTheBundlesThatForwardersHold() {
    startCluster(16, 1024);
    CompletableFuture<Integer> blockedId = blockLastReplica();
    PlanNode broadcast = new Exchange(2, GATHER, ALL, new Routing.Broadcast());
    QueryExecution execution = cluster.getNode(0).execute(createRequest(broadcast));
    CompletableFuture<Batch> read =
        CompletableFuture.supplyAsync(execution::readBatch, Thread::startVirtualThread);
    waitUntil(() -> cluster.getResources(blockedId.join()).getReservedMemoryBytes() > 0);
    execution.cancel(new SqlException(SqlState.QUERY_CANCELED, "timeout"));
    assertThatThrownBy(read::join).hasRootCauseMessage("timeout");
    waitUntil(cluster::isIdle);
  }

  private void startCluster(int shardCount, long maxStreamBytes) {
    this.shardCount = shardCount;
    cluster = new SimulatedCluster(shardCount);
    cluster.setForwarding(new ForwardingPolicy(2, maxStreamBytes));
  }

  private static PlanNode createRepartition(Placement receivers) {
    return new Exchange(1, new Exchange(2, SCAN, ALL, HASH), receivers, new Routing.Broadcast());
  }

  private QueryRequest createRequest(PlanNode root) {
    return cluster.createRequest(
        new PhysicalPlan(root, null), new FixedReplanner(root), false, StragglerPolicy.RETRY);
  }

  /** Blocks the node that opens its shard last in the first attempt, and returns its id. */
  private CompletableFuture<Integer> blockLastReplica() {
    CompletableFuture<Integer> blockedId = new CompletableFuture<>();
    AtomicInteger openCount = new AtomicInteger();
    cluster.setShardOpenListener(
        nodeId -> {
          if (openCount.incrementAndGet() == shardCount) {
            blockedId.complete(nodeId);
            unblocking.join();
          }
        });
    return blockedId;
  }

  /** Checks that {@code root} returns each shard's value that often, and leaves nothing behind. */
  private QueryStatistics checkRows(PlanNode root, int expectedCount) {
    int[] counts = new int[shardCount];
    QueryExecution execution = cluster.getNode(0).execute(createRequest(root));
    try (execution) {
      for (Batch batch = execution.readBatch(); batch != null; batch = execution.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          counts[((Long) batch.getVector(0).getValue(row)).intValue()]++;
        }
      }
    }
    assertThat(counts).containsOnly(expectedCount);
    QueryStatistics statistics = execution.getStatistics().join();
    assertThat(statistics.roundTripCount())
        .isLessThanOrEqualTo(statistics.roundTripBound() * statistics.attemptCount());
    waitUntil(cluster::isIdle);
    return statistics;
  }
}
