package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.cache.NodeCache;
import dev.convoy.distributed.cache.SubplanCache;
import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.scheduler.NodeScheduler;
import dev.convoy.distributed.scheduler.QueryLease;
import dev.convoy.distributed.worker.AttemptRegistry;
import dev.convoy.distributed.worker.AttemptStatus;
import dev.convoy.distributed.worker.TemplateCache;
import dev.convoy.runtime.NodeClock;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.Transport;
import dev.convoy.transport.WriteBatch;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's query service: coordinates its clients' queries, and runs fragments for other
 * coordinators. One per node.
 */
public final class QueryCoordinator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryCoordinator.class);

  private final Transport transport;
  private final NodeResources resources;
  private final ShardOpener shardOpener;
  private final AttemptRegistry registry;
  private final ReplicaSelector selector;
  private final SubplanCache subplanCache;
  private final NodeScheduler scheduler;
  private final Map<Long, CoordinatedAttempt> attempts = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("query-timer").factory());
  private final FetchTimeout fetchTimeout = new FetchTimeout();
  private final PlanSender planSender;
  private long tickCount;

  /** Registers the query endpoints with {@code transport}. */
  public QueryCoordinator(Transport transport, NodeResources resources, ShardOpener shardOpener) {
    this(transport, resources, shardOpener, NodeClock::getNanos);
    var _ =
        timer.scheduleWithFixedDelay(
            this::runPeriodicChecks,
            SchedulingConfig.TICK_NANOS,
            SchedulingConfig.TICK_NANOS,
            TimeUnit.NANOSECONDS);
  }

  /** Starts no timer: the caller advances {@code clock} and calls {@link #runPeriodicChecks}. */
  QueryCoordinator(
      Transport transport, NodeResources resources, ShardOpener shardOpener, LongSupplier clock) {
    this.transport = transport;
    this.resources = resources;
    this.shardOpener = shardOpener;
    planSender = new PlanSender(transport);
    registry = new AttemptRegistry(transport, resources, shardOpener);
    selector = new ReplicaSelector(transport, resources, clock);
    subplanCache =
        new SubplanCache(
            transport, resources, shardOpener, registry.getCache(), selector::recordFailure);
    scheduler =
        new NodeScheduler(
            transport, resources.getCoreCount(), selector, subplanCache.getDirectory(), clock);
    transport.registerReceiver(
        AttemptStatus.ENDPOINT,
        (nodeId, status) ->
            findAttempt(status.attemptId())
                .ifPresent(attempt -> attempt.acceptStatus(nodeId, status.state())));
  }

  /**
   * Returns the query, which starts at its first read. The snapshot must stay open until the query
   * is closed.
   */
  public QueryExecution execute(QueryRequest request) {
    QueryLease lease = scheduler.createLease();
    return new QueryExecution(
        request, this, new AttemptPlanner(request, selector, subplanCache, lease), lease);
  }

  /** Raises 53000 if a short query would be refused now, so that its caller need not plan it. */
  public void checkShortQueryAdmission() {
    if (resources.isOverloaded()) {
      throw scheduler.refuseShortQuery();
    }
  }

  /** Returns the cores that a plan may count on for each of {@code nodeIds}. */
  public int getMinCoreCount(Set<Integer> nodeIds) {
    return selector.getMinCoreCount(nodeIds);
  }

  /** Returns the age of the oldest attempt with tasks on this node, or zero. */
  public Duration getOldestAttemptAge() {
    return registry.getOldestAge();
  }

  /** Returns the number of attempts with tasks on this node. */
  public int getRunningAttemptCount() {
    return registry.getRunningCount();
  }

  /** Returns the number of attempts that have had tasks on this node, except those of warm-ups. */
  public long getStartedAttemptCount() {
    return registry.getStartedCount();
  }

  public NodeCache getCache() {
    return registry.getCache();
  }

  public int getWaitingQueryCount() {
    return scheduler.getWaitingCount();
  }

  /** Returns the number of this coordinator's queries that were refused because of an overload. */
  public long getRefusedQueryCount() {
    return scheduler.getRefusedCount();
  }

  @Override
  public void close() {
    timer.shutdownNow();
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

  /** Takes the node ids of each zone. */
  public void recordZones(Collection<Set<Integer>> nodeIdsByZone) {
    selector.recordZones(nodeIdsByZone);
  }

  int getLeaseCount() {
    return scheduler.getLeaseCount();
  }

  /** Returns whether this node is one of {@code replicaNodeIds}, and is not avoided. */
  boolean hasHealthyReplica(List<Integer> replicaNodeIds) {
    int localId = transport.getLocalNodeId();
    return replicaNodeIds.contains(localId) && selector.isHealthy(localId);
  }

  /** As {@link ShardOpener#openShard}, but never throws. */
  CompletableFuture<TableReader> openShard(int shardId, byte[] readToken) {
    return CompletableFuture.allOf().thenCompose(_ -> shardOpener.openShard(shardId, readToken));
  }

  PlanSender getPlanSender() {
    return planSender;
  }

  TemplateCache getTemplates() {
    return registry.getTemplates();
  }

  FetchTimeout getFetchTimeout() {
    return fetchTimeout;
  }

  boolean hasIdleCore() {
    return resources.getRunnableTaskCount() < resources.getCoreCount();
  }

  QueryResources openResources() {
    return resources.openQuery(Long.MAX_VALUE);
  }

  CoordinatedAttempt startAttempt(AttemptPlanner.PreparedAttempt prepared) {
    CoordinatedAttempt attempt =
        new CoordinatedAttempt(prepared, transport, selector, registry, this);
    attempts.put(attempt.getAttemptId(), attempt);
    new WriteBatch().flushWith(attempt::sendRequests);
    var _ = attempt.getReports().whenComplete((_, _) -> attempts.remove(attempt.getAttemptId()));
    return attempt;
  }

  /** Runs the checks of one tick. */
  void runPeriodicChecks() {
    attempts.values().forEach(attempt -> runCheck(attempt::checkProgress));
    runCheck(scheduler::checkTimeouts);
    runCheck(registry::handleTick);
    if (++tickCount % SchedulingConfig.PEER_CHECK_PERIOD_TICKS == 0) {
      runCheck(registry::checkPeers);
    }
  }

  private Optional<CoordinatedAttempt> findAttempt(long attemptId) {
    return Optional.ofNullable(attempts.get(attemptId));
  }

  private static void runCheck(Runnable check) {
    try {
      check.run();
    } catch (RuntimeException | Error e) {
      // An exception that reached the timer would cancel it, and with it all timeouts.
      LOGGER.error("A periodic check of the running queries failed", e);
    }
  }
}
