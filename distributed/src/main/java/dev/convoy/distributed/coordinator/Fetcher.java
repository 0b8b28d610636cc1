package dev.convoy.distributed.coordinator;

import com.google.common.collect.Lists;
import dev.convoy.distributed.schedule.FetchKeys;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.worker.NodeAttempt;
import dev.convoy.distributed.worker.SenderReport;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.UnaryOperatorBase;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Routing;
import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Routing.Fetch} exchanges of one attempt. The root fragment's thread reads the
 * coordinator's own replicas, and each other node gets one request. The shards that neither
 * delivers quickly are read by one <em>remote query</em>, a gather that chooses its replicas,
 * streams its rows and retries like any query.
 */
final class Fetcher {
  // A local replica that needs longer to reach the snapshot leaves its shard to the remote query.
  private static final long CATCH_UP_TIMEOUT_MILLIS = 30;
  // If the first local shard of a fetch takes more CPU time, idle cores read the others in the
  // remote query.
  private static final long MAX_LOCAL_SHARD_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  // With more keys, separate operators for each shard cost less than a search for the keys of other
  // shards.
  private static final int MAX_SHARED_KEY_COUNT = 32;

  private final QueryRequest request;
  private final QueryCoordinator coordinator;
  private final NodeAttempt local;
  private final PlanSupervisor supervisor;
  private final FetchRequests requests;
  private final Map<Integer, CompletableFuture<TableReader>> readers = new HashMap<>();
  private final Queue<QueryStatistics> remoteStatistics = new ConcurrentLinkedQueue<>();
  private final Set<Integer> failedNodeIds = new HashSet<>();
  private volatile boolean hasExhaustedRetries;

  Fetcher(
      QueryRequest request,
      QueryCoordinator coordinator,
      NodeAttempt local,
      PlanSupervisor supervisor,
      FetchRequests requests) {
    this.requests = requests;
    this.request = request;
    this.coordinator = coordinator;
    this.local = local;
    this.supervisor = supervisor;
  }

  /** The fetch starts at its first read, when the joins above it have published their keys. */
  BatchSource openFetch(Exchange fetch, OperatorContext context) {
    return Concatenation.defer(
        () -> new Concatenation(new Fetch(fetch, context)::openNextSource, () -> {}), () -> {});
  }

  /** Complete once the attempt has its reports. */
  Collection<QueryStatistics> getRemoteStatistics() {
    return remoteStatistics;
  }

  long getRemoteCpuNanos() {
    return requests.getCpuNanos()
        + remoteStatistics.stream().mapToLong(QueryStatistics::cpuNanos).sum();
  }

  /**
   * Returns whether a remote query has failed although it could still retry, so that another
   * attempt is futile.
   */
  boolean hasExhaustedRetries() {
    return hasExhaustedRetries;
  }

  private boolean isLocal(int shardId) {
    return coordinator.hasHealthyReplica(request.replicaNodeIds().apply(shardId));
  }

  private CompletableFuture<TableReader> openReader(int shardId) {
    return readers.computeIfAbsent(
        shardId, _ -> coordinator.openShard(shardId, request.readTokens().apply(shardId)));
  }

  /** The shards that one fetch has not read yet. */
  private final class Fetch {
    private final Exchange exchange;
    private final OperatorContext context;
    private final FetchKeys keys;
    private final Queue<Integer> localShardIds = new ArrayDeque<>();
    private final Queue<FetchRequests.Request> pendingRequests = new ArrayDeque<>();
    // Includes the shards of the pending requests.
    private final Set<Integer> remainingShardIds = new TreeSet<>();
    private final long startCpuNanos;
    private int localReadCount;

    Fetch(Exchange exchange, OperatorContext context) {
      this.exchange = exchange;
      this.context = context;
      startCpuNanos = context.getTask().getCpuNanos();
      keys = new FetchKeys(exchange, context::findRuntimeFilter, request.shardCount());
      if (keys.hasUnlistedKeys()) {
        supervisor.acceptReport(
            new SenderReport(
                0,
                0,
                new ExchangeObservation(exchange.exchangeId(), Long.MAX_VALUE, false, List.of())));
        context.getTask().await(supervisor.getSearches());
        context.checkpoint();
      }
      List<Integer> shardIds = keys.getShardIds();
      if (keys.isReplicated() && !shardIds.isEmpty()) {
        shardIds =
            List.of(
                shardIds.stream()
                    .filter(Fetcher.this::isLocal)
                    .findFirst()
                    .orElse(ThreadLocalRandom.current().nextInt(request.shardCount())));
      }
      shardIds.forEach(
          shardId -> (isLocal(shardId) ? localShardIds : remainingShardIds).add(shardId));
      pendingRequests.addAll(requests.sendRequests(exchange, keys, List.copyOf(remainingShardIds)));
    }

    @Nullable BatchSource openNextSource() {
      if (!localShardIds.isEmpty()) {
        return openLocalShards();
      }
      if (!pendingRequests.isEmpty()) {
        return awaitReply(pendingRequests.remove());
      }
      List<Integer> shardIds = List.copyOf(remainingShardIds);
      remainingShardIds.clear();
      return shardIds.isEmpty() ? null : openRemoteQuery(shardIds);
    }

    /** The first shard is read alone, to measure it. */
    private BatchSource openLocalShards() {
      if (localReadCount++ == 1
          && context.getTask().getCpuNanos() - startCpuNanos > MAX_LOCAL_SHARD_NANOS
          && coordinator.hasIdleCore()) {
        remainingShardIds.addAll(localShardIds);
        localShardIds.clear();
      }
      int maxShardCount =
          localReadCount == 1 || keys.getListedKeyCount() > MAX_SHARED_KEY_COUNT
              ? 1
              : localShardIds.size();
      Map<Integer, TableReader> readersByShard = new TreeMap<>();
      while (!localShardIds.isEmpty() && readersByShard.size() < maxShardCount) {
        int shardId = localShardIds.remove();
        TableReader reader = awaitReader(shardId);
        if (reader != null) {
          readersByShard.put(shardId, reader);
        } else {
          failedNodeIds.add(local.getCoordinatorNodeId());
          remainingShardIds.add(shardId);
        }
      }
      return readersByShard.isEmpty()
          ? BatchSource.of(List.of())
          : local.createShardReader(
              exchange.input(),
              keys.restrictInput(List.copyOf(readersByShard.keySet())),
              readersByShard,
              context.getTask());
    }

    private BatchSource awaitReply(FetchRequests.Request sent) {
      Optional<List<byte[]>> batches = context.getTask().await(sent.batches());
      if (batches.isPresent()) {
        sent.shardIds().forEach(remainingShardIds::remove);
      } else {
        failedNodeIds.add(sent.nodeId());
      }
      List<SqlType> types = ColumnLayout.getTypes(exchange.getOutputColumns());
      return BatchSource.of(
          Lists.transform(
              batches.orElse(List.of()), bytes -> BatchCodec.read(new ByteReader(bytes), types)));
    }

    /**
     * Returns null if the replica fails or is behind. Only the first such replica is waited for.
     */
    private @Nullable TableReader awaitReader(int shardId) {
      CompletableFuture<TableReader> reader = openReader(shardId);
      if (!reader.isDone() && !failedNodeIds.contains(local.getCoordinatorNodeId())) {
        context
            .getTask()
            .await(
                reader
                    .handle((_, _) -> true)
                    .completeOnTimeout(false, CATCH_UP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
      }
      return reader.state() == Future.State.SUCCESS ? reader.resultNow() : null;
    }

    private BatchSource openRemoteQuery(List<Integer> shardIds) {
      Exchange gather =
          new Exchange(
              exchange.exchangeId(),
              keys.restrictInput(shardIds),
              exchange.source(),
              new Routing.Broadcast());
      QueryExecution query =
          coordinator.execute(request.withFetchedPart(new PhysicalPlan(gather, shardIds)));
      query.avoidNodes(failedNodeIds);
      local.includeQuery(query.getStatistics().thenAccept(this::addStatistics), query::cancel);
      return new RemoteRows(query, context.getTask());
    }

    private void addStatistics(QueryStatistics statistics) {
      remoteStatistics.add(statistics);
      local.getCounters().roundTrips().add(statistics.roundTripCount());
      local.getCounters().frames().add(statistics.frameCount());
      local.getCounters().bytes().add(statistics.networkBytes());
      local.addProfiles(exchange, statistics.profiles());
    }
  }

  /** Reads a remote query without the permit of {@code task}, because the query takes its own. */
  private final class RemoteRows extends UnaryOperatorBase {
    private final TaskContext task;
    private @Nullable Batch batch;

    RemoteRows(QueryExecution query, TaskContext task) {
      super(query);
      this.task = task;
    }

    @Override
    public @Nullable Batch readBatch() {
      try {
        task.runWithoutPermit(() -> batch = input.readBatch());
      } catch (SqlException failure) {
        hasExhaustedRetries = batch == null;
        throw failure;
      }
      return batch;
    }
  }
}
