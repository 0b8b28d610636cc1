package dev.convoy.distributed.scheduler;

import dev.convoy.distributed.cache.CacheCandidates;
import dev.convoy.distributed.placement.ReplicaCandidates;
import dev.convoy.distributed.placement.ReplicaLoads;
import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.PeerReplies;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.distributed.schedule.QueryTopology;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One query's dealings with the schedulers. Used by one thread at a time. */
public final class QueryLease {
  private final long queryId = ThreadLocalRandom.current().nextLong();
  private final NodeScheduler scheduler;
  private final ReplicaSelector selector;
  // The nodes whose shared scheduler was asked, the latest one last. Null is the own scheduler.
  private final List<@Nullable Integer> schedulerIds = new ArrayList<>();
  private boolean isAdmitted;

  QueryLease(NodeScheduler scheduler, ReplicaSelector selector) {
    this.scheduler = scheduler;
    this.selector = selector;
  }

  /**
   * Waits until an attempt may start, in at most one round trip. Only the first attempt of a query
   * that is not short can wait, or be refused with 53000.
   *
   * @param subplans the subplans that a shared scheduler is to look up
   * @param waiter makes the wait cancellable
   */
  public LeaseGrant acquireGrant(
      QueryRequest request,
      QueryTopology topology,
      @Nullable CacheCandidates subplans,
      Map<Integer, Integer> failureCountsByNode,
      TrafficCounters counters,
      TaskContext waiter) {
    if (request.isShort()) {
      if (!isAdmitted
          && request.mayBeRefused()
          && waiter.getQuery().isNodeOverloaded()
          && request.readsShards()) {
        throw scheduler.refuseShortQuery();
      }
      isAdmitted = true;
      return new LeaseGrant(
          QueryPriority.createDefault(),
          SchedulingConfig.TICK_NANOS,
          false,
          new int[0],
          ReplicaLoads.NO_NODE,
          null,
          null);
    }
    QueryShape shape = QueryShape.of(request);
    try {
      LeaseGrant grant = null;
      Integer schedulerId = findSchedulerId(topology);
      if (schedulerId != null) {
        grant =
            awaitSharedGrant(
                schedulerId,
                new LeaseMessages.Request(
                    queryId,
                    shape,
                    isAdmitted,
                    request.mayBeRefused(),
                    selector.listCandidates(request, topology, failureCountsByNode),
                    failureCountsByNode.keySet().stream()
                        .filter(nodeId -> !selector.isHealthy(nodeId))
                        .collect(Collectors.toSet()),
                    subplans == null ? 0 : subplans.getShape(),
                    subplans == null ? List.of() : subplans.getFingerprints(),
                    subplans == null ? null : subplans.getAnswerFingerprint()),
                counters,
                waiter);
      }
      if (grant == null) {
        schedulerIds.add(null);
        grant =
            waiter.await(
                scheduler.requestOwnGrant(
                    new LeaseMessages.Request(
                        queryId,
                        shape,
                        isAdmitted,
                        request.mayBeRefused(),
                        ReplicaCandidates.NONE,
                        Set.of(),
                        0,
                        List.of(),
                        null)));
      }
      isAdmitted = true;
      return grant;
    } catch (SqlException e) {
      if (e.getState() == SqlState.INSUFFICIENT_RESOURCES) {
        scheduler.recordRefusal();
      }
      throw e;
    }
  }

  /** Lets later queries avoid the plan of {@code request}, which {@code observation} refuted. */
  public void reportMisestimate(QueryRequest request, ExchangeObservation observation) {
    sendNotice(new LeaseMessages.Misestimate(QueryShape.of(request), observation));
  }

  /** Frees the slot of a query whose pace its client now sets. */
  public void releaseSlot() {
    sendNotice(new LeaseMessages.ReleaseSlot(queryId));
  }

  /** Ends the lease. {@code usage} is null if no attempt ran to its end. */
  public void releaseLease(@Nullable QueryUsage usage) {
    sendNotice(new LeaseMessages.ReleaseLease(queryId, usage));
  }

  private void sendNotice(LeaseMessages.Notice notice) {
    schedulerIds.stream().distinct().forEach(nodeId -> scheduler.sendNotice(nodeId, notice));
  }

  /** The first shards share their nodes with the metadata group, so the last one is used. */
  private @Nullable Integer findSchedulerId(QueryTopology topology) {
    return topology.usesSharedScheduler()
        ? topology.getReplicaNodeIds(topology.shardCount() - 1).stream()
            .filter(selector::isHealthy)
            .findFirst()
            .orElse(null)
        : null;
  }

  private @Nullable LeaseGrant awaitSharedGrant(
      int schedulerId,
      LeaseMessages.Request request,
      TrafficCounters counters,
      TaskContext waiter) {
    schedulerIds.add(schedulerId);
    CompletableFuture<Optional<LeaseGrant>> reply =
        scheduler.requestSharedGrant(schedulerId, request, counters);
    PeerReplies.awaitReplies(Map.of(schedulerId, reply), 0, scheduler.getTransport(), waiter);
    LeaseGrant grant = waiter.await(reply).orElse(null);
    if (grant == null) {
      scheduler.getTransport().probe(schedulerId);
      selector.recordFailure(schedulerId);
    }
    return grant;
  }
}
