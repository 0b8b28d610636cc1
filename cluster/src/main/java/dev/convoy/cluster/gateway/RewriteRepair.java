package dev.convoy.cluster.gateway;

import com.google.common.base.Suppliers;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.TableRewrite;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ShardFunction;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the {@link LostRewrites} for the shards that lack them, from the surviving old rows. */
public record RewriteRepair(Gateway gateway, ShardClient shards) {
  private static final Logger LOG = LoggerFactory.getLogger(RewriteRepair.class);

  /** Blocks. After a failure, another call continues. */
  public void repairTables() {
    Schema schema = gateway.getLatestSchema();
    for (LostRewrites lost : LostRewrites.listAll(schema)) {
      try {
        repairTable(schema, lost, false);
      } catch (SqlException e) {
        if (e.getState() != SqlState.NOT_NULL_VIOLATION
            && e.getState() != SqlState.UNIQUE_VIOLATION) {
          throw e;
        }
        LOG.warn(
            "Cannot repeat the lost rewrite of table {}: {}",
            lost.rewrites().getLast().target().name(),
            e.getMessage());
        repairTable(schema, lost, true);
      }
    }
  }

  private void repairTable(Schema schema, LostRewrites lost, boolean usesSeparateTable) {
    TableDescriptor table = schema.findTable(lost.getTableId()).orElseThrow();
    String key = LostRewrites.getPropertyKey(table.tableId());
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot()) {
      if (snapshot
          .findProperty(key)
          .filter(value -> value.equals(schema.properties().get(key)))
          .isEmpty()) {
        return;
      }
      transaction.raiseCatalogLimit();
      transaction.setProperty(key, null);
      List<TableRewrite> rewrites = lost.rewrites();
      for (int index = 0; index < rewrites.size(); index++) {
        TableRewrite rewrite = rewrites.get(index);
        List<Integer> sourceShardIds =
            listShardsWithoutCommit(snapshot, lost.listSuccessorIds(rewrite));
        List<Integer> targetShardIds =
            sourceShardIds.stream()
                .filter(id -> lost.lostShardIds().contains(id) && rewrite.shardIds().contains(id))
                .toList();
        boolean isReplicated = table.distribution() == TableDistribution.REPLICATED;
        // ReplicatedTableRepair needs only one copy that has the rewrite.
        if (targetShardIds.size() < (isReplicated ? snapshot.getShardCount() : 1)) {
          continue;
        }
        RewriteProjection projection =
            RewriteProjection.of(rewrites.subList(index, rewrites.size()), table);
        Consumer<Batch> writer =
            usesSeparateTable
                ? createSeparateWriter(transaction, rewrite.source())
                : rows ->
                    transaction.insertRows(
                        table, selectRows(table, projection.convertRows(rows), targetShardIds));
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

  /** After a change of the shard key, the other shards already have their part of {@code rows}. */
  private Batch selectRows(TableDescriptor table, Batch rows, List<Integer> shardIds) {
    if (table.distribution() == TableDistribution.REPLICATED) {
      return rows;
    }
    int[] rowShardIds =
        ShardFunction.getShards(
            rows.getVector(table.shardKey()), gateway.getTopology().getShardCount());
    int[] selection =
        IntStream.range(0, rows.getRowCount())
            .filter(row -> shardIds.contains(rowShardIds[row]))
            .toArray();
    BatchBuilder output = new BatchBuilder(table.getColumnTypes());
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
