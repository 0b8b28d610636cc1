package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.repository.BackupCatalog;
import java.util.List;

/** Computes {@link BackupManifest.Definition#table}. */
final class DefinitionLabels {
  private DefinitionLabels() {}

  static String createLabel(
      BackupCatalog.Definition row, List<BackupManifest.Definition> earlierDefinitions) {
    return switch (row.kind()) {
      case "schema" -> row.name();
      // An index follows its table.
      case "index" -> earlierDefinitions.getLast().table();
      default -> row.schema() == null ? "" : new TableLabel(row.schema(), row.name()).toString();
    };
  }
}
