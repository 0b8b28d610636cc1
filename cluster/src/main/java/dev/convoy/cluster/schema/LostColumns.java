package dev.convoy.cluster.schema;

import java.util.List;

/**
 * After an accepted loss of metadata, the shards may store columns that the catalog has forgotten.
 * A column that is added to such a table would get the stored ordinal, and the values, of one.
 */
public final class LostColumns {
  /** The key of the only entry. It applies to the tables whose ids are below its value. */
  public enum Boundary {
    LOST_COLUMNS
  }

  private LostColumns() {}

  /** Returns the changes that mark every table whose id is below {@code tableId}. */
  public static List<SchemaChange> planBoundary(long tableId) {
    return List.of(
        new SchemaChange.Put(CatalogMap.LOST_COLUMNS.createEntry(Boundary.LOST_COLUMNS, tableId)));
  }

  static boolean mayExistIn(CatalogContents schema, long tableId) {
    return tableId < getBoundary(schema);
  }

  /** Returns a table id that rises with each accepted loss of metadata; 0 before the first. */
  public static long getBoundary(CatalogContents schema) {
    return schema.find(CatalogMap.LOST_COLUMNS, Boundary.LOST_COLUMNS).orElse(0L);
  }
}
