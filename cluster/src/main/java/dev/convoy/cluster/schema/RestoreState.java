package dev.convoy.cluster.schema;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.Comparator;

/**
 * A restore whose tables are prepared. Its id is that of its progress table.
 *
 * @param shardMapVersion the map by which its rows are stored
 */
@Tag("RestoreState")
public record RestoreState(long shardMapVersion, boolean isFinished) {
  /** The restore id in the mark of a table that is created, but not yet prepared. */
  public static final long UNPREPARED_ID = -1;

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
  public static void rejectIncompleteTable(CatalogContents contents, long tableId) {
    if (contents.find(CatalogMap.RESTORED_TABLES, tableId).isPresent()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" is not completely restored: wait for the restore, resume it, or drop the table"
              .formatted(contents.findTable(tableId).orElseThrow().name()));
    }
  }
}
