package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One statement's writes to one table and to its indexes. Thread-safe. */
final class IndexedTableWriter {
  private final WriteContext context;
  private final TableWriter table;

  /** By the position of the first of their two routing columns in the address of a row. */
  private final Map<Integer, IndexWriter> indexes = new TreeMap<>();

  private volatile boolean hasDeletes;

  /** {@code allIndexes} are those of the statement's catalog, in its order. */
  IndexedTableWriter(
      WriteContext context,
      TableDescriptor descriptor,
      List<IndexState> allIndexes,
      Predicate<IndexState> isMaintained) {
    this.context = context;
    for (int position = 0; position < allIndexes.size(); position++) {
      if (isMaintained.test(allIndexes.get(position))) {
        indexes.put(
            2 + 2 * position,
            new IndexWriter(context, descriptor, allIndexes.get(position), allIndexes.size()));
      }
    }
    // After the writers have read their spread keys: a dropped index has lost the newest ones.
    indexes.values().removeIf(IndexWriter::isIndexDropped);
    table =
        new TableWriter(
            context,
            descriptor,
            (rows, shardIndex) ->
                indexes.values().forEach(index -> index.insertTableRows(rows, shardIndex)));
  }

  /** {@code areKeysNew} is false if this statement has deleted rows with the same primary keys. */
  void insertRows(Batch rows, int shardKeyOrdinal, boolean areKeysNew) {
    context.awaitMemory();
    table.insertRows(rows, table.computeShardIndexes(rows, shardKeyOrdinal), areKeysNew);
  }

  /** See {@link Transaction#deleteRows}. */
  void deleteRows(Batch addresses) {
    context.awaitMemory();
    hasDeletes = true;
    int[] shardIndexes = table.computeShardIndexes(addresses, 1);
    table.deleteRows(addresses.getVector(0), shardIndexes);
    indexes.forEach(
        (column, index) -> {
          index.deleteRows(
              addresses.selectColumns(new int[] {0, column, column + 1}), row -> shardIndexes[row]);
        });
    if (indexes.values().stream().anyMatch(IndexWriter::isDeleteBufferFull)) {
      sendIndexDeletes();
    }
  }

  /** Queues the check that no other transaction has deleted these rows. */
  void checkRows(Batch keys) {
    context.awaitMemory();
    table.checkRows(keys.getVector(0), table.computeShardIndexes(keys, 1));
  }

  /** Queues everything that is buffered, and returns the totals of the table and of each index. */
  List<CommitRequest.TableChange> finish() {
    if (indexes.isEmpty()) {
      return List.of(table.finish());
    }
    Participants participants = context.participants();
    participants.combineWrites(
        () -> {
          table.sendBuffers();
          if (!hasDeletes && table.getEncodingFuture().isDone()) {
            indexes.values().forEach(IndexWriter::finish);
          }
        });
    participants.await(table.getEncodingFuture());
    if (hasDeletes) {
      sendIndexDeletes();
    }
    return Stream.concat(
            Stream.of(table.finish()), indexes.values().stream().map(IndexWriter::finish))
        .toList();
  }

  /**
   * Queues the deletes in the indexes once those in the table are prepared. Only the holder of a
   * table row's lock deletes its index rows, so indexes add no conflicts and no deadlocks.
   */
  private void sendIndexDeletes() {
    List<Runnable> deletes = indexes.values().stream().map(IndexWriter::locateDeletes).toList();
    table.sendBuffers();
    context.participants().await(context.participants().drain());
    deletes.forEach(Runnable::run);
  }
}
