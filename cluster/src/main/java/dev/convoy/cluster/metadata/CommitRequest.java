package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.storage.TransactionId;
import java.util.List;

/** A transaction whose writes are all prepared. */
public record CommitRequest(
    TransactionId transaction,
    List<Participant> participants,
    List<TableChange> tableChanges,
    List<SchemaChange> schemaChanges) {
  /** A shard whose log has, at {@code position}, all the writes and {@code resolvedVersion}. */
  public record Participant(int shardId, LogPosition position, long resolvedVersion) {}

  /** The rows that the transaction wrote to one table. */
  public record TableChange(long tableId, long insertedRowCount, long deletedRowCount) {
    public TableChange add(TableChange other) {
      return new TableChange(
          tableId,
          insertedRowCount + other.insertedRowCount,
          deletedRowCount + other.deletedRowCount);
    }
  }
}
