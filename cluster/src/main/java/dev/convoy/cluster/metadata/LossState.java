package dev.convoy.cluster.metadata;

import com.google.common.collect.Maps;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The part of {@link MetadataState} that lets shards continue after an accepted loss. */
final class LossState {
  private final CommitLog commitLog;
  private final CatalogState catalog;
  private final OutcomeArchive archive;

  private final CommitState commits;

  LossState(
      CommitLog commitLog, CatalogState catalog, OutcomeArchive archive, CommitState commits) {

    this.commitLog = commitLog;
    this.catalog = catalog;
    this.archive = archive;

    this.commits = commits;
  }

  void acceptLoss(List<Integer> shardIds, boolean isMetadataLoss, long index) {
    // A repeated command may follow RecordSurvivingLog, which a running replica never sends again.
    archive.acceptLoss(shardIds.stream().filter(id -> !commitLog.isLossPending(id)).toList());
    commitLog.acceptLoss(shardIds, index);
    commits.commitChanges(catalog.planRepairs(shardIds));
    scheduleRecovery(shardIds, isMetadataLoss);
  }

  /** Records the last accepted loss of each shard as a {@link PendingLoss}. */
  void scheduleRecovery(List<Integer> shardIds, boolean isMetadataLoss) {
    List<SchemaChange> changes = new ArrayList<>();
    for (int shardId : shardIds) {
      boolean includesMetadata =
          isMetadataLoss
              || catalog
                  .getSchema()
                  .find(CatalogMap.PENDING_LOSSES, shardId)
                  .filter(previous -> previous.isMetadataLoss() && !previous.isInspected())
                  .isPresent();
      PendingLoss loss =
          new PendingLoss(
              commitLog.getLossVersion(shardId),
              catalog.getTableStates().getLastTableId(),
              includesMetadata,
              false);
      changes.add(new SchemaChange.Put(CatalogMap.PENDING_LOSSES.createEntry(shardId, loss)));
    }
    commits.commitChanges(changes);
  }

  void releaseOutcomes(Map<Integer, Long> resolvedVersions) {
    Maps.filterKeys(resolvedVersions, commitLog::containsGroup).forEach(archive::releaseEntries);
  }

  /** Returns the entry that ends the pending loss of {@code shardId}. */
  ShardEntry createLossEntry(int shardId, ClusterVersion clusterVersion) {
    return commitLog.createLossEntry(
        shardId, archive.findSurvivors(shardId), catalog.getTableIds(), clusterVersion);
  }
}
