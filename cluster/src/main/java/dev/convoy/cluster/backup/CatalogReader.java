package dev.convoy.cluster.backup;

import dev.convoy.cluster.Snapshot;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.ObjectGraph;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectDirectory;
import java.util.List;

/** What backups need from the system tables. */
public interface CatalogReader {
  /** Returns the rows of {@code convoy.definitions} for a superuser. */
  List<BackupCatalog.Definition> listDefinitions(Snapshot snapshot);

  /** Returns the rows of {@code convoy.objects}. */
  ObjectGraph createObjectGraph(Snapshot snapshot);

  /** Returns the objects of the OID alias {@code kind}, with names that need no search path. */
  ObjectDirectory getDirectory(Snapshot snapshot, TypeKind kind);
}
