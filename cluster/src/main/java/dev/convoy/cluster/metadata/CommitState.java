package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ShardMap;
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

  CommitState(Lineage lineage, CommitLog commitLog, CatalogState catalog, OutcomeArchive archive) {
    this.lineage = lineage;
    this.commitLog = commitLog;
    this.catalog = catalog;
    this.archive = archive;
  }

  /** Validates and applies a commit in the catalog. */
  interface CatalogCommit {
    /** Returns the ids of the dropped tables. Changes nothing if it throws. */
    List<Long> applyChanges(long version, long index);
  }

  MetadataReply commitTransaction(CommitRequest request) {
    Long shardMapVersion = request.shardMapVersion();
    if (shardMapVersion != null) {
      commitLog.getShardMap().requireVersion(shardMapVersion);
    }
    for (CommitRequest.Participant participant : request.participants()) {
      if (!commitLog.getShardMap().containsGroup(participant.shardId())) {
        throw ShardMap.createReleasedFailure(participant.shardId());
      }
    }
    return publishCommit(request, (version, index) -> catalog.commit(request, version, index));
  }

  /** Uses only the transaction and the participants of {@code request}. */
  MetadataReply publishCommit(CommitRequest request, CatalogCommit catalogCommit) {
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
    List<Long> droppedTableIds = catalogCommit.applyChanges(commitLog.getVersion() + 1, index);
    commitLog.commit(request, droppedTableIds, index);
    archive.addCommit(request);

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
            .filter(report -> commitLog.containsGroup(report.shardId()))
            .filter(report -> !lineage.isFenced(report.shardId(), report.position()))
            .toList();
    commitLog.recordProgress(
        new MetadataCommand.RecordProgress(catalog.limitHorizon(progress.horizon()), reports),
        lineage.getIndex());
  }
}
