package dev.convoy.server.system;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.backup.CatalogReader;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import java.util.List;
import java.util.function.Function;

/** Reads the system tables for the backups to a repository. */
public record BackupCatalogReader(
    Function<Snapshot, List<BackupCatalog.Definition>> definitionLister) implements CatalogReader {
  /** No temporary schema has this name. */
  private static final String NO_TEMPORARY_SCHEMA = "pg_temp_0_0";

  @Override
  public List<BackupCatalog.Definition> listDefinitions(Snapshot snapshot) {
    return definitionLister.apply(snapshot);
  }

  @Override
  public ObjectGraph createObjectGraph(Snapshot snapshot) {
    return ObjectTable.createGraph(snapshot);
  }

  @Override
  public ObjectDirectory getDirectory(Snapshot snapshot, TypeKind kind) {
    return new CatalogNames(
            snapshot, NO_TEMPORARY_SCHEMA, () -> List.of(CatalogSchema.PG_CATALOG.name()))
        .getDirectory(kind);
  }
}
