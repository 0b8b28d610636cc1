package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import java.util.List;
import java.util.function.Consumer;

/** The writes of a transaction to an index alone: for a build, or to catch up with its table. */
record TransactionIndexes(
    TransactionContext context,
    TransactionSchema schema,
    TransactionWrites writes,
    MaintainedIndexes maintainedIndexes) {
  /**
   * Runs a statement that writes to one index, at the latest version whatever the isolation level.
   * Does nothing if the index has been dropped.
   */
  void writeIndex(long indexId, Consumer<IndexWriter> statement) {
    writes.flush();
    try (var _ = context.startStatementAtLatestVersion().pin()) {
      CatalogContents contents = schema.getSchema();
      IndexState index = contents.findIndex(indexId).orElse(null);
      if (index != null) {
        IndexWriter writer =
            new IndexWriter(
                writes.createWriteContext(),
                contents.findTable(index.descriptor().tableId()).orElseThrow(),
                index,
                1,
                false);
        statement.accept(writer);
        writes.recordChange(writer.finish());
        writes.flush();
      }
    }
  }

  private List<Integer> listPreparedShardIds() {
    return context.getParticipants().listPrepared().stream()
        .map(CommitRequest.Participant::shardId)
        .toList();
  }

  /** Keeps the snapshot of the current statement. */
  private void startStatement() {
    writes.flush();
    context.advanceStatementNumber();
  }

  /**
   * Adapts the writes to the indexes that were created, copied or dropped since they were made.
   * Returns whether there were any.
   */
  boolean reconcileIndexes(CatalogContents committedSchema) {

    CatalogContents contents = schema.applyChanges(committedSchema);
    List<Long> droppedIds = maintainedIndexes.removeDroppedIndexes(contents);
    droppedIds.forEach(writes.getTables()::removeDroppedIndex);
    List<IndexState> staleIndexes = maintainedIndexes.listStaleIndexes(contents);
    for (IndexState index : staleIndexes) {
      boolean lacksInserts = !maintainedIndexes.containsIndex(index);
      writeIndex(
          index.descriptor().getIndexId(),
          writer ->
              writer.copyOwnWrites(listPreparedShardIds(), lacksInserts, this::startStatement));
      maintainedIndexes.addIndex(index);
    }
    return !droppedIds.isEmpty() || !staleIndexes.isEmpty();
  }
}
