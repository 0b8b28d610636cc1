package dev.convoy.cluster.reshard;

import dev.convoy.cluster.gateway.CopyTransaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.index.BuildPlanner;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.metadata.CopyPass;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.storage.RowChanges;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ShardFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows of one unit from the source map, and passes them to {@code transaction}. */
record UnitCopier(
    Gateway gateway, MetadataSnapshot metadata, CopyWorker.Step step, CopyTransaction transaction) {
  /** The items of an incremental pass that are copied at once, and the scans of each. */
  private static final int INCREMENTAL_PARALLELISM = 6;

  void copyRows() {
    runInParallel(step.pass().items(), this::copyItem);
  }

  /** Deletes and inserts need no order: their row ids differ, and no shard checks the keys. */
  private void copyItem(CopyPass.Item item) {
    CopyTransaction.Writer writer = transaction.createWriter(item.table(), item.index());
    List<RemoteScan> scans = new ArrayList<>();
    for (int groupId : listGroupIds(item.table())) {
      ReadToken token = metadata.createReadToken(groupId).withVersion(step.pass().version());
      if (item.baseVersion() == 0) {
        scans.add(createScan(item, groupId, token));
      } else {
        Stream.of(
                new RowChanges.AddedSince(item.baseVersion()),
                new RowChanges.RemovedSince(item.baseVersion()))
            .forEach(changes -> scans.add(createScan(item, groupId, token.withChanges(changes))));
      }
    }
    runInParallel(
        scans,
        scan -> gateway.getScans().startScan(scan).readRows(rows -> writeRows(scan, rows, writer)));
    writer.flushRows();
  }

  private List<Integer> listGroupIds(TableDescriptor table) {
    return step.pass()
        .units()
        .streamShardIndexes(step.unit(), step.source().shardCount())
        .filter(
            shardIndex -> shardIndex == 0 || table.distribution() != TableDistribution.REPLICATED)
        .mapToObj(step.source()::getGroupId)
        .toList();
  }

  /**
   * The scan returns the columns that the writer takes, and then the shard key, if there is one.
   */
  private RemoteScan createScan(CopyPass.Item item, int groupId, ReadToken token) {
    TableDescriptor table = item.table();
    IndexDescriptor index = item.index();
    List<Integer> ordinals = new ArrayList<>(List.of(TableDescriptor.ROW_ID_ORDINAL));
    if (token.changes() instanceof RowChanges.RemovedSince) {
      ordinals.addAll(index == null ? List.of() : index.getRoutingOrdinals());
    } else {
      ordinals.addAll(
          0,
          index == null
              ? IntStream.range(0, table.columns().size()).boxed().toList()
              : index.tableOrdinals());
    }
    if (table.shardKey() >= 0) {
      ordinals.add(table.shardKey());
    }
    Expression predicate =
        index == null
            ? Constant.TRUE
            : new IndexProjection(table, index, gateway.getPredicateBinder()).getPredicate();
    Expression range = BuildPlanner.createFilter(table, step.pass().units(), step.unit());
    return new RemoteScan(
        groupId,
        token,
        table,
        ordinals,
        Expressions.createConjunction(List.of(range, predicate)),
        null);
  }

  private void writeRows(RemoteScan scan, Batch batch, CopyTransaction.Writer writer) {
    boolean hasShardKey = scan.table().shardKey() >= 0;
    int columnCount = batch.getColumnCount() - (hasShardKey ? 1 : 0);
    int[] tableShards =
        hasShardKey
            ? ShardFunction.getShards(batch.getVector(columnCount), step.target().shardCount())
            : new int[batch.getRowCount()];
    Batch rows = batch.selectColumns(IntStream.range(0, columnCount).toArray());
    if (scan.token().changes() instanceof RowChanges.RemovedSince) {
      writer.deleteRows(rows, tableShards);
    } else {
      writer.insertRows(rows, tableShards);
    }
  }

  private <T> void runInParallel(List<T> tasks, Consumer<T> action) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(tasks);
    Runnable runner =
        () -> {
          try {
            for (T task = remaining.poll(); task != null; task = remaining.poll()) {
              action.accept(task);
            }
          } catch (RuntimeException failure) {
            remaining.clear();
            transaction.cancelWrites(SqlException.from(failure));
            throw failure;
          }
        };
    Futures.await(
        Futures.collectAll(
            tasks.stream()
                .limit(step.pass().isIncremental() ? INCREMENTAL_PARALLELISM : 1)
                .map(_ -> CompletableFuture.runAsync(runner, Thread::startVirtualThread))
                .toList()));
  }
}
