package dev.convoy.distributed.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.Replanner;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.StragglerPolicy;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Scan;
import dev.convoy.runtime.NodeClock;
import dev.convoy.runtime.NodeResources;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Real coordinators, schedulers and workers on an {@link InMemoryNetwork}, under a manual clock.
 * Node 0 has no data. Shard {@code s} has one row, on the nodes {@code 3s + 1} to {@code 3s + 3}.
 */
final class SimulatedCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Column VALUE = new Column(0, "value", SqlType.BIGINT);
  static final Scan SCAN =
      new Scan(
          new TableDescriptor(
              1, "public", "t", List.of(), TableDistribution.SHARDED, 0, List.of(), List.of()),
          List.of(VALUE),
          List.of(0));
  static final PlanNode GATHER =
      new Exchange(1, SCAN, new Placement.AllWorkers(), new Routing.Broadcast());

  private final int shardCount;
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final AtomicLong clock = new AtomicLong(NodeClock.getNanos());
  private final List<NodeResources> resources = new ArrayList<>();
  private final List<QueryCoordinator> nodes = new ArrayList<>();
  private volatile IntConsumer shardOpenListener = _ -> {};
  private volatile int rowCount = 1;
  private int replicaCount = 3;
  private double costMillis = 100;
  private ForwardingPolicy forwarding = ForwardingPolicy.NONE;

  SimulatedCluster(int shardCount) {
    this.shardCount = shardCount;
    for (int nodeId = 0; nodeId <= 3 * shardCount; nodeId++) {
      Transport transport = network.getTransport(nodeId);
      resources.add(new NodeResources(1, 64 << 20, Path.of("unused"), 0));
      nodes.add(
          new QueryCoordinator(
              transport,
              resources.getLast(),
              (shardId, _) ->
                  CompletableFuture.supplyAsync(
                      () -> openShard(transport.getLocalNodeId(), shardId),
                      Thread::startVirtualThread),
              clock::get));
    }
  }

  InMemoryNetwork getNetwork() {
    return network;
  }

  QueryCoordinator getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  NodeResources getResources(int nodeId) {
    return resources.get(nodeId);
  }

  int getSchedulerNodeId() {
    return 3 * shardCount - 2;
  }

  /** {@code listener} gets the id of each node that opens a shard, and may block or raise. */
  void setShardOpenListener(IntConsumer listener) {
    shardOpenListener = listener;
  }

  /** Makes each shard return its row {@code count} times. */
  void setRowCount(int count) {
    rowCount = count;
  }

  /** Makes queries use only the first {@code count} replicas of each shard. */
  void setReplicaCount(int count) {
    replicaCount = count;
  }

  void evictTemplates() {
    nodes.forEach(node -> node.getTemplates().evictAll());
  }

  void setCostMillis(double costMillis) {
    this.costMillis = costMillis;
  }

  void setForwarding(ForwardingPolicy policy) {
    forwarding = policy;
  }

  /** Returns whether no node runs an attempt or reserves memory. */
  boolean isIdle() {
    return nodes.stream().allMatch(node -> node.getRunningAttemptCount() == 0)
        && resources.stream().allMatch(node -> node.getReservedMemoryBytes() == 0);
  }

  QueryRequest createRequest(
      PhysicalPlan plan, Replanner replanner, boolean isCacheEnabled, StragglerPolicy policy) {
    return new QueryRequest(
        plan,
        null,
        replanner,
        costMillis,
        false,
        shardCount,
        shardId ->
            List.of(3 * shardId + 1, 3 * shardId + 2, 3 * shardId + 3).subList(0, replicaCount),
        _ -> new byte[0],
        _ -> new Batch(0),
        EvaluationContext.DEFAULT,
        Long.MAX_VALUE,
        isCacheEnabled,
        true,
        false,
        false,
        true,
        policy,
        forwarding);
  }

  /** Runs {@code request}, and checks that it returns the row of each shard once. */
  CompletableFuture<QueryExecution> startQuery(int nodeId, QueryRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (QueryExecution execution = getNode(nodeId).execute(request)) {
            List<Object> values = new ArrayList<>();
            for (Batch batch = execution.readBatch();
                batch != null;
                batch = execution.readBatch()) {
              for (int row = 0; row < batch.getRowCount(); row++) {
                values.add(batch.getVector(0).getValue(row));
              }
            }
            assertThat(values).hasSize(shardCount).doesNotHaveDuplicates();
            return execution;
          }
        },
        Thread::startVirtualThread);
  }

  QueryStatistics runQuery(int nodeId, QueryRequest request) {
    return startQuery(nodeId, request)
        .thenCompose(QueryExecution::getStatistics)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  void advanceClock(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      clock.addAndGet(SchedulingConfig.TICK_NANOS);
      nodes.forEach(QueryCoordinator::runPeriodicChecks);
    }
  }

  /** Waits for the threads of the nodes. The clock stands still meanwhile. */
  static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      LockSupport.parkNanos(1_000_000);
    }
  }

  private TableReader openShard(int nodeId, int shardId) {
    shardOpenListener.accept(nodeId);
    return (_, _) -> {
      FlatVector values = FlatVector.create(SqlType.BIGINT);
      IntStream.range(0, rowCount).forEach(_ -> values.appendValue((long) shardId));
      return new BatchSlicer(new Batch(values.getRowCount(), values));
    };
  }
}
