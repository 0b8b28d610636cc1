package dev.convoy.distributed.scheduler;

import dev.convoy.distributed.admission.AdmissionQueue;
import dev.convoy.distributed.admission.CostClass;
import dev.convoy.distributed.admission.ExpectedCost;
import dev.convoy.distributed.cache.Digest;
import dev.convoy.distributed.cache.SubplanDirectory;
import dev.convoy.distributed.placement.ReplicaLoads;
import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The state and the decisions of one scheduler. It does no I/O. Thread-safe. */
final class SchedulerService {
  // A release that was lost must not block long queries forever.
  private static final long MAX_LEASE_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final double MAX_HEDGED_FRACTION = 0.03;
  private static final double MAX_HEDGE_CREDIT = 10;
  // If an expected answer is stale, its query runs as a light one, and without cached subplans.
  private static final long MAX_UNEXPECTED_MISS_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LongSupplier clock;
  private final SubplanDirectory directory;
  private final ShapeHistory history;
  private final AdmissionQueue queue;
  private final ReplicaLoads loads;
  private final Map<Long, Lease> leases = new HashMap<>();
  private double hedgeCredit = MAX_HEDGE_CREDIT;

  private static final class Lease {
    final int coordinatorId;
    final QueryShape firstShape;
    // The shapes of all plans of the query, each of which is charged with the usage of the last.
    final Set<QueryShape> shapes = new HashSet<>();
    long arrivalNanos;

    Lease(int coordinatorId, QueryShape firstShape) {
      this.firstShape = firstShape;
      this.coordinatorId = coordinatorId;
    }

    boolean expectsCachedAnswer() {
      return firstShape.equals(QueryShape.CACHED_ANSWER);
    }
  }

  SchedulerService(
      ReplicaLoads loads,
      int coreCount,
      AdmissionQueue.Limits limits,
      SubplanDirectory directory,
      LongSupplier clock) {
    this.clock = clock;
    this.directory = directory;
    history = new ShapeHistory(coreCount, limits.maxCoreNanos());
    this.loads = loads;
    queue = new AdmissionQueue(limits, history::estimateCost, clock);
  }

  /** The future fails if the lease is released before it is granted. Raises 53000 if overloaded. */
  synchronized CompletableFuture<LeaseGrant> acquireLease(
      int coordinatorId, LeaseMessages.Request request) {
    QueryShape admittedShape =
        expectsCachedAnswer(request) ? QueryShape.CACHED_ANSWER : request.shape();
    CompletableFuture<Boolean> admission =
        request.isAdmitted()
            ? CompletableFuture.completedFuture(true)
            : request.mayBeRefused()
                ? queue.requestSlot(request.queryId(), admittedShape)
                : queue.enqueueQuery(request.queryId(), admittedShape);
    Lease lease =
        leases.computeIfAbsent(
            request.queryId(),
            _ -> {
              history.addOutstanding(admittedShape, 1);
              return new Lease(coordinatorId, admittedShape);
            });
    request.failedNodeIds().forEach(nodeId -> loads.avoidNode(nodeId, clock.getAsLong()));
    return admission.thenCompose(
        isAdmitted ->
            directory
                .awaitRecordings(isAdmitted ? request.fingerprints() : List.of())
                .thenApply(_ -> grantLease(lease, request, isAdmitted)));
  }

  private synchronized LeaseGrant grantLease(
      Lease lease, LeaseMessages.Request request, boolean isAdmitted) {
    if (!isAdmitted || !lease.equals(leases.get(request.queryId()))) {
      throw new SqlException(
          SqlState.QUERY_CANCELED, "query " + request.queryId() + " has left the queue");
    }
    return createGrant(lease, request);
  }

  synchronized void acceptNotice(LeaseMessages.Notice notice) {
    long now = clock.getAsLong();
    switch (notice) {
      case LeaseMessages.ReleaseSlot(long queryId) -> queue.releaseSlot(queryId);
      case LeaseMessages.Misestimate(QueryShape shape, ExchangeObservation observation) ->
          history.recordMisestimate(shape, observation, now);
      case LeaseMessages.ReleaseLease release -> {
        Lease lease = leases.get(release.queryId());
        QueryUsage usage = release.usage();
        // Cached answers would make the partial hits of their shape seem light.
        if (lease != null
            && usage != null
            && !(lease.expectsCachedAnswer() && usage.hasCacheHit())) {
          lease.shapes.forEach(
              shape -> history.recordUsage(shape.withCacheHit(usage.hasCacheHit()), usage));
          loads.recordSpeeds(usage.shardNanosByNode(), now);
        }
        removeLeases(List.of(release.queryId()));
      }
    }
  }

  /** Each queued query of a lost coordinator would otherwise hold a slot until that expires. */
  synchronized void releaseLeasesOf(int coordinatorId) {
    removeLeasesIf(lease -> lease.coordinatorId == coordinatorId);
  }

  /** Call it several times a second. */
  synchronized void expireLeases() {
    long now = clock.getAsLong();
    if (!leases.isEmpty()) {
      removeLeasesIf(
          lease -> !lease.shapes.isEmpty() && now - lease.arrivalNanos > MAX_LEASE_NANOS);
      queue.expireSlots();
    }
  }

  synchronized int getWaitingCount() {
    return queue.getWaitingCount();
  }

  synchronized int getLeaseCount() {
    return leases.size();
  }

  private void removeLeasesIf(Predicate<Lease> isSelected) {
    removeLeases(
        leases.entrySet().stream()
            .filter(entry -> isSelected.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private void removeLeases(List<Long> queryIds) {
    queryIds.stream()
        .map(leases::remove)
        .filter(Objects::nonNull)
        .forEach(lease -> history.addOutstanding(lease.firstShape, -1));
    queryIds.forEach(loads::removeQuery);
    queue.releaseSlots(queryIds);
  }

  private LeaseGrant createGrant(Lease lease, LeaseMessages.Request request) {
    long now = clock.getAsLong();
    // A retry keeps its position in the order of queries.
    lease.arrivalNanos = lease.shapes.isEmpty() ? now : lease.arrivalNanos;
    boolean isRepeated = !lease.shapes.add(request.shape());
    hedgeCredit =
        Math.clamp(
            hedgeCredit + (isRepeated ? -1 : MAX_HEDGED_FRACTION),
            -MAX_HEDGE_CREDIT,
            MAX_HEDGE_CREDIT);

    int[] nodeIds =
        loads.selectReplicas(
            request.queryId(), request.candidates(), getWork(request.shape()), now);
    SubplanDirectory.Reply cached = null;
    if (!request.fingerprints().isEmpty()) {
      cached = lookUpSubplans(lease, request, nodeIds, now);
      WorkerLayout holders = cached.holders();
      nodeIds = holders == null ? nodeIds : holders.getOwnerNodeIds();
    }
    QueryShape shape =
        lease.expectsCachedAnswer() && cached != null
            ? QueryShape.CACHED_ANSWER
            : request.shape().withCacheHit(cached != null && cached.expectsHit());
    int relayNodeId = loads.addQuery(request.queryId(), nodeIds, getWork(shape), now);
    return new LeaseGrant(
        history.computePriority(shape, lease.arrivalNanos),
        history.getTypicalLatencyNanos(lease.expectsCachedAnswer() ? request.shape() : shape),
        hedgeCredit > 0,
        nodeIds,
        relayNodeId,
        cached,
        history.findMisestimate(request.shape(), now));
  }

  private boolean expectsCachedAnswer(LeaseMessages.Request request) {
    ExpectedCost missCost = history.estimateCost(request.shape());
    return request.answerFingerprint() != null
        && (missCost.costClass() == CostClass.LIGHT || missCost.costClass() == CostClass.STANDARD)
        && missCost.coreNanos() <= MAX_UNEXPECTED_MISS_NANOS
        && directory.hasStableResult(request.cacheShape(), request.answerFingerprint());
  }

  private SubplanDirectory.Reply lookUpSubplans(
      Lease lease, LeaseMessages.Request request, int[] nodeIds, long now) {
    Digest answer = lease.expectsCachedAnswer() ? request.answerFingerprint() : null;
    SubplanDirectory.Lookup lookup =
        new SubplanDirectory.Lookup(
            request.cacheShape(),
            answer == null ? request.fingerprints() : List.of(answer),
            nodeIds);
    ReplicaLoads.Work work = getWork(request.shape().withCacheHit(true));
    return request.candidates().prefersFirst()
        ? directory.lookUp(lookup)
        : directory.lookUp(
            lookup, holderIds -> loads.estimateLastFinishNanos(holderIds, work, now));
  }

  private ReplicaLoads.Work getWork(QueryShape shape) {
    ExpectedCost cost = history.estimateCost(shape);
    return new ReplicaLoads.Work(cost.coreNanos(), cost.costClass() == CostClass.LONG);
  }
}
