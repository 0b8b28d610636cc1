package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.PeerReplies;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's part of the cluster's cache of subplan results. Before an execution, the coordinator
 * asks the query's {@link SubplanDirectory} about its subplans, has the {@link InputChecker}
 * compute the digests of the repeated ones at the query's snapshot, and replaces those whose digest
 * equals that of a cached result.
 */
public final class SubplanCache {

  private final Transport transport;
  private final NodeCache cache;
  private final InputChecker checker;

  /** Registers the cache's endpoints with {@code transport}. */
  public SubplanCache(
      Transport transport, NodeResources resources, ShardOpener shardOpener, NodeCache cache) {
    this.transport = transport;
    this.cache = cache;
    checker = new InputChecker(transport, resources, shardOpener, cache);
    SubplanDirectory directory = new SubplanDirectory(cache.getBookkeepingBytes());
    transport.registerHandler(
        SubplanDirectory.LOOKUP,
        (_, lookup) -> CompletableFuture.completedFuture(directory.lookUp(lookup)));
    transport.registerReceiver(
        SubplanDirectory.REPORT, (_, report) -> directory.acceptReport(report));
  }

  /**
   * Returns the plan to run for {@code request}. It runs on {@code proposedLayout}, or on similar
   * workers that hold cached pieces and pass {@code isUsable}.
   *
   * @param counters counts one round trip for the lookup, and one for each other node that checks
   *     inputs
   */
  public CachePlan preparePlan(
      QueryRequest request,
      WorkerLayout proposedLayout,
      Predicate<WorkerLayout> isUsable,
      TrafficCounters counters,
      TaskContext waiter) {
    if (!request.isCacheEnabled()
        || request.isProfiled()
        || request.plan().shardIds() != null
        || request.isShort()) {
      return CachePlan.createUncached(request.plan().root(), proposedLayout);
    }
    PlanNode root = AggregateBeforeSemiJoin.rewritePlan(request.plan().root());
    CachePlan uncached = CachePlan.createUncached(root, proposedLayout);
    Subplan plan = SubplanAnalyzer.analyzePlan(root, request.evaluationContext().timeZone());
    List<Subplan> cacheable = plan.listCacheable();
    if (cacheable.isEmpty()) {
      return uncached;
    }
    int homeId = selectHome(plan, request);
    SubplanDirectory.Lookup lookup =
        new SubplanDirectory.Lookup(
            cacheable.stream().map(Subplan::fingerprint).distinct().toList(), proposedLayout);
    // A timeout would make a busy cluster lose its cache, and so become busier.
    CompletableFuture<SubplanDirectory.Reply> answer =
        transport.call(homeId, SubplanDirectory.LOOKUP, lookup, null, counters);
    if (!PeerReplies.awaitAll(Map.of(homeId, answer), transport, waiter)) {
      return uncached;
    }
    SubplanDirectory.Reply reply = answer.join();
    List<Subplan> repeated =
        cacheable.stream()
            .filter(subplan -> reply.advice().containsKey(subplan.fingerprint()))
            .toList();
    if (repeated.isEmpty()) {
      return uncached;
    }
    WorkerLayout holders = reply.holders();
    WorkerLayout layout =
        holders != null && isUsable.test(holders)
            ? holders.withCoordinator(proposedLayout.coordinatorNodeId())
            : proposedLayout;
    Map<Digest, Scan> scans = new LinkedHashMap<>();
    repeated.forEach(subplan -> scans.putAll(subplan.scans()));
    InputChecker.Reply checked =
        checker.checkInputs(
            new InputChecker.Inputs(
                reply.seed(), List.copyOf(scans.values()), request.evaluationContext()),
            listPieces(repeated, reply, layout),
            layout,
            request,
            counters,
            waiter);
    if (checked == null) {
      return uncached;
    }
    Map<Digest, Digest> inputDigests =
        combineDigests(repeated, List.copyOf(scans.keySet()), checked.digests());
    return new SubplanSelection(reply, inputDigests, checked, layout, cache)
        .rewritePlan(plan, report -> transport.send(homeId, SubplanDirectory.REPORT, report));
  }

  /** Queries that read the same tables and columns have the same home, whatever their constants. */
  private int selectHome(Subplan plan, QueryRequest request) {
    long shape =
        plan.scans().values().stream()
            .mapToLong(
                scan ->
                    31 * scan.table().tableId()
                        + Set.copyOf(scan.ordinals()).stream()
                            .mapToLong(VectorHasher::hashLong)
                            .sum())
            .distinct()
            .sum();
    return request
        .replicaNodeIds()
        .apply(Math.floorMod(VectorHasher.hashLong(shape), request.shardCount()))
        .stream()
        .filter(transport::isReachable)
        .max(Comparator.comparingLong(nodeId -> VectorHasher.hashLong(shape + nodeId)))
        .orElse(transport.getLocalNodeId());
  }

  private static @Nullable CachedResult findResult(Subplan subplan, SubplanDirectory.Reply reply) {
    return requireNonNull(reply.advice().get(subplan.fingerprint())).result();
  }

  /** Returns, by node, the pieces of the results that the workers of {@code layout} should hold. */
  private static Map<Integer, List<PieceDirective.PieceKey>> listPieces(
      List<Subplan> repeated, SubplanDirectory.Reply reply, WorkerLayout layout) {
    Map<Integer, List<PieceDirective.PieceKey>> pieces = new HashMap<>();
    for (Subplan subplan : repeated) {
      CachedResult result = findResult(subplan, reply);
      if (result != null && result.layout() != null && result.isReadableBy(layout)) {
        PieceDirective directive =
            PieceDirective.create(subplan, subplan.node(), result.resultId(), false);
        for (int workerIndex : layout.getWorkerIndexes(subplan.placement())) {
          pieces
              .computeIfAbsent(layout.getNodeId(workerIndex), _ -> new ArrayList<>())
              .add(directive.getKey(workerIndex));
        }
      }
    }
    return pieces;
  }

  /** Returns the input digest of each subplan whose scans all have one. */
  private static Map<Digest, Digest> combineDigests(
      List<Subplan> subplans, List<Digest> scanFingerprints, List<@Nullable Digest> scanDigests) {
    Map<Digest, Digest> inputDigests = new HashMap<>();
    for (Subplan subplan : subplans) {
      Digest combined = Digest.EMPTY;
      for (Digest scanFingerprint : subplan.scans().keySet()) {
        Digest digest = scanDigests.get(scanFingerprints.indexOf(scanFingerprint));
        combined =
            combined == null || digest == null
                ? null
                : combined.append(digest.high()).append(digest.low());
      }
      if (combined != null) {
        inputDigests.put(subplan.fingerprint(), combined);
      }
    }
    return inputDigests;
  }
}
