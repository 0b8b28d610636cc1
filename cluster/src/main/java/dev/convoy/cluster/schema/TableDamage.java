package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Marks a table whose rows and definition disagree after an accepted loss. The mark belongs to the
 * table id, so it ends with DROP TABLE or TRUNCATE.
 *
 * @param isCopied whether its rows are in a recovered table
 */
@Tag("TableDamage")
public record TableDamage(Cause cause, boolean isCopied) {
  @Tag("Cause")
  public enum Cause {
    MISSED_REPLACEMENT("a shard lacks its rewrite, truncation or replacement"),
    FORGOTTEN_DROP("the catalog lacks its rewrite, truncation or drop"),
    FORGOTTEN_COLUMNS("the catalog lacks a change of its columns"),
    VIOLATED_NOT_NULL("it stores NULL in a NOT NULL column");

    private final String description;

    Cause(String description) {
      this.description = description;
    }
  }

  /**
   * Throws XX001 if the table, or the table of the index, with {@code name} is damaged, and 57P03
   * while that is unknown.
   *
   * @param isRestoring whether the caller may use the tables of an unfinished logical restore
   */
  public static void requireIntactRelation(
      CatalogContents contents, CatalogContents.Name name, boolean isRestoring) {
    if (isPossibleIn(contents)) {
      Optional<Long> tableId =
          name.schema().equals(IndexDescriptor.STORAGE_SCHEMA)
              ? contents.findIndexByStorageName(name.name()).map(IndexDescriptor::tableId)
              : contents.findTable(name).map(TableDescriptor::tableId);
      tableId.ifPresent(
          id ->
              requireIntactTable(
                  contents, id, mark -> isRestoring && RestoreState.isLogicalMark(mark)));
    }
  }

  /** As {@link #requireIntactRelation}, for all tables. */
  public static void requireIntactTables(CatalogContents contents) {
    if (isPossibleIn(contents)) {
      contents
          .listTables()
          .forEach(
              table ->
                  requireIntactTable(
                      contents, table.tableId(), mark -> mark == RestoreState.UNPRIVILEGED_ID));
    }
  }

  private static boolean isPossibleIn(CatalogContents contents) {
    return !contents.getMap(CatalogMap.DAMAGED_TABLES).isEmpty()
        || !contents.getMap(CatalogMap.RESTORED_TABLES).isEmpty()
        || PendingLoss.isInspectionPending(contents);
  }

  /**
   * Returns the changes that remove the marks of {@code droppedTableIds}. Throws XX001 if the rows
   * of one are not yet copied.
   */
  public static List<SchemaChange> planRemovals(
      CatalogContents contents, List<Long> droppedTableIds) {
    List<SchemaChange> changes = new ArrayList<>();
    for (long tableId : droppedTableIds) {
      TableDamage damage = contents.getMap(CatalogMap.DAMAGED_TABLES).get(tableId);
      if (damage != null && damage.isCopied()) {
        changes.add(new SchemaChange.Put(CatalogMap.DAMAGED_TABLES.createEntry(tableId, null)));
      } else {
        rejectMarkedTable(contents, tableId);
      }
    }
    return changes;
  }

  /** Throws XX001 if {@code tableId} has a mark. */
  public static void rejectMarkedTable(CatalogContents contents, long tableId) {
    TableDamage damage = contents.getMap(CatalogMap.DAMAGED_TABLES).get(tableId);
    if (damage != null) {
      throw damage.createFailure(contents.findTable(tableId).orElseThrow());
    }
  }

  private static void requireIntactTable(
      CatalogContents contents, long tableId, LongPredicate ignoresRestore) {
    RestoreState.rejectIncompleteTable(contents, tableId, ignoresRestore);
    rejectMarkedTable(contents, tableId);
    if (PendingLoss.isInspectionPending(contents)) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the tables are being checked after a loss of data; convoy.data_loss names the shards that must answer");
    }
  }

  private SqlException createFailure(TableDescriptor table) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "table \"%s\" is damaged by a loss of data: %s".formatted(table.name(), describeDamage()));
  }

  /** Returns the cause and the remedy. */
  String describeDamage() {
    return cause.description
        + (isCopied
            ? ". Its rows are in the recovered tables that convoy.data_loss lists. "
            : ". Wait until convoy.data_loss lists the recovered tables with its rows, and no pending shard. Then ")
        + "TRUNCATE it and insert the rows to keep, or DROP it";
  }
}
