package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;
import java.util.List;

/**
 * Marks an accepted loss of metadata, so that no transaction from before it commits rows with the
 * columns of a lost definition.
 */
public final class LostColumns {
  /** The key of the only entry. */
  @Tag("Boundary")
  public enum Boundary {
    LOST_COLUMNS
  }

  private LostColumns() {}

  /** Returns the changes that raise the boundary to the new {@code tableId}. */
  public static List<SchemaChange> planBoundary(long tableId) {
    return List.of(
        new SchemaChange.Put(CatalogMap.LOST_COLUMNS.createEntry(Boundary.LOST_COLUMNS, tableId)));
  }

  /** Returns a table id that rises with each accepted loss of metadata; 0 before the first. */
  public static long getBoundary(CatalogContents schema) {
    return schema.find(CatalogMap.LOST_COLUMNS, Boundary.LOST_COLUMNS).orElse(0L);
  }
}
