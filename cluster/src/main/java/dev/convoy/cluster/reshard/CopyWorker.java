package dev.convoy.cluster.reshard;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.gateway.BackgroundStep;
import dev.convoy.cluster.gateway.CopyTransaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.StepDispatcher;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.metadata.CopyPass;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.runtime.NodeResources;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.util.concurrent.Executor;

/** Copies units on this node. Each is one transaction, and may be repeated. */
public record CopyWorker(
    Gateway gateway,
    TopologyCache topology,
    ShardService shards,
    NodeResources resources,
    Executor encodingExecutor) {
  @Tag("CopyStep")
  public record Step(ShardMap source, ShardMap target, CopyPass pass, int unit) {
    @Override
    public String toString() {
      return "Unit %d of resharding pass %d".formatted(unit, pass.number());
    }
  }

  public StepDispatcher<Step> createDispatcher(Transport transport) {
    return new StepDispatcher<>(
        transport, topology, "reshard.copyUnit", Step.class, this::copyUnit);
  }

  /**
   * A full copy runs behind queries. An incremental one does not, since commits may wait for it.
   */
  private void copyUnit(Step step) {
    shards.requireBuildSpace();
    MetadataSnapshot metadata = Futures.await(gateway.readMetadata());
    try (BackgroundStep job = new BackgroundStep(resources);
        CopyTransaction transaction =
            new CopyTransaction(
                gateway,
                metadata,
                step.target(),
                step.pass().isIncremental() ? encodingExecutor : job)) {
      job.runUnlessObsolete(
          () -> !step.target().equals(topology.getTopology().getLayout().target()),
          "the resharding has ended",
          transaction::cancelWrites,
          () -> {
            new UnitCopier(gateway, metadata, step, transaction).copyRows();
            transaction.commitUnit(step.pass().number(), step.unit());
          });
    }
  }
}
