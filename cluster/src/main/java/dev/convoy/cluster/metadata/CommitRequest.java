package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction whose writes are all prepared.
 *
 * @param shardMapVersion the version of the shard map that routed the writes; null without writes
 */
@Tag("CommitRequest")
public record CommitRequest(
    TransactionId transaction,
    List<Participant> participants,
    List<TableChange> tableChanges,
    List<SchemaChange> schemaChanges,
    @Nullable Long shardMapVersion) {
  public CommitRequest(
      TransactionId transaction,
      List<Participant> participants,
      List<TableChange> tableChanges,
      List<SchemaChange> schemaChanges) {
    this(transaction, participants, tableChanges, schemaChanges, null);
  }

  /** A shard whose log has, at {@code position}, all the writes and {@code resolvedVersion}. */
  @Tag("Participant")
  public record Participant(int shardId, LogPosition position, long resolvedVersion) {
    /** Returns the failure of a transaction that wrote to {@code shardId} before a fence. */
    public static SqlException createFenceFailure(int shardId) {
      return new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "shard "
              + shardId
              + " recovered without one of its replicas during the transaction, and may have dropped its writes");
    }
  }

  /** The rows that the transaction wrote to one table. */
  @Tag("TableChange")
  public record TableChange(long tableId, long insertedRowCount, long deletedRowCount) {
    public TableChange add(TableChange other) {
      return new TableChange(
          tableId,
          insertedRowCount + other.insertedRowCount,
          deletedRowCount + other.deletedRowCount);
    }
  }
}
