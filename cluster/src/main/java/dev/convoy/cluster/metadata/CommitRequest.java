package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction whose writes are all prepared.
 *
 * @param requiredTables null if the commit requires no table
 * @param shardMapVersion the version of the shard map that routed the writes; null without writes
 */
public record CommitRequest(
    TransactionId transaction,
    List<Participant> participants,
    List<TableChange> tableChanges,
    List<SchemaChange> schemaChanges,
    @Appended @Nullable List<RequiredTable> requiredTables,
    @Appended @Nullable Long shardMapVersion) {
  public CommitRequest(
      TransactionId transaction,
      List<Participant> participants,
      List<TableChange> tableChanges,
      List<SchemaChange> schemaChanges) {
    this(transaction, participants, tableChanges, schemaChanges, null, null);
  }

  /**
   * Fails the commit if another table or a view has taken {@code name}, or if a commit above {@code
   * maxVersion} has changed the table's rows.
   *
   * @param writeVersion the snapshot of the first write to the table; a later replacement of the
   *     table by a copy fails the commit. Null for the source of a copy that this commit drops or
   *     replaces.
   */
  public record RequiredTable(
      long tableId,
      CatalogContents.Name name,
      long maxVersion,
      @Appended @Nullable Long writeVersion) {
    public static RequiredTable of(TableDescriptor table, long maxVersion) {
      return new RequiredTable(
          table.tableId(),
          new CatalogContents.Name(table.schema(), table.name()),
          maxVersion,
          null);
    }

    public static RequiredTable ofWrite(TableDescriptor table, long writeVersion) {
      return new RequiredTable(
          table.tableId(),
          new CatalogContents.Name(table.schema(), table.name()),
          Long.MAX_VALUE,
          writeVersion);
    }

    boolean isCopySource() {
      return maxVersion != Long.MAX_VALUE;
    }

    public boolean isReplacedIn(CatalogContents schema) {
      TableDescriptor current = schema.findTable(name).orElse(null);
      return current != null ? current.tableId() != tableId : schema.containsRelation(name);
    }
  }

  /** A shard whose log has, at {@code position}, all the writes and {@code resolvedVersion}. */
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
  public record TableChange(long tableId, long insertedRowCount, long deletedRowCount) {
    public TableChange add(TableChange other) {
      return new TableChange(
          tableId,
          insertedRowCount + other.insertedRowCount,
          deletedRowCount + other.deletedRowCount);
    }
  }
}
