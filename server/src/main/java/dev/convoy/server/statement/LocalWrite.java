package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.local.LocalResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.ShardFunction;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a local plan has computed for a write. After a conflict, it repeats only those that
 * no shard has accepted: the others are locked, so a later snapshot would not change them.
 */
final class LocalWrite implements BatchSource {
  /** The whole statement then runs again, within its time limit. */
  private static final int MAX_ROUND_COUNT = 16;

  private final StatementContext context;
  private final LocalResult result;
  private final QueryResources resources;
  private final BatchSource rows;

  LocalWrite(StatementContext context, LocalResult result, QueryResources resources) {
    this.context = context;
    this.result = result;
    this.resources = resources;
    rows = BatchSource.of(result.listBatches());
  }

  @Override
  public @Nullable Batch readBatch() {
    return rows.readBatch();
  }

  @Override
  public void close() {
    resources.close();
  }

  /**
   * Call after all rows were written. Passes the repeated rows to {@code writer}. Returns all rows
   * of the statement, or null if none was repeated.
   */
  @Nullable List<Batch> resolveConflicts(BoundStatement.Write write, Consumer<Batch> writer) {
    if (!result.readsOnly(write.table())
        || !(write.kind() == BoundStatement.WriteKind.DELETE || write.keepsKeys())
        || write.mayRepeatKeys()) {
      return null;
    }
    BitSet rejectedShards = context.transaction().prepareWrites(write.table());
    if (rejectedShards.isEmpty()) {
      return null;
    }
    for (int roundCount = 1; !rejectedShards.isEmpty(); roundCount++) {
      if (roundCount == MAX_ROUND_COUNT) {
        throw SqlException.createConcurrentUpdate(null);
      }
      rejectedShards = repeatRows(write, writer, rejectedShards);
    }
    return result.listBatches().stream()
        .map(batch -> RowWriter.selectRows(batch, row -> isWritten(write, batch, row)))
        .filter(batch -> batch.getRowCount() > 0)
        .toList();
  }

  private static boolean isWritten(BoundStatement.Write write, Batch batch, int row) {
    return !write.hasConflictClause()
        || Boolean.TRUE.equals(
            batch
                .getVector(write.getAddressColumnCount() + write.table().columns().size())
                .getValue(row));
  }

  private BitSet repeatRows(
      BoundStatement.Write write, Consumer<Batch> writer, BitSet rejectedShards) {
    context.session().getCanceller().checkCancellation();
    new KeyLookup(context).advanceSnapshot();
    List<Batch> batches =
        result.tryRecomputeRows(batch -> selectAcceptedRows(write, batch, rejectedShards));
    if (batches == null) {
      throw SqlException.createConcurrentUpdate(null);
    }
    try {
      batches.forEach(writer);
      return context.transaction().prepareWrites(write.table());
    } catch (SqlException failure) {
      // Two rows of the source now select one row. The optimizer's plan decides what that means.
      throw failure.getState() == SqlState.CARDINALITY_VIOLATION
          ? SqlException.createConcurrentUpdate(failure)
          : failure;
    }
  }

  private IntPredicate selectAcceptedRows(
      BoundStatement.Write write, Batch batch, BitSet rejectedShards) {
    int shardCount = context.snapshot().getShardMap().shardCount();
    int firstColumn = write.getAddressColumnCount();
    int[] oldShards = ShardFunction.getShards(batch.getVector(1), shardCount);
    int[] newShards =
        write.kind() == BoundStatement.WriteKind.DELETE
            ? oldShards
            : ShardFunction.getShards(
                batch.getVector(firstColumn + write.table().shardKey()), shardCount);
    return row ->
        !rejectedShards.get(batch.getVector(0).isNull(row) ? newShards[row] : oldShards[row])
            && isWritten(write, batch, row);
  }
}
