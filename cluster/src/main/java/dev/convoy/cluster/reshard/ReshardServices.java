package dev.convoy.cluster.reshard;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.StepDispatcher;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.metadata.ReshardCommand;
import dev.convoy.cluster.metadata.ReshardProgress;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.plan.catalog.IndexDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/**
 * The parts of a node that a resharding uses.
 *
 * @param keySpreader spreads the keys of an index that are frequent at a shard count
 */
public record ReshardServices(
    Gateway gateway,
    MetadataClient metadata,
    MetadataService metadataService,
    ShardClient shards,
    StepDispatcher<CopyWorker.Step> dispatcher,
    ObjIntConsumer<IndexDescriptor> keySpreader) {
  void executeCommand(ShardMap target, ReshardCommand command) {
    Futures.await(
            metadata.execute(
                new MetadataCommand.Reshard(target, command),
                MetadataReply.ReshardResult.class,
                MetadataClient.TIMEOUT))
        .requireSuccess();
  }

  /** Throws unless each group of {@code map} commits an entry. */
  void requireMajorities(ShardMap map) {
    ShardEntry emptyEntry = new ShardEntry(Resolution.NONE, List.of(), List.of());
    Futures.await(
        Futures.collectAll(
            map.listGroupIds().stream()
                .map(groupId -> shards.append(groupId, emptyEntry))
                .toList()));
  }

  /** Throws 57P03 unless this node leads the metadata group. */
  Optional<ReshardProgress> findRunningResharding() {
    return metadataService
        .getLeadership()
        .state()
        .findReshardProgress()
        .filter(progress -> progress.endState() == null);
  }
}
