package dev.convoy.cluster.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.index.IndexRouter;
import dev.convoy.cluster.index.KeySample;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.RowChanges;
import dev.convoy.storage.RowIds;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One statement's writes to one index. Thread-safe. */
final class IndexWriter {
  /** The first rows are held back, so that they are routed after their frequent keys are known. */
  private static final int HELD_ROW_COUNT = 1 << 16;

  /** The most memory for held rows, and for buffered deletes. */
  private static final long MAX_BUFFER_BYTES = 16 << 20;

  /** After the held rows, one row in this many is sampled. */
  private static final int SAMPLING_STRIDE = 251;

  /** The number of rows between two evaluations of the sample. */
  private static final int SAMPLING_PERIOD = 1 << 19;

  /** Keyed by identity. */
  private static final Cache<IndexDescriptor, IndexRouter> ROUTERS =
      CacheBuilder.newBuilder().weakKeys().maximumSize(64).build();

  private final WriteContext context;
  private final IndexProjection projection;
  private final TableWriter storage;
  private final IndexDeletes deletes;
  private final double storedRowCount;

  /**
   * The table columns of the index and of its predicate. The keys, which change least, are last.
   */
  private final int[] usedOrdinals;

  /** The ids of the buffered table rows whose index rows stay. */
  private final Set<Long> unchangedRowIds = ConcurrentHashMap.newKeySet();

  private final List<ShardRows> heldRows = new ArrayList<>();
  private final @Nullable KeySample sample;
  private volatile IndexRouter router;
  // Whether an update may leave an index row that it does not change.
  private final boolean mayKeepRows;
  private final int indexCount;
  private long rowCount;
  private long heldBytes;

  private boolean isHolding = true;

  private record ShardRows(Batch rows, int tableShardIndex) {}

  /** {@code indexCount} writers share the memory of the statement. */
  IndexWriter(
      WriteContext context,
      TableDescriptor table,
      IndexState state,
      int indexCount,
      boolean mayKeepRows) {
    this.mayKeepRows = mayKeepRows;
    this.indexCount = indexCount;
    this.context = context;
    IndexDescriptor index = state.descriptor();
    projection = new IndexProjection(table, index, context.gateway().getPredicateBinder());
    usedOrdinals =
        Ints.concat(
            Ints.toArray(index.tableOrdinals().reversed()),
            index.hasCurrentPredicate() ? projection.listPredicateOrdinals() : new int[0]);
    storage = new TableWriter(context, index.storage(), (_, _) -> {});
    // The newest spread keys cover the rows that this transaction wrote under an older snapshot.
    router =
        getRouter(
            context
                .gateway()
                .getLatestSchema()
                .findIndex(index.getIndexId())
                .orElse(state)
                .descriptor(),
            context.getShardMap().shardCount());
    deletes = new IndexDeletes(context, index);
    sample = KeySample.canSpread(table, router) ? new KeySample() : null;
    // A partial index may be far smaller than its table, and one that is being built will grow.
    long countedId = index.isReady() ? index.getIndexId() : table.tableId();
    storedRowCount =
        context.metadata().tableVersions().containsKey(countedId)
            ? context.metadata().catalog().getStatistics(countedId).rowCount()
            : 0;
  }

  /**
   * Returns whether another transaction has dropped the index, whose rows then no longer matter.
   */
  boolean isIndexDropped() {
    long indexId = projection.index().getIndexId();
    return context.metadata().catalog().schema().findIndex(indexId).isPresent()
        && context.gateway().getLatestSchema().findIndex(indexId).isEmpty();
  }

  /** Takes ownership of {@code tableRows}, which has the table's columns and the row ids. */
  void insertTableRows(Batch tableRows, int tableShardIndex) {

    ShardRows rows =
        new ShardRows(projection.projectRows(removeUnchangedRows(tableRows)), tableShardIndex);
    sampleRows(rows).forEach(this::routeRows);
  }

  /**
   * Deletes the index rows of table rows, by way of {@link #locateDeletes}.
   *
   * @param newRows the rows that replace them, or null. An index row that would not change stays.
   */
  void deleteRows(AddressedRows oldRows, @Nullable Batch newRows) {
    IndexDescriptor index = projection.index();
    AddressedRows rows =
        newRows != null && mayKeepRows && index.hasKnownRows() && oldRows.hasColumns(usedOrdinals)
            ? removeUnchangedRows(oldRows, newRows)
            : oldRows;
    Batch routes = rows.selectRoutes(index.getRoutingOrdinals());
    addDeletes(
        index.hasCurrentPredicate() && routes.getRowCount() > 0
            ? projection.filterRows(routes, rows.selectColumns(projection.listPredicateOrdinals()))
            : routes);
  }

  private AddressedRows removeUnchangedRows(AddressedRows oldRows, Batch newRows) {
    return oldRows.filterRows(
        row -> {
          long rowId = oldRows.getRowId(row);
          boolean isUnchanged =
              RowIds.hasSuccessor(rowId) && oldRows.hasEqualValues(row, newRows, usedOrdinals);
          if (isUnchanged) {
            unchangedRowIds.add(RowIds.getSuccessor(rowId));
          }
          return !isUnchanged;
        });
  }

  private synchronized void addDeletes(Batch routes) {
    deletes.addRows(router, routes);
  }

  /** See {@link TableWriter#takeOrSendWrites}. Call after {@link #locateDeletes}. */
  List<ShardWrite> takeOrSendWrites() {
    routeHeldRows();
    if (!projection.index().hasKnownRows()) {
      storage.sendBuffers();
    }
    return storage.takeOrSendWrites();
  }

  private Batch removeUnchangedRows(Batch tableRows) {
    if (unchangedRowIds.isEmpty()) {
      return tableRows;
    }
    long[] rowIds = ((LongVector) tableRows.getVector(tableRows.getColumnCount() - 1)).getValues();
    return AddressedRows.filterBatch(tableRows, row -> !unchangedRowIds.remove(rowIds[row]));
  }

  synchronized boolean isDeleteBufferFull() {
    return deletes.estimateBytes() >= getMaxBufferBytes();
  }

  private static IndexRouter getRouter(IndexDescriptor index, int shardCount) {
    IndexRouter cached = ROUTERS.getIfPresent(index);
    if (cached == null || cached.getShardCount() != shardCount) {
      cached = new IndexRouter(index, shardCount);
      ROUTERS.put(index, cached);
    }
    return cached;
  }

  private long getMaxBufferBytes() {
    return Math.min(
        Limits.getLimit("shard buffer bytes", 512, MAX_BUFFER_BYTES),
        context.memory().getBufferBytes() / 2 / indexCount);
  }

  /** Starts to locate the buffered deletes. The result waits for that, and then queues them. */
  synchronized Runnable locateDeletes() {
    return deletes.startLookups(storage);
  }

  /** Inserts the table rows on {@code groupIds} that satisfy {@code filter} at {@code version}. */
  void copyVersion(List<Integer> groupIds, long version, Expression filter) {
    copyRows(groupIds, groupId -> context.createReadToken(groupId).withVersion(version), filter);
  }

  /**
   * Repeats the deletes of the transaction's earlier statements, and their inserts if {@code
   * includesInserts}.
   *
   * @param startStatement awaits the queued writes, and makes them visible to later lookups
   */
  void copyOwnWrites(List<Integer> groupIds, boolean includesInserts, Runnable startStatement) {
    // Several deleted versions of a row find one index row, which only the first lookup may return.
    copyDeletes(
        groupIds,
        context.metadata().version(),
        () -> {
          storage.sendBuffers();
          startStatement.run();
        });
    if (includesInserts) {
      copyRows(
          groupIds,
          groupId -> context.createReadToken(groupId).withChanges(new RowChanges.OwnInserts()),
          Constant.TRUE);
    }
  }

  private void copyRows(List<Integer> groupIds, IntFunction<ReadToken> tokens, Expression filter) {

    List<Integer> ordinals = new ArrayList<>(projection.index().tableOrdinals());
    ordinals.add(TableDescriptor.ROW_ID_ORDINAL);
    scanTable(
        groupIds,
        tokens,
        ordinals,
        Expressions.createConjunction(List.of(filter, projection.getPredicate())),
        (rows, shardIndex) -> routeRows(new ShardRows(rows, shardIndex)));
  }

  /** Deletes the index rows, if there are any, of the table rows deleted after {@code version}. */
  void copyDeletes(List<Integer> groupIds, long version) {
    copyDeletes(groupIds, version, () -> {});
  }

  private void copyDeletes(List<Integer> groupIds, long version, Runnable betweenLookups) {
    List<Integer> ordinals = new ArrayList<>(projection.index().getRoutingOrdinals());
    ordinals.addFirst(TableDescriptor.ROW_ID_ORDINAL);
    deletes.expectMissingRows();
    scanTable(
        groupIds,
        groupId ->
            context.createReadToken(groupId).withChanges(new RowChanges.DeletesAfter(version)),
        ordinals,
        Constant.TRUE,
        (addresses, shardIndex) -> {
          int[] shardIndexes = new int[addresses.getRowCount()];
          Arrays.fill(shardIndexes, shardIndex);
          addDeletes(AddressedRows.appendShards(addresses, shardIndexes));
          if (isDeleteBufferFull()) {
            locateDeletes().run();
            betweenLookups.run();
          }
        });
    locateDeletes().run();
  }

  /** Queues the buffered inserts and located deletes, and returns the totals. */
  synchronized CommitRequest.TableChange finish() {
    routeHeldRows();
    return storage.finish();
  }

  private synchronized void routeHeldRows() {
    releaseHeldRows().forEach(this::routeRows);
  }

  /**
   * Reads the shards in turn, and requests the first page of each while it reads the one before.
   */
  private void scanTable(
      List<Integer> groupIds,
      IntFunction<ReadToken> tokens,
      List<Integer> ordinals,
      Expression filter,
      ObjIntConsumer<Batch> consumer) {
    Runnable previousRead = () -> {};
    for (int groupId : groupIds) {
      RemoteScanService.Reader reader =
          context
              .gateway()
              .getScans()
              .startScan(
                  new RemoteScan(
                      groupId, tokens.apply(groupId), projection.table(), ordinals, filter, null));
      previousRead.run();
      previousRead =
          () ->
              reader.readRows(
                  batch -> {
                    context.awaitMemory();
                    consumer.accept(batch, context.getShardMap().getShardIndex(groupId));
                  });
    }
    previousRead.run();
  }

  /** Returns the rows that can be routed now. */
  private synchronized List<ShardRows> sampleRows(ShardRows rows) {
    long previousRowCount = rowCount;
    rowCount += rows.rows().getRowCount();
    if (isHolding) {
      heldRows.add(rows);
      heldBytes += BatchSizes.measureRows(rows.rows(), 0, rows.rows().getRowCount());
      isHolding =
          rowCount < HELD_ROW_COUNT
              && heldBytes + KeySample.ENTRY_BYTES * rowCount < getMaxBufferBytes();
      return isHolding ? List.of() : releaseHeldRows();
    }
    if (sample != null) {
      sample.addKeys(router, rows.rows().getVector(0).flatten(), SAMPLING_STRIDE, SAMPLING_STRIDE);
      if (rowCount / SAMPLING_PERIOD > previousRowCount / SAMPLING_PERIOD) {
        spreadFrequentKeys(sample);
      }
    }
    return List.of(rows);
  }

  private List<ShardRows> releaseHeldRows() {
    List<ShardRows> released = List.copyOf(heldRows);
    heldRows.clear();
    if (sample != null && !released.isEmpty() && rowCount >= KeySample.MIN_ROW_COUNT) {
      int stride = router.getIndex().spreadKeys().isEmpty() ? 1 : SAMPLING_STRIDE;
      for (ShardRows rows : released) {
        sample.addKeys(router, rows.rows().getVector(0).flatten(), stride, stride);
      }
      spreadFrequentKeys(sample);
    }
    return released;
  }

  private void spreadFrequentKeys(KeySample keySample) {
    List<@Nullable Object> keys =
        keySample.takeFrequentKeys(router, storedRowCount + (double) rowCount);
    if (!keys.isEmpty()) {
      router =
          new IndexRouter(
              context.keySpreader().spreadKeys(router.getIndex(), keys),
              context.getShardMap().shardCount());
    }
  }

  ShardMap getShardMap() {
    return context.getShardMap();
  }

  private void routeRows(ShardRows rows) {
    storage.insertRows(rows.rows(), router.routeRows(rows.rows(), rows.tableShardIndex()), null);
  }

  /** Returns whether the storage still has keys that the statement has deleted from the table. */
  synchronized boolean holdsDeletedKeys() {
    return projection.index().isUnique() && deletes.estimateBytes() > 0;
  }
}
