package dev.convoy.cluster.schema;

/**
 * After an accepted loss of metadata, the shards may store columns that the catalog has forgotten.
 * A column that is added to such a table would get the stored ordinal, and the values, of one.
 */
public final class LostColumns {
  private static final String PROPERTY_KEY = "lost-columns-below";

  private LostColumns() {}

  /** Returns the change that marks every table whose id is below {@code tableId}. */
  public static SchemaChange planBoundary(long tableId) {
    return new SchemaChange.SetProperty(PROPERTY_KEY, Long.toString(tableId));
  }

  static boolean mayExistIn(Schema schema, long tableId) {
    return tableId < Long.parseLong(schema.properties().getOrDefault(PROPERTY_KEY, "0"));
  }
}
