package dev.convoy.distributed.scheduler;

import dev.convoy.distributed.admission.AdmissionQueue;
import dev.convoy.distributed.cache.SubplanDirectory;
import dev.convoy.distributed.placement.ReplicaLoads;
import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's two schedulers: its own, for the queries that it coordinates, and the shared one, which
 * is in use on one node of a large cluster.
 */
public final class NodeScheduler {
  private static final int MIN_OWN_SLOT_COUNT = 16;
  private static final int MIN_SHARED_SLOT_COUNT = 48;
  private static final double OWN_SLOT_SECONDS = 0.5;
  // A wide query waits for its slowest node, so it takes 0.5 s while most nodes still have idle
  // time (journal/decisions/execution/cache_at_peak_load.md).
  private static final double SHARED_SLOT_SECONDS = 1;
  private static final long MAX_OWN_CORE_NANOS = TimeUnit.SECONDS.toNanos(1);
  // Replicas share the queries, and a wide one counts until its slowest node ends.
  private static final long MAX_SHARED_CORE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Transport transport;
  private final ReplicaSelector selector;
  private final SchedulerService own;
  private final SchedulerService shared;
  private final Map<Long, PendingRequest> unacknowledged = new ConcurrentHashMap<>();
  private final LongAdder refusedCount = new LongAdder();

  private record PendingRequest(
      CompletableFuture<Optional<LeaseGrant>> reply, AtomicInteger tickCount) {}

  /** Registers the scheduler's endpoints with {@code transport}. */
  public NodeScheduler(
      Transport transport,
      int coreCount,
      ReplicaSelector selector,
      SubplanDirectory directory,
      LongSupplier clock) {
    this.transport = transport;
    this.selector = selector;
    int nodeId = transport.getLocalNodeId();
    AdmissionQueue.Limits ownLimits =
        new AdmissionQueue.Limits(
            Math.max(MIN_OWN_SLOT_COUNT, coreCount),
            OWN_SLOT_SECONDS,
            MAX_OWN_CORE_NANOS,
            Duration.ofSeconds(1));
    AdmissionQueue.Limits sharedLimits =
        new AdmissionQueue.Limits(
            Math.max(MIN_SHARED_SLOT_COUNT, 4 * coreCount),
            SHARED_SLOT_SECONDS,
            MAX_SHARED_CORE_NANOS,
            Duration.ofSeconds(4));
    own =
        new SchedulerService(
            new ReplicaLoads(nodeId, selector::getZones), coreCount, ownLimits, directory, clock);
    shared =
        new SchedulerService(
            new ReplicaLoads(nodeId, selector::getZones),
            coreCount,
            sharedLimits,
            directory,
            clock);
    transport.registerHandler(LeaseMessages.ACQUIRE, this::handleRequest);
    transport.registerReceiver(LeaseMessages.NOTIFY, (_, notice) -> shared.acceptNotice(notice));
    transport.registerReceiver(
        LeaseMessages.QUEUED, (_, queued) -> unacknowledged.remove(queued.queryId()));
    transport.addDisconnectListener(shared::releaseLeasesOf);
  }

  /** Returns the lease of a new query, which has not asked for a grant yet. */
  public QueryLease createLease() {
    return new QueryLease(this, selector);
  }

  /** Expires slots and requests. Call it every {@link SchedulingConfig#TICK_NANOS}. */
  public void checkTimeouts() {
    own.expireLeases();
    shared.expireLeases();
    for (PendingRequest request : unacknowledged.values()) {
      if (request.tickCount().incrementAndGet() > SchedulingConfig.SCHEDULER_TIMEOUT_TICKS) {
        request.reply().complete(Optional.empty());
      }
    }
  }

  public int getWaitingCount() {
    return own.getWaitingCount() + shared.getWaitingCount();
  }

  /** Returns the number of queries that wait for this node's schedulers or run with their grant. */
  public int getLeaseCount() {
    return own.getLeaseCount() + shared.getLeaseCount();
  }

  public long getRefusedCount() {
    return refusedCount.sum();
  }

  /** Counts the refusal of a short query, and returns its error. */
  public SqlException refuseShortQuery() {
    recordRefusal();
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the cluster is overloaded: short queries arrive at node "
            + transport.getLocalNodeId()
            + " faster than they end; retry later");
  }

  void recordRefusal() {
    refusedCount.increment();
  }

  CompletableFuture<LeaseGrant> requestOwnGrant(LeaseMessages.Request request) {
    return own.acquireLease(transport.getLocalNodeId(), request);
  }

  /** Completes with nothing if {@code schedulerId} does not answer, and fails if it refuses. */
  CompletableFuture<Optional<LeaseGrant>> requestSharedGrant(
      int schedulerId, LeaseMessages.Request request, TrafficCounters counters) {
    PendingRequest pending = new PendingRequest(new CompletableFuture<>(), new AtomicInteger());
    unacknowledged.put(request.queryId(), pending);
    var _ =
        transport
            .call(schedulerId, LeaseMessages.ACQUIRE, request, null, counters)
            .whenComplete(
                (grant, failure) -> {
                  if (failure != null
                      && SqlException.from(failure).getState() == SqlState.INSUFFICIENT_RESOURCES) {
                    pending.reply().completeExceptionally(failure);
                  } else {
                    pending.reply().complete(Optional.ofNullable(grant));
                  }
                });
    return pending
        .reply()
        .whenComplete((_, _) -> unacknowledged.remove(request.queryId(), pending));
  }

  /** A null {@code schedulerId} stands for this node's own scheduler. */
  void sendNotice(@Nullable Integer schedulerId, LeaseMessages.Notice notice) {
    if (schedulerId == null) {
      own.acceptNotice(notice);
    } else {
      transport.send(schedulerId, LeaseMessages.NOTIFY, notice);
    }
  }

  Transport getTransport() {
    return transport;
  }

  private CompletableFuture<LeaseGrant> handleRequest(
      int coordinatorId, LeaseMessages.Request request) {
    CompletableFuture<LeaseGrant> grant = shared.acquireLease(coordinatorId, request);
    if (!grant.isDone()) {
      transport.send(
          coordinatorId, LeaseMessages.QUEUED, new LeaseMessages.Queued(request.queryId()));
    }
    return grant;
  }
}
