package dev.convoy.distributed.coordinator;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.QuerySchedule;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.scheduler.QueryUsage;
import dev.convoy.distributed.worker.AttemptRegistry;
import dev.convoy.distributed.worker.AttemptStart;
import dev.convoy.distributed.worker.AttemptStatus;
import dev.convoy.distributed.worker.Invocation;
import dev.convoy.distributed.worker.NodeAttempt;
import dev.convoy.distributed.worker.NodeReport;
import dev.convoy.plan.template.PlanInstance;
import dev.convoy.plan.template.PlanTemplate;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt as the coordinator sees it: the root fragment, and the requests to the other nodes.
 */
final class CoordinatedAttempt implements BatchSource {
  private final long attemptId = ThreadLocalRandom.current().nextLong();
  private final AttemptPlanner.PreparedAttempt prepared;
  private final Transport transport;
  private final PlanSender planSender;
  private final ReplicaSelector selector;
  private final PlanSupervisor supervisor;
  private final StragglerDetector detector;
  private final ReadAheadTimer readAheadTimer = new ReadAheadTimer();
  private final AttemptStart.Program program;
  private final NodeAttempt local;
  private final Fetcher fetcher;
  private final TaskContext task;
  // By node, the coordinator included. The report of a lost node is empty.
  private final Map<Integer, CompletableFuture<Optional<NodeReport>>> pendingReports =
      new HashMap<>();
  private final CompletableFuture<Map<Integer, NodeReport>> reports;
  private final Set<Integer> suspectNodeIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isStopSent = new AtomicBoolean();
  private volatile @Nullable Predicate<StragglerDetector.Stragglers> stragglerListener;
  private @Nullable BatchSource root;
  private final AtomicLong rootNanos = new AtomicLong();
  private volatile boolean isComplete;
  private volatile long latencyNanos;
  private boolean isClosed;
  private int endedTickCount;

  /** Starts the coordinator's own tasks. */
  CoordinatedAttempt(
      AttemptPlanner.PreparedAttempt prepared,
      Transport transport,
      ReplicaSelector selector,
      AttemptRegistry registry,
      QueryCoordinator coordinator) {
    this.prepared = prepared;
    this.transport = transport;
    this.selector = selector;
    planSender = coordinator.getPlanSender();
    QueryRequest request = prepared.request();
    QuerySchedule schedule = prepared.schedule();
    supervisor = new PlanSupervisor(request.plan(), request.replanner());
    program =
        new AttemptStart.Program(
            schedule.root(),
            prepared.cachePlan().directives(),
            new AttemptStart.Options(
                request.plan().limits(),
                schedule.layout(),
                request.forwarding(),
                prepared.grant().priority(),
                request.evaluationContext(),
                request.memoryLimitBytes(),
                request.isCacheEnabled(),
                request.usesSummaries(),
                request.isProfiled(),
                request.isWarmUp(),
                request.isShort()));
    detector =
        new StragglerDetector(
            schedule.shardIdsByNode().size(),
            prepared.grant().typicalLatencyNanos(),
            nodeId ->
                transport.send(
                    nodeId, AttemptStatus.Request.ENDPOINT, new AttemptStatus.Request(attemptId)),
            transport::probe);
    int localId = transport.getLocalNodeId();
    local =
        registry.start(
            attemptId,
            program,
            request.getReadTokens(schedule.getShardIds(localId)),
            request.virtualTables(),
            supervisor::acceptReport);
    var _ = supervisor.getStopSignal().thenRun(local::stop);
    fetcher =
        new Fetcher(
            request,
            coordinator,
            local,
            supervisor,
            new FetchRequests(coordinator, transport, selector, local, program.options(), request));
    task = local.getResources().createTask();
    task.markUrgent();
    pendingReports.put(localId, local.getReport().thenApply(Optional::of));
    schedule.getRemoteNodeIds().forEach(id -> pendingReports.put(id, new CompletableFuture<>()));
    reports =
        CompletableFuture.allOf(pendingReports.values().toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> collectReports());
    selector.addLoad(schedule.layout(), 1);
  }

  /** Starts the other nodes. A failure is raised by the first read. */
  void sendRequests() {
    List<Integer> nodeIds = prepared.schedule().getRemoteNodeIds();
    if (nodeIds.isEmpty()) {
      return;
    }
    try {
      PlanInstance instance = prepared.request().getInstance(program.root());
      byte[] invocation = Invocation.create(instance.arguments(), program).encode();
      nodeIds.forEach(nodeId -> startNode(nodeId, instance.template(), invocation));
    } catch (RuntimeException | Error e) {
      local.fail(e);
      stopNodes();
      nodeIds.forEach(id -> requireNonNull(pendingReports.get(id)).complete(Optional.empty()));
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    long readStartNanos = System.nanoTime();
    try {
      task.acquirePermit();
      Batch batch = task.callWithCheckpoints(() -> Optional.ofNullable(readRoot())).orElse(null);
      isComplete = batch == null;
      return batch;
    } catch (RuntimeException | Error e) {
      local.fail(e);
      throw createException();
    } finally {
      task.releasePermit();
      rootNanos.addAndGet(System.nanoTime() - readStartNanos);
    }
  }

  /** Returns the stage of the root fragment, without the time between its reads. */
  QueryStatistics.Stage getRootStage() {
    return new QueryStatistics.Stage("coordinator", task.getCpuNanos(), rootNanos.get());
  }

  /** Raises any failure so far, which can still be retried while no row has been returned. */
  void checkFailure() {
    if (local.getFailure() != null) {
      throw createException();
    }
  }

  /** Callable from any thread. */
  void cancel(SqlException reason) {
    local.fail(reason);
  }

  /** Fails the attempt because of {@code nodeIds}, so that it is retried without them. */
  void abandonNodes(Set<Integer> nodeIds) {
    suspectNodeIds.addAll(nodeIds);
    local.fail(
        new SqlException(
            SqlState.CONNECTION_FAILURE,
            "the nodes " + nodeIds + " are silent, or behind the query's snapshot"),
        nodeIds.iterator().next());
  }

  /**
   * Sets the receiver of stragglers, which returns whether it needs no more. After a call with
   * null, no earlier listener is running.
   */
  synchronized void setStragglerListener(
      @Nullable Predicate<StragglerDetector.Stragglers> listener) {
    stragglerListener = listener;
  }

  /** Returns the nodes involved in the failure. */
  Set<Integer> getSuspectNodeIds() {
    return suspectNodeIds;
  }

  /** Looks for stragglers, and stops the nodes of an ended attempt. Call it once per tick. */
  void checkProgress() {
    // A statement that is cancelled while its client does not read is not closed yet.
    if (local.getFailure() != null
        && (!isComplete || ++endedTickCount >= SchedulingConfig.STOP_DELAY_TICKS)) {
      stopNodes();
    }
    if (readAheadTimer.isStarted()
        && readAheadTimer.recordTick(detector.hasRunningNode(), local.countRootChunks())) {
      readAheadTimer.restart(0);
      cancel(
          new SqlException(
              SqlState.QUERY_CANCELED,
              "canceling statement due to statement timeout: the cursor's query has computed for longer without returning rows"));
    }
    StragglerDetector.Stragglers stragglers = detector.findStragglers(this::listUnreportedNodes);
    synchronized (this) {
      if (stragglerListener != null && stragglerListener.test(stragglers)) {
        stragglerListener = null;
      }
    }
  }

  void acceptStatus(int nodeId, AttemptStatus.State state) {
    detector.acceptStatus(nodeId, state);
  }

  /** Completes, with the reports by node, when every node has reported or is lost. */
  CompletableFuture<Map<Integer, NodeReport>> getReports() {
    return reports;
  }

  ReadAheadTimer getReadAheadTimer() {
    return readAheadTimer;
  }

  long getAttemptId() {
    return attemptId;
  }

  Fetcher getFetcher() {
    return fetcher;
  }

  PlanSupervisor getSupervisor() {
    return supervisor;
  }

  AttemptPlanner.PreparedAttempt getPrepared() {
    return prepared;
  }

  /** Requires that {@link #getReports} is complete. */
  QueryUsage measureUsage() {
    Map<Integer, Long> shardNanosByNode = new HashMap<>();
    Set<Integer> unequalNodeIds = prepared.schedule().getNodeIdsWithExtraStages();
    List<Long> coreNanos = new ArrayList<>();
    reports
        .join()
        .forEach(
            (nodeId, report) -> {
              coreNanos.add(report.cpuNanos() / report.coreCount());
              int shardCount = prepared.schedule().getShardIds(nodeId).size();
              if (shardCount > 0 && !unequalNodeIds.contains(nodeId)) {
                shardNanosByNode.put(nodeId, coreNanos.getLast() / shardCount);
              }
            });
    Collections.sort(coreNanos);
    // The readers of a split shard have unequal shares.
    boolean isComparable =
        isComplete && program.options().layout().splitShards().readers().isEmpty();
    return new QueryUsage(
        isComplete,
        prepared.cachePlan().getHitCount() > 0,
        latencyNanos,
        coreNanos.get(coreNanos.size() / 2),
        isComparable ? shardNanosByNode : Map.of());
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    latencyNanos = local.getAgeNanos();
    boolean hasSucceeded = isComplete && local.getFailure() == null;
    selector.addLoad(program.options().layout(), -1);
    local.stop();
    if (!hasSucceeded) {
      stopNodes();
    }
    try {
      if (root != null) {
        root.close();
      }
    } finally {
      local.release();
      prepared.cachePlan().listener().finishExecution(hasSucceeded);
    }
  }

  private SqlException createException() {
    NodeReport.Failure failure = requireNonNull(local.getFailure());
    suspectNodeIds.add(failure.suspectNodeId());
    return failure.toException();
  }

  private @Nullable Batch readRoot() {
    if (root == null) {
      root = local.createRoot(task, fetcher::openFetch);
    }
    return root.readBatch();
  }

  private void startNode(int nodeId, PlanTemplate template, byte[] encodedInvocation) {
    PlanSender.Request start =
        new PlanSender.Request(
            attemptId,
            template,
            encodedInvocation,
            prepared.request().getReadTokens(prepared.schedule().getShardIds(nodeId)));
    var _ =
        planSender
            .sendRequest(nodeId, AttemptStart.ENDPOINT, start, null, local.getCounters())
            .whenComplete((report, failure) -> handleReport(nodeId, report, failure));
  }

  private void stopNodes() {
    if (isStopSent.compareAndSet(false, true)) {
      for (int nodeId : listUnreportedNodes()) {
        if (nodeId != transport.getLocalNodeId()) {
          transport.send(nodeId, AttemptStart.Stop.ENDPOINT, new AttemptStart.Stop(attemptId));
        }
      }
    }
  }

  private List<Integer> listUnreportedNodes() {
    return pendingReports.entrySet().stream()
        .filter(entry -> !entry.getValue().isDone())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Integer, NodeReport> collectReports() {
    Map<Integer, NodeReport> received = new HashMap<>();
    pendingReports.forEach(
        (nodeId, report) -> report.join().ifPresent(value -> received.put(nodeId, value)));
    return received;
  }

  private void handleReport(
      int nodeId, @Nullable NodeReport report, @Nullable Throwable transportFailure) {
    if (report == null) {
      local.fail(requireNonNull(transportFailure), nodeId);
    } else {
      selector.recordCoreCount(nodeId, report.coreCount());
      NodeReport.Failure failure = report.failure();
      if (failure != null && local.getFailure() == null) {
        // Either end of a broken link may be the cause.
        suspectNodeIds.add(nodeId);
        local.fail(failure.toException(), failure.suspectNodeId());
      }
    }
    requireNonNull(pendingReports.get(nodeId)).complete(Optional.ofNullable(report));
  }
}
