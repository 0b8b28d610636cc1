package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.cache.CacheCandidates;
import dev.convoy.distributed.cache.CachePlan;
import dev.convoy.distributed.cache.SubplanCache;
import dev.convoy.distributed.cache.SubplanDirectory;
import dev.convoy.distributed.placement.ReplicaLoads;
import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.QuerySchedule;
import dev.convoy.distributed.schedule.QueryTopology;
import dev.convoy.distributed.schedule.ScheduleBuilder;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.distributed.scheduler.LeaseGrant;
import dev.convoy.distributed.scheduler.QueryLease;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Placement;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.TrafficCounters;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a query into the schedule of an attempt: gets a grant, and applies it and the cache. */
final class AttemptPlanner {
  private final ReplicaSelector selector;
  private final SubplanCache cache;
  private final QueryLease lease;
  private final Map<Integer, Integer> failureCountsByNode = new HashMap<>();
  private final TrafficCounters counters = new TrafficCounters();
  private QueryRequest request;
  private long queueNanos;
  private long planRoundTripBound;
  private long replacedRoundTripBound;

  /** Everything that an attempt needs to start. */
  record PreparedAttempt(
      QueryRequest request,
      QuerySchedule schedule,
      CachePlan cachePlan,
      LeaseGrant grant,
      Predicate<Set<Integer>> canAvoidNodes) {}

  AttemptPlanner(
      QueryRequest request, ReplicaSelector selector, SubplanCache cache, QueryLease lease) {
    this.request = request;
    this.selector = selector;
    this.cache = cache;
    this.lease = lease;
  }

  /** Only a first attempt uses cached subplans. {@code waiter} makes the waits cancellable. */
  PreparedAttempt prepareAttempt(boolean isFirst, TaskContext waiter) {
    QueryTopology topology = QueryTopology.of(request);
    planRoundTripBound =
        Math.max(planRoundTripBound, ScheduleBuilder.computeRoundTripBound(request, topology));
    CacheCandidates candidates = isFirst ? cache.findCandidates(request) : null;
    long requestNanos = System.nanoTime();
    LeaseGrant grant =
        lease.acquireGrant(request, topology, candidates, failureCountsByNode, counters, waiter);
    queueNanos = queueNanos == 0 ? System.nanoTime() - requestNanos : queueNanos;
    PhysicalPlan correctedPlan = correctPlan(grant.misestimate());
    if (correctedPlan != null) {
      setPlan(correctedPlan);
      return prepareAttempt(isFirst, waiter);
    }

    // The relay also decides the workers of wider stages, which must vary to spread the load.
    int relayNodeId =
        Fragment.collectFragments(request.plan().root()).stream()
                .anyMatch(
                    fragment ->
                        fragment.target() instanceof Placement.SomeWorkers some && some.width() > 1)
            ? ReplicaLoads.NO_NODE
            : grant.relayNodeId();
    Supplier<WorkerLayout> layouts =
        () ->
            selector
                .createLayout(request, topology, failureCountsByNode, grant.nodeIds())
                .withRelayNode(relayNodeId);
    CachePlan cachePlan =
        candidates == null
            ? CachePlan.createUncached(request.plan().root(), layouts.get())
            : applyCache(candidates, grant, topology, layouts, waiter);
    return new PreparedAttempt(
        request,
        ScheduleBuilder.buildSchedule(cachePlan.root(), cachePlan.layout()),
        cachePlan,
        grant,
        nodeIds -> selector.canAvoidNodes(topology, nodeIds));
  }

  /** Continues with the plan of {@code replacement}, and tells the scheduler why. */
  void replacePlan(PlanSupervisor.Replacement replacement) {
    if (!request.replanner().isForced()) {
      lease.reportMisestimate(request, replacement.observation());
    }
    setPlan(replacement.plan());
  }

  /** Makes later attempts, and for a short time other queries, avoid {@code nodeIds}. */
  void recordFailure(Set<Integer> nodeIds) {
    excludeNodes(nodeIds);
    nodeIds.forEach(selector::recordFailure);
  }

  /**
   * Makes only this query avoid {@code nodeIds}: the peers of a busy replica are often busy too.
   */
  void excludeNodes(Set<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> failureCountsByNode.merge(nodeId, 1, Integer::sum));
  }

  long getQueueNanos() {
    return queueNanos;
  }

  /** Returns the requests to the scheduler and the cache, as the transport counted them. */
  long getRoundTripCount() {
    return counters.roundTrips().sum();
  }

  /** Returns the sum of the bounds of the plans so far. */
  long getRoundTripBound() {
    return replacedRoundTripBound + planRoundTripBound;
  }

  private void setPlan(PhysicalPlan plan) {
    request = request.withPlan(plan);
    replacedRoundTripBound += planRoundTripBound;
    planRoundTripBound = 0;
  }

  private @Nullable PhysicalPlan correctPlan(@Nullable ExchangeObservation misestimate) {
    return misestimate == null || request.replanner().isForced()
        ? null
        : new PlanSupervisor(request.plan(), request.replanner()).replayObservation(misestimate);
  }

  private CachePlan applyCache(
      CacheCandidates candidates,
      LeaseGrant grant,
      QueryTopology topology,
      Supplier<WorkerLayout> layouts,
      TaskContext waiter) {
    WorkerLayout proposed = layouts.get();
    SubplanDirectory.Reply reply =
        topology.usesSharedScheduler()
            ? grant.cachedSubplans()
            : cache.lookUpSubplans(candidates, request, proposed, counters, waiter);
    if (reply == null) {
      return CachePlan.createUncached(candidates.getRoot(), proposed);
    }
    WorkerLayout holders = reply.holders();
    WorkerLayout layout =
        holders != null
                && ScheduleBuilder.isSuitable(holders, request.plan(), topology)
                && selector.isUsable(topology, holders)
            ? holders.withCoordinator(proposed.coordinatorNodeId())
            : proposed;
    CachePlan plan = cache.preparePlan(candidates, reply, request, layout, counters, waiter);
    // The failed check has marked a node as suspect, so the new layout avoids it.
    return plan == null ? CachePlan.createUncached(candidates.getRoot(), layouts.get()) : plan;
  }
}
