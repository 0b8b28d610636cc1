package dev.convoy.cluster.gateway;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement's writes to one table and to its indexes. Thread-safe. */
final class IndexedTableWriter {

  private final WriteContext context;
  private final TableWriter table;

  private final List<IndexWriter> indexes = new ArrayList<>();
  private final List<IndexWriter> uniqueWriters = new ArrayList<>();
  private final Supplier<List<Integer>> addressOrdinals;

  private final List<IndexDescriptor> uniqueIndexes = new ArrayList<>();
  private volatile boolean hasDeletes;

  /** {@code allIndexes} are those of the statement's catalog, in its order. */
  IndexedTableWriter(
      WriteContext context,
      TableDescriptor descriptor,
      List<IndexState> allIndexes,
      MaintainedIndexes maintainedIndexes) {
    this.context = context;
    allIndexes.stream()
        .filter(maintainedIndexes::containsIndex)
        .forEach(
            index -> {
              indexes.add(
                  new IndexWriter(
                      context,
                      descriptor,
                      index,
                      allIndexes.size(),
                      maintainedIndexes.wasReadyAtFirstWrite(index)));
              if (index.descriptor().isUnique()) {
                uniqueWriters.add(indexes.getLast());
              }
            });
    for (IndexState index : allIndexes) {
      if (index.descriptor().isUnique()) {
        uniqueIndexes.add(index.descriptor());
      }
    }
    addressOrdinals =
        Suppliers.memoize(
            () ->
                RowAddress.listOrdinals(
                    Lists.transform(allIndexes, IndexState::descriptor),
                    index ->
                        Ints.asList(
                            new IndexProjection(
                                    descriptor, index, context.gateway().getPredicateBinder())
                                .listPredicateOrdinals()),
                    true));
    // After the writers have read their spread keys: a dropped index has lost the newest ones.
    indexes.removeIf(IndexWriter::isIndexDropped);
    uniqueWriters.retainAll(indexes);
    table =
        new TableWriter(
            context,
            descriptor,
            (rows, shardIndex) ->
                indexes.forEach(index -> index.insertTableRows(rows, shardIndex)));
  }

  void insertRows(Batch rows, int shardKeyOrdinal) {
    context.awaitMemory();
    prepareUniqueIndexes();
    table.insertRows(rows, table.computeShardIndexes(rows, shardKeyOrdinal), null);
  }

  /**
   * Deletes rows and, unless it is null, replaces them by {@code newRows}, which have their keys.
   */
  void replaceRows(Batch addresses, @Nullable Batch newRows) {
    context.awaitMemory();
    hasDeletes = true;
    int[] shardIndexes = table.computeShardIndexes(addresses, 1);
    table.deleteRows(addresses.getVector(0), shardIndexes);
    if (!indexes.isEmpty()) {
      AddressedRows oldRows =
          new AddressedRows(
              AddressedRows.appendShards(addresses, shardIndexes), addressOrdinals.get());
      indexes.forEach(index -> index.deleteRows(oldRows, newRows));
    }
    if (newRows != null) {
      prepareUniqueIndexes();
      table.insertRows(newRows, shardIndexes, addresses.getVector(0));
    }
    if (indexes.stream().anyMatch(IndexWriter::isDeleteBufferFull)) {
      sendIndexDeletes();
    }
  }

  /** A key must be deleted from a unique index before another row takes it. */
  private void prepareUniqueIndexes() {
    for (IndexDescriptor index : uniqueIndexes) {
      if (!index.isReady()) {
        throw new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "unique index \"%s\" is being rebuilt after a loss of data; if its table now has duplicates, drop it, remove them and create it again"
                .formatted(index.storage().name()));
      }
    }
    if (!uniqueIndexes.isEmpty() && indexes.stream().anyMatch(IndexWriter::holdsDeletedKeys)) {
      sendIndexDeletes();
    }
  }

  /** Queues the buffered inserts of the unique indexes, for a statement that will fail. */
  void sendUniqueKeys() {
    uniqueWriters.forEach(IndexWriter::finish);
  }

  /** Returns whether {@link #prepareTableRows} may be called. */
  boolean canDiscardShards() {
    return hasDeletes
        && table.hasOnlyBufferedRows()
        && indexes.stream().allMatch(IndexWriter::canDiscardRows);
  }

  /**
   * Sends the table's rows. After a conflict, discards those of the shards that have not accepted
   * them, with their index rows, and returns these shards.
   */
  BitSet prepareTableRows(boolean usesBackgroundWrites) {
    Participants participants = context.participants();
    BitSet rejectedShards = new BitSet();
    PrepareSender.combineWrites(() -> table.sendLastBuffers(usesBackgroundWrites));
    participants.getLockWaits().setRetryPartial(true);
    try {
      participants.await(participants.drain());
    } catch (SqlException failure) {
      if (failure.getConflictReason() != ConflictReason.CONCURRENT_UPDATE) {
        throw failure;
      }
      Map<Integer, long[]> deletedIdsByShard = table.removeRejectedWrites();
      if (deletedIdsByShard.isEmpty() || !indexes.stream().allMatch(IndexWriter::canDiscardRows)) {
        throw failure;
      }
      deletedIdsByShard.keySet().forEach(rejectedShards::set);
      long[] deletedIds =
          deletedIdsByShard.values().stream().flatMapToLong(Arrays::stream).sorted().toArray();
      indexes.forEach(index -> index.discardRows(rejectedShards, deletedIds));
      participants.discardRejectedWrites(
          rejectedShards.stream().mapToObj(context.getShardMap()::getGroupId).toList(),
          context.statementNumber().getAsInt());
    } finally {
      participants.getLockWaits().setRetryPartial(false);
    }
    return rejectedShards;
  }

  /** Queues the check that no other transaction has deleted these rows. */
  void checkRows(Batch keys) {
    context.participants().recordRowChecks();
    context.awaitMemory();
    table.checkRows(keys.getVector(0), table.computeShardIndexes(keys, 1));
  }

  /**
   * Queues everything that is buffered, and returns the totals of the table and of each index; none
   * if the statement has only checked rows.
   *
   * @param allowsBackgroundWrites whether small writes are pipelined or deferred. With a unique
   *     index they are not, because a duplicate must fail its own statement.
   */
  List<CommitRequest.TableChange> finish(boolean allowsBackgroundWrites) {
    boolean usesBackgroundWrites = allowsBackgroundWrites && uniqueIndexes.isEmpty();
    Participants participants = context.participants();
    PrepareSender.combineWrites(
        () -> {
          table.sendLastBuffers(usesBackgroundWrites);
          if (!usesBackgroundWrites && !hasDeletes && table.getEncodingFuture().isDone()) {
            indexes.forEach(IndexWriter::finish);
          }
        });
    participants.await(table.getEncodingFuture());
    if (hasDeletes && !indexes.isEmpty()) {
      sendIndexDeletes();
    }
    List<DeferredIndexWrites.ShardWrite> deferred =
        usesBackgroundWrites
            ? indexes.stream().flatMap(index -> index.takeDeferrableWrites().stream()).toList()
            : List.of();
    List<CommitRequest.TableChange> changes = new ArrayList<>(List.of(table.finish()));
    indexes.forEach(IndexWriter::routeHeldRows);
    PrepareSender.combineWrites(() -> indexes.forEach(index -> changes.add(index.finish())));
    if (!deferred.isEmpty()) {
      participants.await(participants.drain());
      participants.deferWrites(deferred, context.metadata());
    }
    return changes.stream()
            .allMatch(change -> change.insertedRowCount() == 0 && change.deletedRowCount() == 0)
        ? List.of()
        : changes;
  }

  /**
   * Queues the deletes in the indexes once those in the table are prepared. Only the holder of a
   * table row's lock deletes its index rows, so these add no conflicts and no deadlocks.
   */
  private void sendIndexDeletes() {
    List<Runnable> deletes = indexes.stream().map(IndexWriter::locateDeletes).toList();
    table.sendBuffers();
    context.participants().await(context.participants().drain());
    deletes.forEach(Runnable::run);
  }
}
