package dev.convoy.cluster.migration.catalog;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A commit in a log entry below cluster version 4.
 *
 * @param requiredTables null in formats 1 and 2
 */
@Tag("CommitRequest")
public record LegacyCommitRequest(
    TransactionId transaction,
    List<Participant> participants,
    List<TableChange> tableChanges,
    List<LegacyChange> schemaChanges,
    @Appended @Nullable List<RequiredTable> requiredTables) {
  @Tag("Participant")
  public record Participant(int shardId, LogPosition position, long resolvedVersion) {}

  @Tag("TableChange")
  public record TableChange(long tableId, long insertedRowCount, long deletedRowCount) {}

  /**
   * Fails the commit if another table or a view has taken {@code name}, or if a commit above {@code
   * maxVersion} has changed the table's rows.
   *
   * @param writeVersion a replacement of the table by a copy after this version fails the commit
   */
  @Tag("RequiredTable")
  public record RequiredTable(
      long tableId,
      LegacySchema.Name name,
      long maxVersion,
      @Appended @Nullable Long writeVersion) {
    boolean isCopySource() {
      return maxVersion != Long.MAX_VALUE;
    }

    boolean isReplacedIn(LegacySchema schema) {
      TableDescriptor current = schema.tables().get(name);
      return current != null ? current.tableId() != tableId : schema.views().containsKey(name);
    }
  }
}
