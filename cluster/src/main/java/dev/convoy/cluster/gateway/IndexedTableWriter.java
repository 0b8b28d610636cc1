package dev.convoy.cluster.gateway;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.PredicateBinder;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement's writes to one table and to its indexes. Thread-safe. */
final class IndexedTableWriter {

  private final WriteContext context;
  private final TableDescriptor descriptor;
  private final TableWriter table;

  private final List<IndexWriter> indexes = new ArrayList<>();
  private final List<IndexWriter> uniqueWriters = new ArrayList<>();
  private final Supplier<List<Integer>> addressOrdinals;

  private final List<IndexDescriptor> uniqueIndexes = new ArrayList<>();
  private volatile boolean hasDeletes;

  private final WrittenKeys writtenKeys;

  /** {@code allIndexes} are those of the statement's catalog, in its order. */
  IndexedTableWriter(
      WriteContext context,
      TableDescriptor descriptor,
      List<IndexState> allIndexes,
      MaintainedIndexes maintainedIndexes) {
    this.context = context;
    this.descriptor = descriptor;
    writtenKeys = new WrittenKeys(descriptor);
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
    if (!uniqueIndexes.isEmpty()) {
      // A duplicate in a unique index must fail its own statement.
      writtenKeys.discard();
    }
    addressOrdinals =
        Suppliers.memoize(
            () ->
                listAddressOrdinals(
                    descriptor, allIndexes, context.gateway().getPredicateBinder()));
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

  /**
   * Returns the {@link RowAddress#listOrdinals columns} that an update needs for {@code indexes}.
   */
  static List<Integer> listAddressOrdinals(
      TableDescriptor table, List<IndexState> indexes, PredicateBinder binder) {
    return RowAddress.listOrdinals(
        table,
        Lists.transform(indexes, IndexState::descriptor),
        index -> Ints.asList(new IndexProjection(table, index, binder).listPredicateOrdinals()),
        true);
  }

  void insertRows(Batch rows, int shardKeyOrdinal) {
    context.awaitMemory();
    prepareUniqueIndexes();
    writtenKeys.addInsertedRows(rows);
    table.insertRows(rows, table.computeShardIndexes(rows, shardKeyOrdinal), null);
  }

  /**
   * Deletes rows and, unless it is null, replaces them by {@code newRows}, which have their keys.
   */
  void replaceRows(Batch addresses, @Nullable Batch newRows) {
    context.awaitMemory();
    hasDeletes = true;
    int[] shardIndexes = table.computeShardIndexes(addresses, 1);
    table.deleteAddressedRows(addresses, shardIndexes);
    if (!indexes.isEmpty()) {
      AddressedRows oldRows =
          new AddressedRows(
              AddressedRows.appendShards(addresses, shardIndexes), addressOrdinals.get());
      indexes.forEach(index -> index.deleteRows(oldRows, newRows));
    }
    if (newRows == null) {
      writtenKeys.addDeletedRows(addresses);
    } else {
      prepareUniqueIndexes();
      writtenKeys.addInsertedRows(newRows);
      table.insertRows(newRows, shardIndexes, addresses.getVector(0));
    }
    if (indexes.stream().anyMatch(IndexWriter::isDeleteBufferFull)) {
      sendIndexDeletes();
    }
  }

  /**
   * Returns the read whose locks would let the writes be buffered, unless {@code locks} has them.
   */
  @Nullable KeyedRead findMissingLocks(StatementLocks locks) {
    return table.hasSentRows() || descriptor.distribution() != TableDistribution.SHARDED
        ? null
        : writtenKeys.findMissingLocks(locks);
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

  /** Queues the check that no other transaction has deleted these rows. */
  void checkRows(Batch keys) {
    context.participants().getPostponedFailure().postponeConflicts();
    writtenKeys.discard();
    context.awaitMemory();
    table.checkRows(keys, table.computeShardIndexes(keys, 1));
  }

  /**
   * Ends the statement's writes. Those that cannot fail enter the write buffer, and the others are
   * queued for their shards. Returns the totals of the table and of each index; none if the
   * statement has only checked rows.
   */
  List<CommitRequest.TableChange> finish(StatementLocks locks) {
    long[] keyHashes = writtenKeys.hashInsertedKeys();
    List<ShardWrite> tableWrites = table.takeOrSendWrites();
    context.participants().await(table.getEncodingFuture());
    long[] lockedKeys =
        keyHashes == null || tableWrites.isEmpty()
            ? null
            : locks.findChangedKeys(tableWrites, keyHashes);
    if (lockedKeys != null) {
      locateIndexDeletes().run();
      bufferWrites(lockedKeys, ImmutableLists.concatenate(tableWrites, takeIndexWrites()));
    } else if (!hasDeletes) {
      context.sendWrites(ImmutableLists.concatenate(tableWrites, takeIndexWrites()));
    } else {
      context.sendWrites(tableWrites);
      if (!indexes.isEmpty()) {
        sendIndexDeletes();
      }
      // The prepared deletes now lock the table rows.
      if (keyHashes == null) {
        context.sendWrites(takeIndexWrites());
      } else {
        bufferWrites(keyHashes, takeIndexWrites());
      }
    }
    List<CommitRequest.TableChange> changes = new ArrayList<>(List.of(table.finish()));
    indexes.forEach(index -> changes.add(index.finish()));
    return changes.stream()
            .allMatch(change -> change.insertedRowCount() == 0 && change.deletedRowCount() == 0)
        ? List.of()
        : changes;
  }

  private List<ShardWrite> takeIndexWrites() {
    return indexes.stream().flatMap(index -> index.takeOrSendWrites().stream()).toList();
  }

  private void bufferWrites(long[] keyHashes, List<ShardWrite> writes) {
    if (!writes.isEmpty()) {
      context
          .buffer()
          .addWrites(context.statementNumber().getAsInt(), keyHashes, writes, context.metadata());
    }
  }

  /**
   * Starts to locate the buffered deletes of all indexes. The result passes them to their writers.
   */
  private Runnable locateIndexDeletes() {
    List<Runnable> deletes = indexes.stream().map(IndexWriter::locateDeletes).toList();
    return () -> deletes.forEach(Runnable::run);
  }

  /**
   * Queues the deletes in the indexes once those in the table are prepared. Only the holder of a
   * table row's lock deletes its index rows, so these add no conflicts and no deadlocks.
   */
  private void sendIndexDeletes() {
    Runnable deletes = locateIndexDeletes();
    table.sendBuffers();
    context.participants().await(context.participants().drain());
    deletes.run();
  }
}
