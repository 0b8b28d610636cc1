package dev.convoy.cluster.node;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.IndexBuildWorker;
import dev.convoy.cluster.gateway.StepDispatcher;
import dev.convoy.cluster.index.BuildPlanner;
import dev.convoy.cluster.index.RunningBuild;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.reshard.Resharder;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Directs the builds of indexes while this node leads the metadata group. Their progress is in the
 * catalog, so the next leader resumes them. The data nodes do the work, one step at a time each.
 */
final class IndexBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(IndexBuilder.class);
  private static final Endpoint<AwaitRequest, AwaitReply> AWAIT =
      new Endpoint<>("index.await", TrafficClass.CONTROL, AwaitRequest.class, AwaitReply.class);
  private static final Duration AWAIT_DURATION = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Gateway gateway;

  private final LeaderClient leaders;
  private final StatisticsCollector statistics;
  private final StepDispatcher<IndexBuildWorker.Step> workers;
  private final Resharder resharder;
  private final BooleanSupplier isLeader;
  private final Map<Long, CompletableFuture<Void>> runningBuilds = new ConcurrentHashMap<>();

  /** Why each recent build failed, by index id, for the session that waits for it. */
  private final Cache<Long, SqlException> failures =
      CacheBuilder.newBuilder().maximumSize(256).build();

  /** Has one occurrence for each running {@link AwaitRequest}. */
  private final Multiset<Long> awaitedIndexIds = ConcurrentHashMultiset.create();

  private volatile boolean isClosed;

  @Tag("AwaitRequest")
  record AwaitRequest(long indexId, String name) {}

  @Tag("AwaitReply")
  record AwaitReply(boolean isReady) {}

  IndexBuilder(
      Transport transport,
      Gateway gateway,
      LeaderClient leaders,
      StatisticsCollector statistics,
      StepDispatcher<IndexBuildWorker.Step> workers,
      Resharder resharder,
      BooleanSupplier isLeader) {

    this.gateway = gateway;

    this.leaders = leaders;
    this.statistics = statistics;
    this.isLeader = isLeader;
    this.workers = workers;
    this.resharder = resharder;
    leaders.relayEndpoints(AWAIT);
    transport.registerHandler(
        AWAIT,
        (_, request) ->
            CompletableFuture.supplyAsync(() -> serveWaiter(request), Thread::startVirtualThread));
  }

  /** See {@link Cluster#awaitIndex}. */
  boolean awaitIndex(IndexDescriptor index) {
    AwaitRequest request = new AwaitRequest(index.getIndexId(), index.storage().name());
    return Futures.await(
            leaders.callQueued(
                Topology.METADATA_GROUP_ID,
                MetadataClient.TIMEOUT,
                attempt -> attempt.send(AWAIT, request, MetadataClient.TIMEOUT)))
        .isReady();
  }

  /** Starts the builds that are not running. Call about once a second. */
  void resumeBuilds() {
    if (isLeader.getAsBoolean()) {
      gateway
          .readSchema()
          .getMap(CatalogMap.INDEXES)
          .forEach(
              (indexId, index) -> {
                if (index.build() != null) {
                  var _ = startBuild(indexId);
                }
              });
    }
  }

  void close() {
    isClosed = true;
  }

  private AwaitReply serveWaiter(AwaitRequest request) {
    requireLeadership();
    awaitedIndexIds.add(request.indexId());
    try {
      Futures.await(
          startBuild(request.indexId())
              .thenApply(_ -> true)
              .completeOnTimeout(false, AWAIT_DURATION.toMillis(), TimeUnit.MILLISECONDS));
    } finally {
      awaitedIndexIds.remove(request.indexId());
    }
    IndexState index = gateway.readSchema().findIndex(request.indexId()).orElse(null);
    if (index != null) {
      return new AwaitReply(index.descriptor().isReady());
    }
    SqlException failure = failures.getIfPresent(request.indexId());
    throw failure == null
        ? new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "index \"" + request.name() + "\" was dropped during its build")
        : new SqlException(
            failure.getState(),
            "could not build index \"" + request.name() + "\": " + failure.getMessage());
  }

  private CompletableFuture<Void> startBuild(long indexId) {
    runningBuilds.values().removeIf(CompletableFuture::isDone);
    return runningBuilds.computeIfAbsent(
        indexId,
        _ -> CompletableFuture.runAsync(() -> runBuild(indexId), Thread::startVirtualThread));
  }

  /** Returns when the index is ready or dropped, or after a failure that a later call retries. */
  private void runBuild(long indexId) {
    try {
      while (advanceBuild(indexId)) {
        requireLeadership();
      }
    } catch (RuntimeException e) {
      SqlException failure = SqlException.from(e);
      // Without a waiting session, as in the rebuild of an existing index, a drop would be silent.
      boolean isReportedCorruption =
          workers.isPermanentCorruption(failure) && awaitedIndexIds.contains(indexId);
      // A unique index stays, and refuses new rows, until its owner drops it.
      if ((StepDispatcher.isTransient(failure) && !isReportedCorruption)
          || failure.getState() == SqlState.UNIQUE_VIOLATION) {
        LOG.warn("The build of index {} will be resumed: {}", indexId, failure.getMessage());
        Futures.await(Futures.delay(RETRY_DELAY.toMillis()));
      } else {
        LOG.warn("The build of index {} failed", indexId, failure);
        failures.put(indexId, failure);
      }
    }
  }

  /** Runs the next phase. Returns false if none was left. */
  private boolean advanceBuild(long indexId) {
    IndexState index = gateway.readSchema().findIndex(indexId).orElse(null);
    IndexBuild build = index == null ? null : index.build();
    if (index == null || build == null) {
      return false;
    }
    IndexBuild.Units units = build.units();
    if (failures.getIfPresent(indexId) != null) {
      gateway.changeSchema(new SchemaChange.DropIndex(indexId));
    } else if (units == null) {
      resharder.awaitImminentSwitch();
      planBuild(index.descriptor());
    } else if (index.isCopying()) {
      runSteps(
          IntStream.range(0, units.getUnitCount())
              .filter(unit -> !build.isUnitCopied(unit))
              .mapToObj(unit -> new IndexBuildWorker.CopyUnit(indexId, unit))
              .toList());
    } else {
      runSteps(
          Futures.await(gateway.readMetadata()).shardMap().listGroupIds().stream()
              .map(groupId -> new IndexBuildWorker.RemoveDeletedRows(indexId, groupId))
              .toList());

      gateway.changeSchema(new SchemaChange.FinishIndexBuild(indexId));
    }
    return true;
  }

  /** The analysis also spreads the frequent keys, before any of their rows is copied. */
  private void planBuild(IndexDescriptor index) {
    if (index.predicateSql() != null) {
      runSteps(List.of(new IndexBuildWorker.SampleKeys(index.getIndexId())));
    }
    statistics.spreadFrequentKeys(index, 1);
    MetadataSnapshot metadata = Futures.await(gateway.readMetadata());
    SchemaCatalog catalog = metadata.catalog();
    int shardCount = metadata.shardMap().shardCount();
    // The units name a column by its ordinal, which DROP COLUMN may change.
    RunningBuild.find(catalog.schema(), index.getIndexId())
        .ifPresent(
            build ->
                gateway.changeSchema(
                    SchemaChange.RequireDefinition.of(build.table()),
                    new SchemaChange.PlanIndexBuild(
                        index.getIndexId(),
                        BuildPlanner.planUnits(
                            build.table().descriptor(),
                            build.index(),
                            catalog.getStatistics(index.tableId()),
                            shardCount,
                            shardCount))));
  }

  private void runSteps(List<? extends IndexBuildWorker.Step> steps) {
    workers.runSteps(
        steps,
        _ -> {
          requireLeadership();
          return true;
        });
  }

  private void requireLeadership() {
    if (isClosed || !isLeader.getAsBoolean()) {
      throw Futures.createUnavailable("this node does not lead the metadata group");
    }
  }
}
