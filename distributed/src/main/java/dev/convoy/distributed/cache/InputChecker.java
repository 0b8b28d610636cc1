package dev.convoy.distributed.cache;

import dev.convoy.distributed.schedule.PeerReplies;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.execution.OperatorScanTask;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.Scan;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The round of requests in which the workers' nodes compute the digests of scans, and confirm that
 * they hold partitions.
 */
final class InputChecker {
  private static final Endpoint<Request, Reply> CHECK =
      new Endpoint<>("cache.check", TrafficClass.INTERACTIVE, Request.class, Reply.class);

  private final Transport transport;
  private final NodeResources resources;
  private final ShardOpener shardOpener;
  private final NodeCache cache;
  private final IntConsumer failureListener;

  /** The part of a request that is equal for all nodes. */
  record Inputs(Digest seed, List<Scan> scans, EvaluationContext context) {}

  /**
   * {@code digests} has an element for each scan, which is null if the scan has no digest. So has
   * {@code rowCounts}: see {@link ScanDigester.ScanDigest}.
   */
  @Tag("Reply")
  record Reply(
      List<@Nullable Digest> digests,
      long[] rowCounts,
      Set<Long> missingResultIds,
      long cpuNanos) {}

  @Tag("Request")
  private record Request(
      byte[] encodedInputs,
      Map<Integer, byte[]> readTokens,
      List<PartitionDirective.PartitionKey> partitions) {}

  InputChecker(
      Transport transport,
      NodeResources resources,
      ShardOpener shardOpener,
      NodeCache cache,
      IntConsumer failureListener) {
    this.failureListener = failureListener;
    this.transport = transport;
    this.resources = resources;
    this.shardOpener = shardOpener;
    this.cache = cache;
    transport.registerHandler(CHECK, (_, request) -> startCheck(request));
  }

  /**
   * Returns the sums over all shards, or null if a node failed. {@code partitions} is keyed by
   * node. Only the cancellation of {@code waiter} raises an error.
   */
  @Nullable Reply checkInputs(
      Inputs inputs,
      Map<Integer, List<PartitionDirective.PartitionKey>> partitions,
      WorkerLayout layout,
      QueryRequest query,
      TrafficCounters counters,
      TaskContext waiter) {
    byte[] encodedInputs = RecordCodec.encodeSharing(inputs);
    Map<Integer, CompletableFuture<Reply>> replies = new HashMap<>();
    int[] ownerIds = layout.getOwnerNodeIds();
    Map<Integer, List<Integer>> shardsByNode =
        IntStream.range(0, ownerIds.length)
            .boxed()
            .collect(Collectors.groupingBy(shardId -> ownerIds[shardId]));
    for (int nodeId : layout.getNodeIds(new Placement.AllWorkers())) {
      Request request =
          new Request(
              encodedInputs,
              query.getReadTokens(shardsByNode.getOrDefault(nodeId, List.of())),
              partitions.getOrDefault(nodeId, List.of()));
      replies.put(
          nodeId,
          nodeId == transport.getLocalNodeId()
              ? startCheck(request)
              : transport.call(nodeId, CHECK, request, null, counters));
    }
    Set<Integer> failedIds =
        PeerReplies.awaitReplies(
            replies,
            replies.size() / SchedulingConfig.MIN_NODES_PER_STALLED_NODE,
            transport,
            waiter);
    failedIds.forEach(failureListener::accept);
    return failedIds.isEmpty()
        ? replies.values().stream()
            .map(CompletableFuture::join)
            .reduce(InputChecker::combineReplies)
            .orElseThrow()
        : null;
  }

  private static Reply combineReplies(Reply first, Reply second) {
    List<@Nullable Digest> digests = new ArrayList<>();
    for (int i = 0; i < first.digests().size(); i++) {
      Digest left = first.digests().get(i);
      Digest right = second.digests().get(i);
      digests.add(left == null || right == null ? null : left.add(right));
    }
    Set<Long> missingResultIds = new HashSet<>(first.missingResultIds());
    missingResultIds.addAll(second.missingResultIds());
    long[] rowCounts = new long[digests.size()];
    Arrays.setAll(rowCounts, i -> first.rowCounts()[i] + second.rowCounts()[i]);
    return new Reply(digests, rowCounts, missingResultIds, first.cpuNanos() + second.cpuNanos());
  }

  private CompletableFuture<Reply> startCheck(Request request) {
    return CompletableFuture.supplyAsync(() -> runCheck(request), Thread::startVirtualThread);
  }

  private Reply runCheck(Request request) {
    Inputs inputs = RecordCodec.decode(request.encodedInputs(), Inputs.class);
    Set<Long> missingResultIds =
        request.partitions().stream()
            .filter(partition -> cache.findPartition(partition) == null)
            .map(PartitionDirective.PartitionKey::resultId)
            .collect(Collectors.toSet());
    Reply sum =
        new Reply(
            Collections.nCopies(inputs.scans().size(), Digest.EMPTY),
            new long[inputs.scans().size()],
            missingResultIds,
            0);
    ScanDigester digester = new ScanDigester(inputs.seed(), inputs.context(), cache);
    Map<Integer, TableReader> readers = new HashMap<>();
    try (QueryResources query = resources.openQuery(0)) {
      // Opening a shard may block, so it precedes the permit.
      request
          .readTokens()
          .forEach(
              (shardId, token) ->
                  readers.put(
                      shardId, query.createTask().await(shardOpener.openShard(shardId, token))));
      TaskContext task = query.createTask();
      task.markUrgent();
      try {
        task.acquirePermit();
        for (Map.Entry<Integer, TableReader> shard : readers.entrySet()) {
          long startNanos = task.getCpuNanos();
          List<@Nullable Digest> digests = new ArrayList<>();
          long[] rowCounts = new long[inputs.scans().size()];
          for (int i = 0; i < rowCounts.length; i++) {
            ScanDigester.ScanDigest result =
                digestShard(digester, inputs.scans().get(i), shard.getValue(), task);
            digests.add(result == null ? null : result.digest().append(shard.getKey()));
            rowCounts[i] = result == null ? 0 : result.rowCount();
          }
          sum =
              combineReplies(
                  sum, new Reply(digests, rowCounts, Set.of(), task.getCpuNanos() - startNanos));
        }
      } finally {
        task.releasePermit();
      }
    }
    return sum;
  }

  private static ScanDigester.@Nullable ScanDigest digestShard(
      ScanDigester digester, Scan scan, TableReader reader, TaskContext task) {
    try {
      return digester.digestScan(scan, reader, new OperatorScanTask(task));
    } catch (SqlException _) {
      // The filter also ran on deleted rows. The query itself raises any error that concerns it.
      return null;
    }
  }
}
