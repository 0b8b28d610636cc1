package dev.convoy.cluster.gateway;

import dev.convoy.cluster.index.IndexProjection;
import java.util.stream.IntStream;
import java.util.LinkedHashMap;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One statement's writes to one table and to its indexes. Thread-safe. */
final class IndexedTableWriter {
  private final WriteContext context;
  private final TableWriter table;

  private final Map<AddressColumns, IndexWriter> indexes = new LinkedHashMap<>();

  private volatile boolean hasDeletes;

  /** The routing and predicate columns of one index in the address of a row. */
  private record AddressColumns(int start, int end) {}

  /** {@code allIndexes} are those of the statement's catalog, in its order. */
  IndexedTableWriter(
      WriteContext context,
      TableDescriptor descriptor,
      List<IndexState> allIndexes,
      Predicate<IndexState> isMaintained) {
    this.context = context;
    int start = 2;
    for (IndexState state : allIndexes) {
      int end = start + 2;
      if (state.descriptor().hasCurrentPredicate()) {
        end += new IndexProjection(descriptor, state.descriptor(), context.gateway().getPredicateBinder()).listPredicateOrdinals().length;
      }
      if (isMaintained.test(state)) {
        indexes.put(new AddressColumns(start, end), new IndexWriter(context, descriptor, state, allIndexes.size()));
      }
      start = end;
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
        (columns, index) ->
          index.deleteRows(
              addresses.selectColumns(new int[] {0, columns.start(), columns.start() + 1}),
              addresses.selectColumns(IntStream.range(columns.start() + 2, columns.end()).toArray()), row -> shardIndexes[row]));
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
      indexes.values().forEach(IndexWriter::deferRowsIfFew);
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
