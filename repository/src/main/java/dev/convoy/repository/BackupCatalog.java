package dev.convoy.repository;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that create all objects of a backup, in order, and the layout of its stored rows.
 *
 * @param objectDirectories the encoded names of the OIDs, by the name of each OID alias that a
 *     column has. Null if there is none, and below cluster version 5.
 */
@Tag("BackupCatalog")
public record BackupCatalog(
    List<Definition> definitions,
    List<Table> tables,
    @Appended @Nullable Map<String, String> objectDirectories) {
  public BackupCatalog(List<Definition> definitions, List<Table> tables) {
    this(definitions, tables, null);
  }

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
