package dev.convoy.distributed.coordinator;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.cache.CachePlan;
import dev.convoy.distributed.cache.SubplanCache;
import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.SplitShards;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.distributed.worker.AttemptRegistry;
import dev.convoy.distributed.worker.AttemptStart;
import dev.convoy.distributed.worker.NodeAttempt;
import dev.convoy.distributed.worker.NodeReport;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt as the coordinator sees it: the root fragment, and the requests to the other nodes.
 */
final class CoordinatedAttempt implements BatchSource {
  // The reports normally follow the last frames closely, so most attempts need no stop message.
  private static final Executor STOP_DELAY =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);
  private static final long PROBE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final long attemptId = ThreadLocalRandom.current().nextLong();
  private final Transport transport;
  private final ReplicaSelector selector;
  // Other workers run the attempt if they hold cached results.
  private final ReplicaSelector.Assignment assignment;
  private final CachePlan plan;
  private final PlanSupervisor supervisor;
  private final NodeAttempt local;
  private final TaskContext task;
  private final long roundTripBound;
  private final Map<Integer, CompletableFuture<NodeReport>> remoteReports = new HashMap<>();
  private final Set<Integer> suspectNodeIds = ConcurrentHashMap.newKeySet();
  private @Nullable BatchSource root;
  private boolean isComplete;
  private boolean isClosed;

  CoordinatedAttempt(
      QueryRequest request,
      Map<Integer, Integer> suspicions,
      Transport transport,
      ReplicaSelector selector,
      AttemptRegistry registry,
      @Nullable SubplanCache subplanCache,
      TaskContext waiter) {
    this.transport = transport;
    supervisor = new PlanSupervisor(request.plan(), request.replanner());
    this.selector = selector;
    List<Fragment> plannedFragments = Fragment.collectFragments(request.plan().root());
    List<Integer> shardIds = getShardIds(request, plannedFragments);
    assignment = selector.assignWorkers(attemptId, request, shardIds, suspicions);
    Map<Integer, List<Integer>> splitReplicas = new TreeMap<>();
    for (int shardId : SplitShards.findShardIds(request.plan().root(), request.shardCount())) {
      if (shardIds.contains(shardId)) {
        splitReplicas.put(
            shardId,
            request.replicaNodeIds().apply(shardId).stream()
                .filter(nodeId -> transport.isReachable(nodeId) && !suspicions.containsKey(nodeId))
                .toList());
      }
    }
    WorkerLayout assignedLayout =
        SplitShards.addWorkers(
            assignment.layout(), splitReplicas.values().stream().flatMap(List::stream));
    SplitShards splitShards = SplitShards.assignReaders(assignedLayout, splitReplicas);
    TrafficCounters cacheCounters = new TrafficCounters();
    try {
      plan =
          subplanCache == null || !splitReplicas.isEmpty()
              ? CachePlan.createUncached(request.plan().root(), assignedLayout)
              : subplanCache.preparePlan(
                  request,
                  assignedLayout,
                  holders -> selector.isUsable(request, holders),
                  cacheCounters,
                  waiter);
    } catch (RuntimeException | Error e) {
      selector.releaseWorkers(assignment, CompletableFuture.completedFuture(Map.of()));
      throw e;
    }
    WorkerLayout layout = plan.layout();
    List<Fragment> fragments = Fragment.collectFragments(plan.root());
    if (!fragments.isEmpty() && (plan.getHitCount() > 0 || !layout.equals(assignedLayout))) {
      selector.replacePlan(assignment, plan);
    }
    long preparationRoundTripCount =
        assignment.arbiterId().stream().count() + cacheCounters.roundTrips().sum();
    Set<Integer> remoteNodeIds = new TreeSet<>();
    fragments.forEach(
        fragment ->
            Arrays.stream(layout.getNodeIds(fragment.exchange().source()))
                .forEach(remoteNodeIds::add));
    remoteNodeIds.remove(transport.getLocalNodeId());
    roundTripBound =
        preparationRoundTripCount
            + remoteNodeIds.size()
            + fragments.stream().mapToLong(fragment -> fragment.getStreamCount(layout)).sum();

    AttemptStart.Program program =
        new AttemptStart.Program(
            plan.root(),
            plan.directives(),
            request.plan().limits(),
            layout,
            splitShards,
            request.evaluationContext(),
            request.memoryLimitBytes(),
            request.isCacheEnabled(),
            request.isProfiled(),
            request.isShort());
    byte[] encodedProgram =
        remoteNodeIds.isEmpty() ? new byte[0] : RecordCodec.encodeSharing(program);
    local =
        registry.start(
            attemptId,
            program,
            fragments.isEmpty()
                ? Map.of()
                : getReadTokens(request, program, transport.getLocalNodeId()),
            request.virtualTables(),
            supervisor::acceptReport);
    var _ = supervisor.getStopSignal().thenRun(local::stop);
    local.getCounters().roundTrips().add(preparationRoundTripCount);
    task = local.getResources().createTask();
    task.markUrgent();
    for (int nodeId : remoteNodeIds) {
      CompletableFuture<NodeReport> report =
          transport.call(
              nodeId,
              AttemptStart.ENDPOINT,
              new AttemptStart(attemptId, encodedProgram, getReadTokens(request, program, nodeId)),
              null,
              local.getCounters());
      remoteReports.put(nodeId, report);
      var _ = report.whenComplete((result, failure) -> handleReport(nodeId, result, failure));
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    try {
      task.acquirePermit();
      if (root == null) {
        root = local.createRoot(task);
      }
      BatchSource source = root;
      Batch batch =
          task.callWithCheckpoints(() -> Optional.ofNullable(source.readBatch())).orElse(null);
      isComplete = batch == null;
      return batch;
    } catch (RuntimeException | Error e) {
      local.fail(e);
      NodeReport.Failure failure = requireNonNull(local.getFailure());
      suspectNodeIds.add(failure.suspectNodeId());
      throw new SqlException(failure.state(), failure.message());
    } finally {
      task.releasePermit();
    }
  }

  /** Callable from any thread. */
  void cancel(SqlException reason) {
    local.fail(reason);
  }

  /** Returns the nodes involved in the failure. */
  Set<Integer> getSuspectNodeIds() {
    return suspectNodeIds;
  }

  void probeSlowNodes() {
    if (local.getAgeNanos() > PROBE_AGE_NANOS) {
      forEachUnreportedNode(transport::probe);
    }
  }

  /** Completes when every node has reported or is lost. */
  CompletableFuture<List<NodeReport>> collectReports() {
    List<CompletableFuture<NodeReport>> reports = new ArrayList<>(remoteReports.values());
    reports.add(local.getReport());
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) ->
                reports.stream()
                    .filter(report -> !report.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .toList());
  }

  PlanSupervisor getSupervisor() {
    return supervisor;
  }

  CachePlan getPlan() {
    return plan;
  }

  long getRoundTripBound() {
    return roundTripBound;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    boolean hasFailed = local.getFailure() != null;
    local.stop();
    try {
      if (root != null) {
        root.close();
      }
    } finally {
      local.release();
      selector.releaseWorkers(
          assignment,
          hasFailed
              ? CompletableFuture.completedFuture(Map.of())
              : collectReports().thenApply(_ -> getShardCpuNanos()));
      plan.listener().finishExecution(isComplete && !hasFailed);
      Runnable stopNodes =
          () ->
              forEachUnreportedNode(
                  nodeId ->
                      transport.send(
                          nodeId, AttemptStart.Stop.ENDPOINT, new AttemptStart.Stop(attemptId)));
      if (hasFailed) {
        stopNodes.run();
      } else if (!remoteReports.isEmpty()) {
        STOP_DELAY.execute(stopNodes);
      }
    }
  }

  /** Omits the coordinator, whose time includes the root fragment. */
  private Map<Integer, Long> getShardCpuNanos() {
    Map<Integer, Integer> shardCounts = new HashMap<>();
    plan.layout()
        .workers()
        .forEach(
            worker -> shardCounts.merge(worker.nodeId(), worker.shardIds().size(), Integer::sum));
    Map<Integer, Long> nanosByNode = new HashMap<>();
    shardCounts.forEach(
        (nodeId, shardCount) -> {
          CompletableFuture<NodeReport> report = remoteReports.get(nodeId);
          if (report != null && !report.isCompletedExceptionally()) {
            nanosByNode.put(nodeId, report.join().cpuNanos() / shardCount);
          }
        });
    return nanosByNode;
  }

  private void forEachUnreportedNode(IntConsumer action) {
    remoteReports.forEach(
        (nodeId, report) -> {
          if (!report.isDone()) {
            action.accept(nodeId);
          }
        });
  }

  private void handleReport(
      int nodeId, @Nullable NodeReport report, @Nullable Throwable transportFailure) {
    if (report == null) {
      local.fail(requireNonNull(transportFailure), nodeId);
      return;
    }
    selector.recordCoreCount(nodeId, report.coreCount());
    NodeReport.Failure failure = report.failure();
    if (failure != null && local.getFailure() == null) {
      // Either end of a broken link may be the cause.
      suspectNodeIds.add(nodeId);
      local.fail(new SqlException(failure.state(), failure.message()), failure.suspectNodeId());
    }
  }

  private static Map<Integer, byte[]> getReadTokens(
      QueryRequest request, AttemptStart.Program program, int nodeId) {
    Map<Integer, byte[]> tokens = request.getReadTokens(program.layout(), nodeId);
    program
        .splitShards()
        .readers()
        .forEach(
            (shardId, workers) -> {
              if (workers.stream().anyMatch(index -> program.layout().getNodeId(index) == nodeId)) {
                tokens.computeIfAbsent(shardId, request.readTokens()::apply);
              }
            });
    return tokens;
  }

  private static List<Integer> getShardIds(QueryRequest request, List<Fragment> fragments) {
    if (fragments.isEmpty()) {
      return List.of();
    }
    List<Integer> shardIds = request.plan().shardIds();
    if (shardIds == null) {
      return IntStream.range(0, request.shardCount()).boxed().toList();
    }
    return shardIds.isEmpty()
        ? List.of(ThreadLocalRandom.current().nextInt(request.shardCount()))
        : shardIds;
  }
}
