package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.distributed.schedule.PeerReplies;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.Scan;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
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
  private final SubplanDirectory directory;
  // The suspensions that directories have reported.
  private final Cache<Long, Long> resumptionNanosByShape =
      CacheBuilder.newBuilder().maximumSize(CacheBackoff.MAX_SHAPE_COUNT).build();

  /** Registers the cache's endpoints. {@code failureListener} gets each node that fails a check. */
  public SubplanCache(
      Transport transport,
      NodeResources resources,
      ShardOpener shardOpener,
      NodeCache cache,
      IntConsumer failureListener) {
    this.transport = transport;
    this.cache = cache;
    checker = new InputChecker(transport, resources, shardOpener, cache, failureListener);
    directory = new SubplanDirectory(transport.getLocalNodeId(), cache.getBookkeepingBytes());
    transport.registerHandler(
        SubplanDirectory.LOOKUP,
        (_, lookup) ->
            directory
                .awaitRecordings(lookup.fingerprints())
                .thenApply(_ -> directory.lookUp(lookup)));
    transport.registerReceiver(
        SubplanDirectory.EXECUTION_START, (_, start) -> directory.acceptExecutionStart(start));
    transport.registerReceiver(
        SubplanDirectory.REPORT, (_, report) -> directory.acceptReport(report));
  }

  public SubplanDirectory getDirectory() {
    return directory;
  }

  /** Returns null if {@code request} does not use the cache of subplans. */
  public @Nullable CacheCandidates findCandidates(QueryRequest request) {
    if (!request.usesSubplanCache()) {
      return null;
    }
    long shape = CacheCandidates.computeShape(request.plan().root());
    Long resumptionNanos = resumptionNanosByShape.getIfPresent(shape);
    return resumptionNanos != null && System.nanoTime() - resumptionNanos < 0
        ? null
        : new CacheCandidates(request, shape);
  }

  /**
   * Asks a directory in one round trip, where there is no shared scheduler to do so. Returns null
   * if there is nothing to ask or the request fails.
   */
  public SubplanDirectory.@Nullable Reply lookUpSubplans(
      CacheCandidates candidates,
      QueryRequest request,
      WorkerLayout proposedLayout,
      TrafficCounters counters,
      TaskContext waiter) {
    if (candidates.getSubplans().isEmpty()) {
      return null;
    }
    int directoryNodeId = selectDirectoryNode(candidates.getShape(), request);
    SubplanDirectory.Lookup lookup =
        new SubplanDirectory.Lookup(
            candidates.getShape(), candidates.getFingerprints(), proposedLayout.getOwnerNodeIds());
    // A timeout would make a busy cluster lose its cache, and so become busier.
    CompletableFuture<SubplanDirectory.Reply> reply =
        transport.call(directoryNodeId, SubplanDirectory.LOOKUP, lookup, null, counters);
    return PeerReplies.awaitReplies(Map.of(directoryNodeId, reply), 0, transport, waiter).isEmpty()
        ? reply.join()
        : null;
  }

  /**
   * Returns the plan to run on {@code layout}, or null if one of its nodes failed.
   *
   * @param counters counts one round trip for each other node that checks inputs
   */
  public @Nullable CachePlan preparePlan(
      CacheCandidates candidates,
      SubplanDirectory.Reply reply,
      QueryRequest request,
      WorkerLayout layout,
      TrafficCounters counters,
      TaskContext waiter) {
    List<Subplan> repeated =
        candidates.getSubplans().stream()
            .filter(subplan -> reply.lookupResults().containsKey(subplan.fingerprint()))
            .toList();
    if (repeated.isEmpty()) {
      resumptionNanosByShape.put(
          candidates.getShape(), System.nanoTime() + reply.suspensionNanos());
      return CachePlan.createUncached(candidates.getRoot(), layout);
    }
    Map<Digest, Scan> scans = new LinkedHashMap<>();
    repeated.forEach(subplan -> scans.putAll(subplan.scans()));
    InputChecker.Reply checked =
        checker.checkInputs(
            new InputChecker.Inputs(
                reply.seed(), List.copyOf(scans.values()), request.evaluationContext()),
            listPartitions(repeated, reply, layout),
            layout,
            request,
            counters,
            waiter);
    if (checked == null) {
      return null;
    }
    Map<Digest, Digest> inputDigests =
        combineDigests(repeated, List.copyOf(scans.keySet()), checked.digests());
    SubplanSelection selection = new SubplanSelection(reply, inputDigests, checked, layout, cache);
    CachePlan plan =
        selection.rewritePlan(
            candidates.getPlan(),
            report -> transport.send(reply.directoryNodeId(), SubplanDirectory.REPORT, report));
    transport.send(
        reply.directoryNodeId(),
        SubplanDirectory.EXECUTION_START,
        new SubplanDirectory.ExecutionStart(
            reply.lookupNumber(),
            candidates.getShape(),
            summarizeCheck(repeated, reply, inputDigests, List.copyOf(scans.keySet()), checked),
            selection.listRecordedFingerprints()));
    return plan;
  }

  private static CacheBackoff.Check summarizeCheck(
      List<Subplan> subplans,
      SubplanDirectory.Reply reply,
      Map<Digest, Digest> inputDigests,
      List<Digest> scanFingerprints,
      InputChecker.Reply checked) {
    boolean hasChange = false;
    Set<Digest> unchangedScans = new HashSet<>();
    for (Subplan subplan : subplans) {
      Digest previous =
          requireNonNull(reply.lookupResults().get(subplan.fingerprint())).lastInputDigest();
      Digest current = inputDigests.get(subplan.fingerprint());
      if (previous != null && previous.equals(current)) {
        unchangedScans.addAll(subplan.scans().keySet());
      } else {
        hasChange |= previous != null && current != null;
      }
    }
    return new CacheBackoff.Check(
        hasChange,
        Arrays.stream(checked.rowCounts()).sum(),
        unchangedScans.stream()
            .mapToLong(scan -> checked.rowCounts()[scanFingerprints.indexOf(scan)])
            .sum(),
        checked.cpuNanos());
  }

  /**
   * Queries that read the same tables and columns have the same directory, whatever their
   * constants.
   */
  private int selectDirectoryNode(long shape, QueryRequest request) {
    return request
        .replicaNodeIds()
        .apply(Math.floorMod(VectorHasher.hashLong(shape), request.shardCount()))
        .stream()
        .filter(transport::isReachable)
        .max(Comparator.comparingLong(nodeId -> VectorHasher.hashLong(shape + nodeId)))
        .orElse(transport.getLocalNodeId());
  }

  private static @Nullable CachedResult findResult(Subplan subplan, SubplanDirectory.Reply reply) {
    return requireNonNull(reply.lookupResults().get(subplan.fingerprint())).result();
  }

  /**
   * Returns, by node, the partitions of the results that the workers of {@code layout} should hold.
   */
  private static Map<Integer, List<PartitionDirective.PartitionKey>> listPartitions(
      List<Subplan> repeated, SubplanDirectory.Reply reply, WorkerLayout layout) {
    Map<Integer, List<PartitionDirective.PartitionKey>> partitions = new HashMap<>();
    for (Subplan subplan : repeated) {
      CachedResult result = findResult(subplan, reply);
      if (result != null && result.layout() != null && result.isReadableBy(layout)) {
        PartitionDirective directive =
            PartitionDirective.create(subplan, subplan.node(), result.resultId(), false);
        for (int workerIndex : layout.getWorkerIndexes(subplan.placement())) {
          partitions
              .computeIfAbsent(layout.getNodeId(workerIndex), _ -> new ArrayList<>())
              .add(directive.getKey(workerIndex));
        }
      }
    }
    return partitions;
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
