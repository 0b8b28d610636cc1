package dev.convoy.storage.table;

import dev.convoy.storage.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows with some ids are stored in a table.
 *
 * <p>A late duplicate of a prepare, or a repeated step of an index build, stores a pending copy of
 * a committed row. Compaction reorders the copies and absorbs patches, so neither may decide which
 * is found.
 */
public record RowLocations(List<Match> matches) {
  /**
   * One {@linkplain RowPatches row version}, and the writes that have inserted and deleted it.
   *
   * @param stored null for a recent row
   */
  public record Match(
      @Nullable StoredSegment stored,
      int position,
      long rowId,
      WriteStamp insert,
      @Nullable WriteStamp delete) {}

  /**
   * Finds the copy of each row that {@code transaction} has inserted, else the committed one, else
   * a pending one of another transaction. Recent rows of other transactions are always included. In
   * an index, a row that is absent or deleted is sought under the predecessors of its id.
   */
  public static RowLocations find(StoredTable table, long[] rowIds, TransactionId transaction) {
    return find(table, rowIds, transaction, false);
  }

  /** With {@code areOptional}, absent rows and those with a committed delete are left out. */
  public static RowLocations find(
      StoredTable table, long[] rowIds, TransactionId transaction, boolean areOptional) {
    return new RowLocations(new RowSearch(table, rowIds, transaction, areOptional).findMatches());
  }
}
