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
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Runs the steps of index builds on this node. Each is one transaction, and may be repeated. */
public final class IndexBuildWorker {
  private static final int MIN_SAMPLED_ROW_COUNT = 1 << 19;
  private static final int SAMPLING_STRIDE = 7;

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

  public IndexBuildWorker(Gateway gateway, ShardService shards, NodeResources resources) {
    this.shards = shards;
    this.resources = resources;

    this.gateway = gateway;
  }

  public StepDispatcher<Step> createDispatcher(Transport transport, TopologyCache topology) {
    return new StepDispatcher<>(transport, topology, "index.runStep", Step.class, this::runStep);
  }

  private void runStep(Step step) {
    CatalogContents schema = gateway.readSchema();
    IndexState index = schema.findIndex(step.indexId()).orElse(null);
    IndexBuild build = index == null ? null : index.build();
    if (index == null || build == null) {
      return;
    }
    try (BackgroundStep job = new BackgroundStep(resources);
        GatewayTransaction transaction =
            gateway.createTransaction(IsolationLevel.READ_COMMITTED, job)) {
      job.runUnlessObsolete(
          () -> isDropped(step.indexId()),
          "index " + step.indexId() + " was dropped",
          transaction::cancelWrites,
          () -> {
            applyStep(
                step,
                schema.findTable(index.descriptor().tableId()).orElseThrow(),
                index.descriptor(),
                build,
                transaction);
            var _ = transaction.commit();
          });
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

  /**
   * Cancelling CREATE INDEX drops the index. While the catalog is unavailable, the step continues.
   */
  private boolean isDropped(long indexId) {
    return gateway
        .readMetadata()
        .thenApply(metadata -> metadata.catalog().schema().findIndex(indexId).isEmpty())
        .exceptionally(_ -> false)
        .join();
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

  private static List<Integer> listGroupIds(ShardMap shardMap, IndexBuild.Units units, int unit) {
    return units
        .streamShardIndexes(unit, shardMap.shardCount())
        .mapToObj(shardMap::getGroupId)
        .toList();
  }
}
