package dev.convoy.cluster.metadata;

import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.shard.ShardEntry;
import java.util.List;
import java.util.Map;

/** The part of {@link MetadataState} that lets shards continue after an accepted loss. */
final class LossState {
  private final CommitLog commitLog;
  private final CatalogState catalog;
  private final OutcomeArchive archive;
  private final RewriteArchive rewrites;
  private final CommitState commits;

  LossState(
      CommitLog commitLog,
      CatalogState catalog,
      OutcomeArchive archive,
      RewriteArchive rewrites,
      CommitState commits) {
    this.commitLog = commitLog;
    this.catalog = catalog;
    this.archive = archive;
    this.rewrites = rewrites;
    this.commits = commits;
  }

  void acceptLoss(List<Integer> shardIds, long index) {
    // A repeated command may follow RecordSurvivingLog, which a running replica never sends again.
    archive.acceptLoss(shardIds.stream().filter(id -> !commitLog.isLossPending(id)).toList());
    commitLog.acceptLoss(shardIds, index);
    commits.commitChanges(catalog.planRepairs(shardIds));
    commits.commitChanges(rewrites.planRepairs(catalog.getSchema(), shardIds));
  }

  void releaseOutcomes(Map<Integer, Long> resolvedVersions) {
    resolvedVersions.forEach(archive::releaseEntries);
    resolvedVersions.forEach(rewrites::releaseEntries);
  }

  /** Returns the entry that ends the pending loss of {@code shardId}. */
  ShardEntry createLossEntry(int shardId) {
    return commitLog.createLossEntry(
        shardId,
        archive.findSurvivors(shardId),
        catalog.getTableIds(),
        LostRewrites.listAll(catalog.getSchema()).stream()
            .flatMap(lost -> lost.listSourceDrops().stream())
            .toList());
  }
}
