package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.index.BuildPlanner;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.index.IndexRouter;
import dev.convoy.cluster.index.KeySample;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RunningBuild;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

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
    try (BackgroundStep job = new BackgroundStep(resources);
        GatewayTransaction transaction =
            gateway.createTransaction(IsolationLevel.READ_COMMITTED, job)) {
      job.runUnlessObsolete(
          () -> isDropped(step.indexId()),
          "index " + step.indexId() + " was dropped",
          transaction::cancelWrites,
          () -> {
            applyStep(step, transaction);
            var _ = transaction.commit();
          });
    }
  }

  private void applyStep(Step step, GatewayTransaction transaction) {
    switch (step) {
      case SampleKeys(long indexId) ->
          RunningBuild.find(gateway.readSchema(), indexId)
              .ifPresent(
                  build ->
                      sampleKeys(
                          build.table().descriptor(),
                          build.index(),
                          build.progress().startVersion()));
      case CopyUnit(long indexId, int unit) ->
          writeIndex(
              transaction, indexId, (build, writer) -> copyUnit(transaction, build, unit, writer));
      case RemoveDeletedRows(long indexId, int groupId) ->
          writeIndex(
              transaction,
              indexId,
              (build, writer) ->
                  writer.copyDeletes(List.of(groupId), build.progress().startVersion()));
    }
  }

  /**
   * Runs {@code statement} only if the build is running in the snapshot that the writer reads: in a
   * ready index, the id of a deleted table row may belong to a live row. The commit requires the
   * table's definition and the shard map of that snapshot.
   */
  private static void writeIndex(
      GatewayTransaction transaction,
      long indexId,
      BiConsumer<RunningBuild, IndexWriter> statement) {
    transaction.writeIndex(
        indexId,
        writer ->
            RunningBuild.find(transaction.readLatestSchema(), indexId)
                .ifPresent(
                    build -> {
                      transaction.addPrecondition(SchemaChange.RequireDefinition.of(build.table()));
                      statement.accept(build, writer);
                    }));
  }

  private void copyUnit(
      GatewayTransaction transaction, RunningBuild build, int unit, IndexWriter writer) {
    if (!build.progress().isUnitCopied(unit)) {
      shards.requireBuildSpace();
      IndexBuild.Units units = requireNonNull(build.progress().units());
      transaction.changeSchema(new SchemaChange.FinishBuildUnit(build.index().getIndexId(), unit));
      writer.copyVersion(
          listGroupIds(writer.getShardMap(), units, unit),
          build.progress().startVersion(),
          BuildPlanner.createFilter(build.table().descriptor(), units, unit));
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
