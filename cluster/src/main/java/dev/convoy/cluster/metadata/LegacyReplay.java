package dev.convoy.cluster.metadata;

import dev.convoy.cluster.migration.catalog.LegacyCatalog;
import dev.convoy.cluster.migration.catalog.LegacyCommitRequest;
import dev.convoy.cluster.placement.Topology;
import java.util.List;
import java.util.function.Function;

/**
 * Applies the entries below cluster version 4 whose rules have changed since. It connects the
 * {@link LegacyCatalog} to the package-private parts of {@link MetadataState}.
 */
record LegacyReplay(
    LegacyCatalog catalog,
    EpochTable epochs,
    TermState terms,
    TopologyState topology,
    CommitState commits,
    CommitLog commitLog,
    OutcomeArchive archive) {
  /** Passes the other commands to {@code currentRules}. */
  MetadataReply executeCommand(
      MetadataCommand command, long index, Function<MetadataCommand, MetadataReply> currentRules) {
    return switch (command) {
      case MetadataCommand.LegacyCommitBatch(long epoch, long batchNumber, var requests) ->
          epochs.commitOnce(
              epoch,
              batchNumber,
              requests,
              LegacyCommitRequest::transaction,
              request -> MetadataState.rejectOnFailure(() -> commitTransaction(request)));
      case MetadataCommand.LegacyCommitGroup(var batches) ->
          new MetadataReply.BatchResults(
              batches.stream().map(batch -> executeCommand(batch, index, currentRules)).toList());
      case MetadataCommand.RecordProgress(long horizon, var shards) ->
          currentRules.apply(
              new MetadataCommand.RecordProgress(catalog.limitHorizon(horizon), shards));
      case MetadataCommand.ReleaseOutcomes(var resolvedVersions) -> {
        catalog.releaseRewrites(resolvedVersions);
        yield currentRules.apply(command);
      }
      case MetadataCommand.AcceptShardLoss(List<Integer> shardIds) -> {
        acceptLoss(shardIds, index);
        yield new MetadataReply.Done();
      }
      case MetadataCommand.BeginTerm term when term.minClusterVersion() == null -> {
        beginTerm(term, index);
        yield new MetadataReply.Done();
      }
      case MetadataCommand.RemoveNode(int nodeId, boolean isAbandoned) when isAbandoned -> {
        abandonNodeAndAcceptLoss(nodeId, index);
        yield new MetadataReply.Done();
      }
      default -> currentRules.apply(command);
    };
  }

  private void beginTerm(MetadataCommand.BeginTerm command, long index) {
    if (!terms.beginTerm(command)) {
      return;
    }
    if (command.registrationNumber() != null) {
      epochs.listLiveEpochs().forEach(epochs::expire);
      catalog.recordMetadataLoss(this::commitTransaction);
    }
    acceptLoss(commitLog.getShardMap().listGroupIds(), index);
  }

  /** Commits no repairs, which would shift the versions of the entries that follow. */
  private void abandonNodeAndAcceptLoss(int nodeId, long index) {
    if (topology.isRetired(nodeId)) {
      return;
    }
    Topology current = topology.getTopology();
    current.requireNode(nodeId);
    if (current.metadataGroup().nodeIds().contains(nodeId)) {
      terms.skipNumbers(1);
    }
    commitLog.acceptLoss(
        current.listHostedGroupIds(nodeId).stream()
            .filter(groupId -> groupId != Topology.METADATA_GROUP_ID)
            .toList(),
        index);
    topology.abandonNode(nodeId);
  }

  private void acceptLoss(List<Integer> shardIds, long index) {
    archive.acceptLoss(shardIds.stream().filter(id -> !commitLog.isLossPending(id)).toList());
    commitLog.acceptLoss(shardIds, index);
    catalog.recordShardLoss(shardIds, this::commitTransaction);
  }

  private MetadataReply commitTransaction(LegacyCommitRequest request) {
    return commits.publishCommit(
        new CommitRequest(
            request.transaction(),
            request.participants().stream()
                .map(
                    shard ->
                        new CommitRequest.Participant(
                            shard.shardId(), shard.position(), shard.resolvedVersion()))
                .toList(),
            List.of(),
            List.of()),
        (version, index) -> catalog.commit(request, version, index));
  }

  /**
   * Schedules the recovery of every shard with an accepted loss. The repairs of format 3 may be
   * unfinished, and formats 1 and 2 had none. Call once the catalog is converted.
   */
  void resumeLosses(LossState losses, boolean hasMetadataLoss) {
    losses.scheduleRecovery(
        commitLog.getShardMap().listGroupIds().stream()
            .filter(id -> commitLog.getLossVersion(id) > 0)
            .toList(),
        hasMetadataLoss);
  }
}
