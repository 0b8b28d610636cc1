package dev.convoy.repository;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that create all objects of a backup, in order, and the layout of its stored rows.
 *
 * @param objectDirectories the encoded names of the OIDs, by the name of each OID alias that a
 *     column has. Null if there is none, and below cluster version 5, where they are definitions.
 * @param objects null below cluster version 6
 */
@Tag("BackupCatalog")
public record BackupCatalog(
    List<Definition> definitions,
    List<Table> tables,
    @Appended @Nullable Map<String, String> objectDirectories,
    @Appended @Nullable ObjectGraph objects) {
  /**
   * A definition of this kind has the encoded names of the OIDs of one OID alias. It is a query of
   * one literal. Only a backup from below cluster version 5 has one.
   */
  private static final String DIRECTORY_KIND = "object names";

  private static final String DIRECTORY_PREFIX = "SELECT '";

  public BackupCatalog(List<Definition> definitions, List<Table> tables) {
    this(definitions, tables, null, null);
  }

  public Map<String, String> getObjectDirectories() {
    return objectDirectories != null
        ? objectDirectories
        : definitions.stream()
            .filter(definition -> definition.kind().equals(DIRECTORY_KIND))
            .collect(
                Collectors.toMap(
                    Definition::name,
                    definition ->
                        definition
                            .sql()
                            .substring(DIRECTORY_PREFIX.length(), definition.sql().length() - 1)
                            .replace("''", "'")));
  }

  /** Returns the definitions that a restore runs. */
  public List<Definition> listStatements() {
    return definitions.stream()
        .filter(definition -> !definition.kind().equals(DIRECTORY_KIND))
        .toList();
  }

  /** A row of {@code convoy.definitions}. */
  @Tag("Definition")
  public record Definition(String kind, @Nullable String schema, String name, String sql) {
    /** The {@code sql} of this kind is not run, but reported as left out. */
    public static final String OMISSION_KIND = "omission";

    /** The {@code sql} of this kind sets the default collation of the cluster. */
    public static final String COLLATION_KIND = "default collation";

    /** Replaces the setval of a sequence whose position is unknown. No backup contains it. */
    public static final String UNKNOWN_POSITION = "/* position unknown after a loss of data */";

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
