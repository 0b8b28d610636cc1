package dev.convoy.cluster.metadata;

import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;

/** The part of {@link MetadataState} that validates transactions and publishes their versions. */
final class CommitState {
  private final Lineage lineage;
  private final CommitLog commitLog;
  private final CatalogState catalog;
  private final OutcomeArchive archive;
  private final RewriteArchive rewrites;

  CommitState(
      Lineage lineage,
      CommitLog commitLog,
      CatalogState catalog,
      OutcomeArchive archive,
      RewriteArchive rewrites) {
    this.lineage = lineage;
    this.commitLog = commitLog;
    this.catalog = catalog;
    this.archive = archive;
    this.rewrites = rewrites;
  }

  MetadataReply commitTransaction(CommitRequest request) {
    if (request.participants().stream()
        .anyMatch(participant -> participant.resolvedVersion() > commitLog.getVersion())) {
      // The shard would take this commit for one that it has already resolved, and drop it.
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the shards are ahead of the commit log: a majority of the metadata group lost its data");
    }
    for (CommitRequest.Participant participant : request.participants()) {
      if (lineage.isFenced(participant.shardId(), participant.position())) {
        throw CommitRequest.Participant.createFenceFailure(participant.shardId());
      }
    }
    long index = lineage.getIndex();
    List<Long> droppedTableIds = catalog.commit(request, commitLog.getVersion() + 1, index);
    commitLog.commit(request, droppedTableIds, index);
    archive.addCommit(request);
    rewrites.addCommit(request, commitLog.getVersion(), droppedTableIds);
    return new MetadataReply.Committed(commitLog.getVersion());
  }

  /** Commits {@code changes} on behalf of the log itself. An empty list consumes no version. */
  void commitChanges(List<SchemaChange> changes) {
    if (!changes.isEmpty()) {
      var _ =
          commitTransaction(
              new CommitRequest(new TransactionId(0, 0), List.of(), List.of(), changes));
    }
  }

  void recordProgress(MetadataCommand.RecordProgress progress) {
    List<MetadataCommand.ShardProgress> reports =
        progress.shards().stream()
            .filter(report -> !lineage.isFenced(report.shardId(), report.position()))
            .toList();
    commitLog.recordProgress(
        new MetadataCommand.RecordProgress(catalog.limitHorizon(progress.horizon()), reports),
        lineage.getIndex());
  }
}
