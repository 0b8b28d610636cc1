package dev.convoy.cluster.schema;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.Comparator;
import java.util.function.LongPredicate;

/**
 * A restore whose tables are prepared. Its id is that of its progress table.
 *
 * @param shardMapVersion the map by which its rows are stored
 */
@Tag("RestoreState")
public record RestoreState(long shardMapVersion, boolean isFinished) {
  /** The restore id in the mark of a table that is created, but not yet prepared. */
  public static final long UNPREPARED_ID = -1;

  /** The restore id in the mark of a table that a superuser restores with COPY. */
  public static final long LOGICAL_ID = -2;

  /**
   * As {@link #LOGICAL_ID}, for another role. It stops neither the cluster's backups nor a
   * resharding.
   */
  public static final long UNPRIVILEGED_ID = -3;

  public static boolean isLogicalMark(long restoreId) {
    return restoreId == LOGICAL_ID || restoreId == UNPRIVILEGED_ID;
  }

  /** One shard of the backup that a restore loads. */
  @Tag("SourceShard")
  public record SourceShard(long restoreId, int shardIndex) implements Comparable<SourceShard> {
    @Override
    public int compareTo(SourceShard other) {
      return Comparator.comparingLong(SourceShard::restoreId)
          .thenComparingInt(SourceShard::shardIndex)
          .compare(this, other);
    }
  }

  /** Throws 55000 if {@code tableId} is partly restored. Its indexes then differ from it. */
  static void rejectIncompleteTable(
      CatalogContents contents, long tableId, LongPredicate ignoresRestore) {
    if (contents
        .find(CatalogMap.RESTORED_TABLES, tableId)
        .filter(id -> !ignoresRestore.test(id))
        .isPresent()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" is not completely restored: wait for the restore, resume it, or drop the table"
              .formatted(contents.findTable(tableId).orElseThrow().name()));
    }
  }
}
