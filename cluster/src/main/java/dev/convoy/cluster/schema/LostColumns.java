package dev.convoy.cluster.schema;

import java.util.List;

/**
 * After an accepted loss of metadata, the shards may store columns that the catalog has forgotten.
 * A column that is added to such a table would get the stored ordinal, and the values, of one.
 */
public final class LostColumns {
  /** Present until the NOT NULL columns of all tables have been compared with their rows. */
  public static final String NULL_CHECK_KEY = "lost-columns-null-check";

  private static final String PROPERTY_KEY = "lost-columns-below";

  private LostColumns() {}

  /** Returns the changes that mark every table whose id is below {@code tableId}. */
  public static List<SchemaChange> planBoundary(long tableId) {
    return List.of(
        new SchemaChange.SetProperty(PROPERTY_KEY, Long.toString(tableId)),
        new SchemaChange.SetProperty(NULL_CHECK_KEY, Long.toString(tableId)));
  }

  static boolean mayExistIn(CatalogContents schema, long tableId) {
    return tableId < getBoundary(schema);
  }

  /** Returns a table id that rises with each accepted loss of metadata; 0 before the first. */
  public static long getBoundary(CatalogContents schema) {
    return Long.parseLong(schema.properties().getOrDefault(PROPERTY_KEY, "0"));
  }
}
