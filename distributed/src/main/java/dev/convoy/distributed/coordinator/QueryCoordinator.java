package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.admission.AdmissionControl;
import dev.convoy.distributed.cache.SubplanCache;
import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.worker.AttemptRegistry;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A node's query service: coordinates its clients' queries, and runs fragments for other
 * coordinators. One per node.
 */
public final class QueryCoordinator implements AutoCloseable {
  private static final long PROBE_PERIOD_MILLIS = 100;
  private static final long MAINTENANCE_PERIOD_MILLIS = 2000;
  private static final Duration GATE_TIMEOUT = Duration.ofMillis(200);

  private final Transport transport;
  private final NodeResources resources;
  private final AttemptRegistry registry;
  private final ReplicaSelector selector;
  private final SubplanCache subplanCache;
  private final AdmissionControl admission;
  private final Set<CoordinatedAttempt> attempts = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("query-timer").factory());

  /** Registers the query endpoints with {@code transport}. */
  public QueryCoordinator(Transport transport, NodeResources resources, ShardOpener shardOpener) {
    this.transport = transport;
    this.resources = resources;
    registry = new AttemptRegistry(transport, resources, shardOpener);
    selector = new ReplicaSelector(transport, resources);
    subplanCache = new SubplanCache(transport, resources, shardOpener, registry.getCache());
    admission = new AdmissionControl(transport, resources.getCoreCount(), GATE_TIMEOUT);
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              attempts.forEach(CoordinatedAttempt::probeSlowNodes);
              admission.expireSlots();
            },
            PROBE_PERIOD_MILLIS,
            PROBE_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
    var _ =
        timer.scheduleWithFixedDelay(
            registry::maintain,
            MAINTENANCE_PERIOD_MILLIS,
            MAINTENANCE_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the query, which starts at its first read. The snapshot must stay open until the query
   * is closed.
   */
  public QueryExecution execute(QueryRequest request) {
    return new QueryExecution(request, this, resources.openQuery(0).createTask());
  }

  /** Returns the number of attempts with tasks on this node. */
  public int getRunningAttemptCount() {
    return registry.getRunningCount();
  }

  /** Returns the number of attempts that have had tasks on this node. */
  public long getStartedAttemptCount() {
    return registry.getStartedCount();
  }

  /** Returns the size of the cached rows on this node. */
  public long getCachedBytes() {
    return registry.getCache().getUsedBytes();
  }

  public int getWaitingQueryCount() {
    return admission.getWaitingCount();
  }

  /** Returns the number of this coordinator's queries that were refused because of an overload. */
  public long getRefusedQueryCount() {
    return admission.getRefusedCount();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  AdmissionControl getAdmission() {
    return admission;
  }

  /** Prefers other replicas to those on {@code nodeId} for a short time. */
  public void avoidNode(int nodeId) {
    selector.recordFailure(nodeId);
  }

  /**
   * Takes the recent load of the data nodes, in percent by node id. Expected about once a second.
   */
  public void recordLoads(Map<Integer, Integer> loadPercents) {
    selector.recordLoads(loadPercents);
  }

  ReplicaSelector getSelector() {
    return selector;
  }

  /**
   * {@code waiter} makes the waits before the start cancellable. Only a first attempt uses cached
   * subplans.
   */
  CoordinatedAttempt startAttempt(
      QueryRequest request, Map<Integer, Integer> suspicions, boolean isFirst, TaskContext waiter) {
    CoordinatedAttempt attempt =
        new CoordinatedAttempt(
            request,
            suspicions,
            transport,
            selector,
            registry,
            isFirst ? subplanCache : null,
            waiter);
    attempts.add(attempt);
    var _ = attempt.collectReports().thenRun(() -> attempts.remove(attempt));
    return attempt;
  }
}
