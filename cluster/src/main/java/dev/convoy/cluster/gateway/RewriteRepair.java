package dev.convoy.cluster.gateway;

import com.google.common.base.Suppliers;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.TableRewrite;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the {@link LostRewrites} for the shards that lack them, from the surviving old rows. */
public record RewriteRepair(Gateway gateway, ShardClient shards) {
  private static final Logger LOG = LoggerFactory.getLogger(RewriteRepair.class);

  /** Data exceptions, constraint violations and exceeded limits, which every retry would repeat. */
  private static final List<String> ROW_ERROR_CLASSES = List.of("22", "23", "54");

  /** Blocks. After a failure, another call continues. */
  public void repairTables() {
    CatalogContents schema = gateway.getLatestSchema();
    for (LostRewrites lost : LostRewrites.listAll(schema)) {
      try {
        restoreRows(schema, lost);
      } catch (SqlException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LOG.warn(
            "The repair of table {} will retry: {}",
            lost.rewrites().getLast().target().name(),
            e.getMessage());
      }
    }
  }

  private void restoreRows(CatalogContents schema, LostRewrites lost) {
    try {
      repairTable(schema, lost, false);
    } catch (SqlException e) {
      if (ROW_ERROR_CLASSES.stream().noneMatch(e.getState().getCode()::startsWith)) {
        throw e;
      }
      LOG.warn(
          "Cannot repeat the lost rewrite of table {}: {}",
          lost.rewrites().getLast().target().name(),
          e.getMessage());
      repairTable(schema, lost, true);
    }
  }

  private void repairTable(CatalogContents schema, LostRewrites lost, boolean usesSeparateTable) {
    TableDescriptor table = schema.findTable(lost.getTableId()).orElseThrow();

    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      if (!LostRewrites.findForTable(snapshot.getContents(), table.tableId())
          .equals(Optional.of(lost))) {
        return;
      }
      transaction.raiseCatalogLimit();
      transaction.putEntry(CatalogMap.LOST_REWRITES, table.tableId(), null);
      List<TableRewrite> rewrites = lost.rewrites();
      List<List<Integer>> lackingShardIds =
          rewrites.stream()
              .map(rewrite -> listShardsWithoutCommit(snapshot, lost.listSuccessorIds(rewrite)))
              .toList();
      for (int index = 0; index < rewrites.size(); index++) {
        TableRewrite rewrite = rewrites.get(index);
        List<TableRewrite> steps = rewrites.subList(index, rewrites.size());
        List<List<Integer>> shardIdsByStep = lackingShardIds.subList(index, rewrites.size());
        List<Integer> sourceShardIds = shardIdsByStep.getFirst();
        List<Integer> lostSourceIds =
            sourceShardIds.stream().filter(lost.lostShardIds()::contains).toList();
        boolean isReplicated = table.distribution() == TableDistribution.REPLICATED;
        // ReplicatedTableRepair needs only one copy that has the rewrite.
        if (lostSourceIds.size() < (isReplicated ? snapshot.getShardCount() : 1)) {
          continue;
        }
        RewriteProjection projection = RewriteProjection.of(steps, table);
        Consumer<Batch> writer =
            usesSeparateTable
                ? createSeparateWriter(transaction, rewrite.source())
                : rows ->
                    transaction.insertRows(
                        table,
                        projection.convertRows(
                            selectMissingRows(rows, steps, shardIdsByStep, lost.lostShardIds())));
        ShardScanner scanner = new ShardScanner(gateway, snapshot, rewrite.source());
        for (int shardId : isReplicated ? List.of(scanner.findLargestShard()) : sourceShardIds) {
          scanner.readRows(shardId, writer);
        }
      }
      var _ = transaction.commit();
    }
  }

  private List<Integer> listShardsWithoutCommit(Snapshot snapshot, List<Long> tableIds) {
    return IntStream.range(0, snapshot.getShardCount())
        .filter(
            shardId -> {
              ReadToken token = RecordCodec.decode(snapshot.getReadToken(shardId), ReadToken.class);
              return !Futures.await(shards.hasCommitInTables(shardId, token, tableIds));
            })
        .boxed()
        .toList();
  }

  /**
   * Omits the rows that one of {@code steps} sent to a shard that has its commit: that shard has a
   * later copy of them. {@code shardIdsByStep} lists the other shards. Only {@code lostShardIds}
   * receive rows.
   */
  private Batch selectMissingRows(
      Batch rows,
      List<TableRewrite> steps,
      List<List<Integer>> shardIdsByStep,
      List<Integer> lostShardIds) {
    TableRewrite first = steps.getFirst();
    if (first.source().distribution() == TableDistribution.REPLICATED) {
      return rows;
    }
    int[] selection = IntStream.range(0, rows.getRowCount()).toArray();
    RewriteProjection projection = RewriteProjection.of(List.of(first), first.target());
    for (int index = 0; index < steps.size(); index++) {
      projection = index == 0 ? projection : projection.appendRewrite(steps.get(index));
      int[] rowShardIds = projection.computeShardIds(rows, gateway.getTopology().getShardCount());
      List<Integer> shardIds = new ArrayList<>(shardIdsByStep.get(index));
      if (index == steps.size() - 1) {
        shardIds.retainAll(lostShardIds);
      }
      selection =
          IntStream.of(selection).filter(row -> shardIds.contains(rowShardIds[row])).toArray();
    }
    BatchBuilder output = new BatchBuilder(first.source().getColumnTypes());
    output.appendSelected(rows, selection, 0, selection.length);
    return output.toBatch();
  }

  /** The first row creates a table with the columns of {@code source} and no constraints. */
  private Consumer<Batch> createSeparateWriter(Transaction transaction, TableDescriptor source) {
    Supplier<TableDescriptor> table =
        Suppliers.memoize(
            () -> {
              String name = "recovered_rows_" + gateway.allocateTableId();
              LOG.warn("Copying the surviving rows of table {} to table {}", source.name(), name);
              return transaction.createTable(
                  new TableDescriptor(
                      0,
                      source.schema(),
                      name,
                      source.columns().stream()
                          .map(
                              column ->
                                  new ColumnDescriptor(column.name(), column.type(), true, null))
                          .toList(),
                      source.distribution(),
                      source.shardKey(),
                      List.of(),
                      List.of()));
            });
    return rows -> {
      if (rows.getRowCount() > 0) {
        transaction.insertRows(table.get(), rows);
      }
    };
  }
}
