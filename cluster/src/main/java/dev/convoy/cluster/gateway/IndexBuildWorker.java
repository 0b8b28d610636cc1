package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.index.BuildPlanner;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.index.IndexRouter;
import dev.convoy.cluster.index.KeySample;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Expression;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the steps of index builds on this node. Each is one transaction, and may be repeated. */
public final class IndexBuildWorker {
  private static final Endpoint<Step, Step> RUN =
      new Endpoint<>("index.runStep", TrafficClass.CONTROL, Step.class, Step.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CATALOG_POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration STEP_TIMEOUT = Duration.ofHours(1);

  private static final int MIN_SAMPLED_ROW_COUNT = 1 << 19;
  private static final int SAMPLING_STRIDE = 7;

  private final Transport transport;
  private final Gateway gateway;
  private final ShardService shards;
  private final NodeResources resources;

  /** A part of a build; see {@link IndexBuild}. */
  @Tag("Step")
  public sealed interface Step {
    long indexId();
  }

  /**
   * Spreads the frequent keys of a partial index, of which the table's statistics sample too few
   * rows.
   */
  @Tag("SampleKeys")
  public record SampleKeys(long indexId) implements Step {}

  /** Copies the rows of one unit, unless they are copied. */
  @Tag("CopyUnit")
  public record CopyUnit(long indexId, int unit) implements Step {}

  /** Removes the copies of the rows that one shard has deleted since the start of the build. */
  @Tag("RemoveDeletedRows")
  public record RemoveDeletedRows(long indexId, int groupId) implements Step {}

  public IndexBuildWorker(
      Transport transport, Gateway gateway, ShardService shards, NodeResources resources) {
    this.shards = shards;
    this.resources = resources;
    this.transport = transport;
    this.gateway = gateway;
    transport.registerHandler(
        RUN,
        (_, step) ->
            CompletableFuture.runAsync(() -> runStep(step), Thread::startVirtualThread)
                .thenApply(_ -> step));
  }

  /** Runs {@code step} on a node, and waits for its commit. A node that falls silent fails it. */
  public void runStepOn(int nodeId, Step step) {
    CompletableFuture<Step> reply = transport.call(nodeId, RUN, step, STEP_TIMEOUT);
    while (!awaitCompletion(reply, PROBE_INTERVAL)) {
      transport.probe(nodeId);
    }
  }

  private void runStep(Step step) {
    CatalogContents schema = gateway.readSchema();
    IndexState index = schema.findIndex(step.indexId()).orElse(null);
    IndexBuild build = index == null ? null : index.build();
    if (index == null || build == null) {
      return;
    }
    CompletableFuture<Void> stepEnd = new CompletableFuture<>();
    try (QueryResources job = resources.openQuery(0, QueryPriority.createBackground());
        GatewayTransaction transaction =
            gateway.createTransaction(
                IsolationLevel.READ_COMMITTED,
                encoding -> runWithPermit(job.createTask(), encoding))) {
      cancelIfDropped(
          step.indexId(),
          stepEnd,
          reason -> {
            job.cancel(reason);
            transaction.cancelWrites(reason);
          });
      var _ =
          Cancellation.callWithCheck(
              job::checkCancellation,
              () -> {
                applyStep(
                    step,
                    schema.findTable(index.descriptor().tableId()).orElseThrow(),
                    index.descriptor(),
                    build,
                    transaction);
                return transaction.commit();
              });
    } finally {
      stepEnd.complete(null);
    }
  }

  private void applyStep(
      Step step,
      TableDescriptor table,
      IndexDescriptor index,
      IndexBuild build,
      GatewayTransaction transaction) {
    switch (step) {
      case SampleKeys _ -> sampleKeys(table, index, build.startVersion());
      case CopyUnit(long indexId, int unit) -> {
        if (!build.isUnitCopied(unit)) {
          shards.requireBuildSpace();
          IndexBuild.Units units = requireNonNull(build.units());
          Expression filter = BuildPlanner.createFilter(table, units, unit);
          transaction.changeSchema(new SchemaChange.FinishBuildUnit(indexId, unit));
          transaction.writeIndex(
              indexId,
              writer ->
                  writer.copyVersion(
                      listGroupIds(writer.getShardMap(), units, unit),
                      build.startVersion(),
                      filter));
        }
      }
      case RemoveDeletedRows(long indexId, int groupId) ->
          transaction.writeIndex(
              indexId, writer -> writer.copyDeletes(List.of(groupId), build.startVersion()));
    }
  }

  /** Polls the catalog until {@code stepEnd}. Cancelling CREATE INDEX drops the index. */
  private void cancelIfDropped(
      long indexId, CompletableFuture<Void> stepEnd, Consumer<SqlException> canceller) {
    Thread.startVirtualThread(
        () -> {
          while (!awaitCompletion(stepEnd, CATALOG_POLL_INTERVAL)) {
            // While the catalog is unavailable, the step continues.
            if (gateway
                .readMetadata()
                .thenApply(metadata -> metadata.catalog().schema().findIndex(indexId).isEmpty())
                .exceptionally(_ -> false)
                .join()) {
              canceller.accept(
                  new SqlException(SqlState.QUERY_CANCELED, "index " + indexId + " was dropped"));
            }
          }
        });
  }

  private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return Futures.await(
        future
            .thenApply(_ -> true)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** Reads whole shards, because the rows of a shard may be clustered by the key. */
  private void sampleKeys(TableDescriptor table, IndexDescriptor index, long version) {
    MetadataSnapshot metadata = Futures.await(gateway.readMetadata());
    IndexRouter router = new IndexRouter(index, metadata.shardMap().shardCount());
    if (!KeySample.canSpread(table, router)) {
      return;
    }
    KeySample sample = new KeySample();
    LongAdder rowCount = new LongAdder();
    for (int groupId : metadata.shardMap().listGroupIds()) {
      if (rowCount.sum() >= MIN_SAMPLED_ROW_COUNT) {
        break;
      }
      ReadToken token = metadata.createReadToken(groupId).withVersion(version);
      gateway
          .getScans()
          .startScan(
              new RemoteScan(
                  groupId,
                  token,
                  table,
                  List.of(index.tableOrdinals().getFirst()),
                  new IndexProjection(table, index, gateway.getPredicateBinder()).getPredicate(),
                  null))
          .readRows(
              keys -> {
                sample.addKeys(
                    router, keys.getVector(0).flatten(), SAMPLING_STRIDE, SAMPLING_STRIDE);
                rowCount.add(keys.getRowCount());
              });
    }
    var _ = gateway.spreadKeys(index, sample.takeFrequentKeys(router, rowCount.doubleValue()));
  }

  private static void runWithPermit(TaskContext task, Runnable action) {
    var _ =
        task.callWithPermit(
            () -> {
              action.run();
              return true;
            });
  }

  /** Each unit starts with another shard, so that concurrent units do not queue on one leader. */
  private static List<Integer> listGroupIds(ShardMap shardMap, IndexBuild.Units units, int unit) {
    int shardCount = shardMap.shardCount();
    return IntStream.range(0, units instanceof IndexBuild.ShardUnits ? 1 : shardCount)
        .mapToObj(offset -> shardMap.getGroupId((unit + offset) % shardCount))
        .toList();
  }
}
