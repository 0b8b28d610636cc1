package dev.convoy.server.statement;

import dev.convoy.cluster.RowLockCollector;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.QueryResources;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Locks the rows that a write selects, and writes nothing. An attempt with a later snapshot then
 * meets no conflict on them, so a slow statement ends beside steady updates.
 */
public record RetryLocks(StatementContext context) {
  /** Locks the whole table if the rows are too many. */
  public void lockRows(BoundStatement.Write write) {
    TableDescriptor table = write.table();
    try (QueryResources resources = context.node().resources().openQuery(Long.MAX_VALUE)) {
      RowLockCollector locks =
          context.transaction().collectRowLocks(table, resources.createReservation());
      try (BatchSource rows = new QueryRunner(context).openQuery(write.query())) {
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          collectRows(write, batch, locks);
        }
      }
      if (locks.tryLockRows()) {
        return;
      }
    }
    lockTable(table);
  }

  /** Excludes all other writers of {@code table} until the transaction ends. */
  public void lockTable(TableDescriptor table) {
    long relationId =
        context.getCatalog().findRelation(table.schema(), table.name()).orElseThrow().relationId();
    var _ = context.acquireLock(new RelationLock(relationId, LockMode.SHARE_ROW_EXCLUSIVE), false);
  }

  private static void collectRows(BoundStatement.Write write, Batch batch, RowLockCollector locks) {
    IntPredicate isNew = batch.getVector(0)::isNull;
    int addressCount = write.getAddressColumnCount();
    locks.addAddresses(
        RowWriter.selectRows(
            batch.selectColumns(IntStream.range(0, addressCount).toArray()), isNew.negate()));
    if (write.hasConflictClause()) {
      int[] rowColumns =
          IntStream.range(addressCount, addressCount + write.table().columns().size()).toArray();
      locks.addRows(RowWriter.selectRows(batch.selectColumns(rowColumns), isNew));
    }
  }
}
