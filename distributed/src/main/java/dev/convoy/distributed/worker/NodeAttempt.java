package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.cache.NodeCache;
import dev.convoy.distributed.exchange.NodeExchanges;
import dev.convoy.distributed.exchange.StreamMessage;
import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.WorkTables;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks of one attempt on one node. */
public final class NodeAttempt {
  // Every query ends with it, so it is shared to save the stack trace.
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final SqlException STOP_REASON =
      new SqlException(SqlState.QUERY_CANCELED, "the coordinator stopped the query");

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeAttempt.class);

  private final long attemptId;
  private final int nodeId;
  private final Transport transport;
  private final Consumer<SenderReport> reportListener;
  private final int coreCount;
  private final List<Fragment> fragments;
  private final QueryResources resources;
  private final TaskFootprints footprints;
  private final WorkerState.NodeState state;
  private final TrafficCounters counters = new TrafficCounters();
  private final Map<Integer, WorkerState> workers = new ConcurrentHashMap<>();
  private final AtomicReference<NodeReport.@Nullable Failure> failure = new AtomicReference<>();
  private final CompletableFuture<NodeReport> report = new CompletableFuture<>();
  private final Map<Integer, NodeReport.StageTime> stageTimes = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> forwardingEnd = new CompletableFuture<>();
  private final CompletableFuture<SqlException> failureSignal = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();
  private volatile long maxAgeNanos = Long.MAX_VALUE;
  // Starts at 1 for the creator, who calls release when it has started the tasks or, on the
  // coordinator, ended the root.
  private final AtomicInteger holderCount = new AtomicInteger(1);

  NodeAttempt(
      long attemptId,
      AttemptStart.Program program,
      Function<TableDescriptor, Batch> virtualTables,
      Consumer<SenderReport> reportListener,
      Transport transport,
      NodeResources node,
      NodeCache cache) {
    this.attemptId = attemptId;
    this.transport = transport;
    this.reportListener = reportListener;
    nodeId = transport.getLocalNodeId();
    coreCount = node.getCoreCount();
    fragments = Fragment.collectFragments(program.root());
    resources = node.openQuery(program.options().memoryLimitBytes(), program.options().priority());
    footprints = new TaskFootprints(node);
    NodeExchanges exchanges =
        new NodeExchanges(
            attemptId,
            fragments,
            program.options().layout(),
            program.options().forwarding(),
            resources,
            transport,
            counters);
    Map<Integer, With> spoolDefinitions = new HashMap<>();
    collectSpools(program.root(), spoolDefinitions);
    state =
        new WorkerState.NodeState(
            program,
            exchanges,
            spoolDefinitions,
            new ShardScans(program.options().layout(), program.options().evaluationContext()),
            virtualTables,
            new ConcurrentHashMap<>(),
            program.options().isCacheEnabled() && !program.options().isProfiled() ? cache : null,
            program.options().isProfiled() ? new PlanProfiler(program.root()) : null);
  }

  public QueryResources getResources() {
    return resources;
  }

  public TrafficCounters getCounters() {
    return counters;
  }

  public CompletableFuture<NodeReport> getReport() {
    return report;
  }

  public NodeReport.@Nullable Failure getFailure() {
    return failure.get();
  }

  public long getAgeNanos() {
    return System.nanoTime() - startNanos;
  }

  void startTasks(Map<Integer, byte[]> readTokens, ShardOpener shardOpener) {
    startForwarding();
    readTokens.forEach((shardId, token) -> state.shards().openShard(shardId, token, shardOpener));
    for (Fragment fragment : fragments.reversed()) {
      startTasks(
          fragment.exchange().source(),
          (workerIndex, task) -> runFragment(fragment, workerIndex, task));
    }
    startSpoolTasks(state.program().root(), new Placement.Coordinator());
  }

  public BatchSource createRoot(
      TaskContext task, BiFunction<Exchange, OperatorContext, BatchSource> fetcher) {
    int workerIndex = state.getOptions().layout().getCoordinatorIndex();
    WorkerState worker = getWorker(workerIndex);
    worker.setFetcher(
        (fetch, context) ->
            worker.monitorRows(
                fetcher.apply(fetch, context),
                fetch,
                1,
                context,
                observation -> sendReport(new SenderReport(attemptId, workerIndex, observation))));
    return worker.createFragment(state.program().root(), task);
  }

  /** Returns the operators of {@code input}, a variant of {@code original}, on local replicas. */
  public BatchSource createShardReader(
      PlanNode original,
      PlanNode input,
      Map<Integer, TableReader> readersByShard,
      TaskContext task) {
    WorkerLayout layout =
        new WorkerLayout(
            List.of(new WorkerLayout.Worker(nodeId, List.copyOf(readersByShard.keySet()))),
            nodeId,
            state.getOptions().layout().shardCount(),
            0);
    ShardScans shards = new ShardScans(layout, state.getOptions().evaluationContext());
    readersByShard.forEach(shards::addReader);
    PlanProfiler profiler = state.profiler();
    if (profiler != null) {
      profiler.addVariant(original, input);
    }
    return new WorkerState(state.withShards(shards), 0).createFragment(input, task);
  }

  /**
   * Delays the report of this attempt until {@code end}, and passes its failure to {@code
   * canceller}.
   */
  public void includeQuery(CompletableFuture<?> end, Consumer<SqlException> canceller) {
    holderCount.incrementAndGet();
    var _ = end.whenComplete((_, _) -> releaseWithoutBlocking());
    var _ = failureSignal.thenAccept(canceller);
  }

  /** Adds the {@code profiles} of the subtree of {@code node}, in pre-order. */
  public void addProfiles(PlanNode node, List<OperatorProfile> profiles) {
    PlanProfiler profiler = state.profiler();
    if (profiler != null) {
      profiler.addProfiles(node, profiles);
    }
  }

  /** Returns the number of chunks that have arrived for the root fragment. */
  public long countRootChunks() {
    return state.exchanges().countArrivedChunks(state.getOptions().layout().getCoordinatorIndex());
  }

  AttemptStatus.State getState() {
    if (!state.shards().areAllOpen()) {
      return AttemptStatus.State.BEHIND;
    }
    return resources.hasRunnableTask() ? AttemptStatus.State.RUNNING : AttemptStatus.State.IDLE;
  }

  void acceptReport(SenderReport senderReport) {
    reportListener.accept(senderReport);
  }

  void acceptMessage(int peerNodeId, StreamMessage message) {
    try {
      state.exchanges().acceptMessage(peerNodeId, message);
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Returns the nodes whose loss would leave a task of this node waiting. */
  Set<Integer> getRequiredPeers() {
    Set<Integer> peers = state.exchanges().getActivePeers();
    peers.add(getCoordinatorNodeId());
    return peers;
  }

  /**
   * Returns the nodes on which this attempt must not have ended: its senders and its coordinator.
   */
  Set<Integer> getAwaitedPeers() {
    Set<Integer> peers = state.exchanges().getAwaitedSenders();
    peers.add(getCoordinatorNodeId());
    peers.remove(nodeId);
    return peers;
  }

  /** A coordinator starts an attempt before any other node. */
  boolean isKnownStarted(int peerId) {
    return peerId == getCoordinatorNodeId() || state.exchanges().isForwarded(peerId);
  }

  NodeExchanges getExchanges() {
    return state.exchanges();
  }

  long getAttemptId() {
    return attemptId;
  }

  public int getCoordinatorNodeId() {
    return state.getOptions().layout().coordinatorNodeId();
  }

  public void fail(Throwable cause) {
    fail(cause, nodeId);
  }

  /** Records the first failure and stops the tasks. */
  public void fail(Throwable cause, int suspectNodeId) {
    SqlException exception =
        cause instanceof StackOverflowError
            ? new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
            : SqlException.from(cause);
    if (failure.compareAndSet(
        null,
        new NodeReport.Failure(
            exception.getState(), exception.getMessage(), exception.getDetail(), suspectNodeId))) {
      resources.cancel(exception);
      failureSignal.complete(exception);
      forwardingEnd.complete(null);
      if (exception.getState() == SqlState.INTERNAL_ERROR || cause instanceof OutOfMemoryError) {
        LOGGER.error("A query failed", cause);
      }
    }
  }

  public void stop() {
    fail(STOP_REASON);
  }

  public void release() {
    if (holderCount.decrementAndGet() > 0) {
      return;
    }
    state.exchanges().discardAll();
    state.shards().close();
    resources.close();
    footprints.close();
    PlanProfiler profiler = state.profiler();
    NodeReport outcome =
        new NodeReport(
            failure.get(),
            coreCount,
            counters.roundTrips().sum(),
            counters.frames().sum(),
            counters.bytes().sum(),
            resources.getCpuNanos(),
            resources.getPeakMemoryBytes(),
            resources.getSpilledBytes(),
            fragments.stream()
                .map(
                    fragment ->
                        stageTimes.getOrDefault(
                            fragment.exchange().exchangeId(), NodeReport.StageTime.ZERO))
                .toList(),
            profiler == null ? List.of() : profiler.getProfiles());
    state.exchanges().flushFramesWith(() -> report.complete(outcome));
  }

  /** Makes the first tick after {@code timeout} stop this attempt. */
  void stopAfter(Duration timeout) {
    maxAgeNanos = getAgeNanos() + timeout.toNanos();
  }

  void handleTick() {
    if (getAgeNanos() > maxAgeNanos) {
      stop();
    }
    state.exchanges().flushFramesWith(() -> {});
  }

  /** Holds this attempt until it has forwarded the bundles of other nodes, or has failed. */
  private void startForwarding() {
    holderCount.incrementAndGet();
    var _ =
        state
            .exchanges()
            .startForwarding()
            .whenComplete(
                (_, cause) -> {
                  if (cause != null) {
                    fail(cause);
                  }
                  forwardingEnd.complete(null);
                });
    var _ = forwardingEnd.thenRun(this::releaseWithoutBlocking);
  }

  /** The last release may delete files, which an event loop must not do. */
  private void releaseWithoutBlocking() {
    if (holderCount.getAndUpdate(count -> Math.max(1, count - 1)) == 1) {
      Thread.startVirtualThread(this::release);
    }
  }

  /**
   * A spool that reads an exchange is filled at once: if one worker skipped it, the paused senders
   * would starve the others.
   */
  private void startSpoolTasks(PlanNode plan, Placement placement) {
    if (plan instanceof With with
        && !Fragment.collectFragments(with.producer()).isEmpty()
        && !readsWorkTable(with)) {
      startTasks(placement, (workerIndex, task) -> getWorker(workerIndex).getSpool(with, task));
    }
    plan.getInputs()
        .forEach(
            input ->
                startSpoolTasks(
                    input, plan instanceof Exchange exchange ? exchange.source() : placement));
  }

  /** Such a spool is filled by each iteration of its recursive union. */
  private boolean readsWorkTable(With spool) {
    return !new WorkTables(
            spoolId -> requireNonNull(state.spoolDefinitions().get(spoolId)).producer())
        .getFreeIds(spool.producer())
        .isEmpty();
  }

  private void startTasks(Placement placement, BiConsumer<Integer, TaskContext> body) {
    for (int workerIndex : state.getOptions().layout().getWorkerIndexes(placement, nodeId)) {
      holderCount.incrementAndGet();
      TaskContext task = resources.createTask();
      if (placement instanceof Placement.Coordinator || state.getOptions().isShort()) {
        task.markUrgent();
      }
      task.startThread(() -> runTask(task, () -> body.accept(workerIndex, task)));
    }
  }

  private void runTask(TaskContext task, Runnable body) {
    try {
      task.checkpoint();
      task.callWithCheckpoints(
          () -> {
            body.run();
            return true;
          });
    } catch (RuntimeException | Error e) {
      fail(e);
    } finally {
      // With the permit still held, the last frame waits for the report, and both share a packet.
      task.endSlice();
      release();
    }
  }

  private void runFragment(Fragment fragment, int workerIndex, TaskContext task) {
    try (BatchSource input =
        footprints.trackTask(
            getWorker(workerIndex)
                .createSenderInput(
                    fragment.exchange(),
                    task,
                    observation ->
                        sendReport(new SenderReport(attemptId, workerIndex, observation))))) {
      long sentBytes = state.exchanges().sendAll(fragment, workerIndex, input, task);
      PlanProfiler profiler = state.profiler();
      if (profiler != null) {
        profiler.addProfile(fragment.exchange(), new OperatorProfile(0, 0, 0, 0, sentBytes));
      }
    } finally {
      stageTimes.merge(
          fragment.exchange().exchangeId(),
          new NodeReport.StageTime(task.getCpuNanos(), getAgeNanos()),
          NodeReport.StageTime::add);
    }
  }

  private void sendReport(SenderReport senderReport) {
    if (getCoordinatorNodeId() == nodeId) {
      acceptReport(senderReport);
    } else {
      counters.frames().increment();
      transport.send(getCoordinatorNodeId(), SenderReport.ENDPOINT, senderReport);
    }
  }

  private WorkerState getWorker(int workerIndex) {
    return workers.computeIfAbsent(workerIndex, index -> new WorkerState(state, index));
  }

  private static void collectSpools(PlanNode plan, Map<Integer, With> definitions) {
    if (plan instanceof With with) {
      definitions.put(with.spoolId(), with);
    }
    plan.getInputs().forEach(input -> collectSpools(input, definitions));
  }
}
