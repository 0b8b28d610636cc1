package dev.convoy.repository;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that create all objects of a backup, in order, and the layout of its stored rows.
 */
@Tag("BackupCatalog")
public record BackupCatalog(List<Definition> definitions, List<Table> tables) {
  /** A row of {@code convoy.definitions}. */
  @Tag("Definition")
  public record Definition(String kind, @Nullable String schema, String name, String sql) {
    /** Returns whether this creates a table, or populates a materialized view. */
    public boolean hasRows() {
      return kind.equals("table") || kind.equals("refresh");
    }
  }

  /** {@code indexes} are those whose rows the backup holds. */
  @Tag("Table")
  public record Table(TableDescriptor descriptor, List<IndexDescriptor> indexes) {
    public Stream<TableDescriptor> streamStorage() {
      return Stream.concat(Stream.of(descriptor), indexes.stream().map(IndexDescriptor::storage));
    }
  }
}
