package dev.convoy.cli.transfer.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.convoy.cli.migration.BackupMigration;
import dev.convoy.cli.transfer.backup.RestoreProgress.EntryKind;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ParallelLoader;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.zip.GZIPInputStream;

/** {@code convoy restore --directory}. {@code tableNames} is empty for the whole backup. */
record LogicalRestore(
    Path directory, List<String> tableNames, boolean isResumed, ParallelLoader loader) {
  private static final int BUFFER_BYTES = 1 << 16;

  RestoreSource openSource() throws IOException {
    BackupManifest manifest = loadManifest();
    RestoreProgress progressTable =
        new RestoreProgress(
            "convoy_restore_%d_%x"
                .formatted(
                    manifest.snapshotVersion(),
                    Set.copyOf(tableNames).hashCode() ^ manifest.snapshotId()));
    ListMultimap<String, BackupManifest.Part> partsByTable =
        Multimaps.index(manifest.parts(), BackupManifest.Part::table);
    // A missing file fails the restore before it has created anything.
    List<ParallelLoader.Load> loads = new ArrayList<>();
    for (BackupManifest.Part part : manifest.parts()) {
      if (tableNames.isEmpty() || tableNames.contains(part.table())) {
        loads.add(createLoad(part, progressTable));
      }
    }
    return new RestoreSource(
        manifest.snapshotVersion(),
        Integer.toHexString(
            manifest.parts().stream().map(BackupManifest.Part::checksum).toList().hashCode()),
        /* isLogical= */ true,
        manifest.definitions(),
        manifest.objects(),
        List.copyOf(partsByTable.keySet()),
        progressTable,
        isResumed,
        labels -> {
          loadRemainingParts(loads, Set.copyOf(labels), progressTable);
          try (Client client = loader.connector().openClient(0)) {
            for (String label : labels) {
              verifyRowCount(client, label, partsByTable.get(label), progressTable);
              if (!tableNames.isEmpty() && isMaterializedView(manifest, label)) {
                verifyViewRows(client, label, partsByTable.get(label), progressTable);
              }
            }
          }
          return List.of();
        });
  }

  private static boolean isMaterializedView(BackupManifest manifest, String label) {
    return manifest.definitions().stream()
        .anyMatch(
            definition ->
                definition.kind().equals(BackupManifest.Definition.REFRESH_KIND)
                    && definition.table().equals(label));
  }

  private void loadRemainingParts(
      List<ParallelLoader.Load> loads, Set<String> tableLabels, RestoreProgress progressTable)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    Set<String> loadedLabels;
    try (Client client = loader.connector().openClient(0)) {
      loadedLabels = Set.copyOf(progressTable.readEntries(client, EntryKind.PART));
    }
    loader.runLoads(
        loads.stream()
            .filter(
                load -> tableLabels.contains(load.table()) && !loadedLabels.contains(load.label()))
            .toList());
  }

  /**
   * After an accepted loss of data, the progress table can record a lost part, or lack a loaded
   * one. In a first run, only other sessions can have added rows.
   */
  private void verifyRowCount(
      Client client, String label, List<BackupManifest.Part> parts, RestoreProgress progressTable)
      throws SQLException, IOException {
    long expectedCount = parts.stream().mapToLong(BackupManifest.Part::rowCount).sum();
    long rowCount = client.countRows(TableLabel.qualifyName(label));
    if (rowCount < expectedCount || (isResumed && rowCount > expectedCount)) {
      throw progressTable.createRestartFailure(
          "table %s has %d rows, but the backup has %d: it has lost data or was written during the restore"
              .formatted(label, rowCount, expectedCount));
    }
  }

  /**
   * The view's column types come from the cluster's tables, so COPY may have rounded its values.
   */
  private void verifyViewRows(
      Client client, String label, List<BackupManifest.Part> parts, RestoreProgress progressTable)
      throws SQLException, IOException {
    RowChecksum stored = new RowChecksum();
    for (BackupManifest.Part part : parts) {
      try (InputStream input =
          new GZIPInputStream(
              Files.newInputStream(directory.resolve(part.fileName())), BUFFER_BYTES)) {
        input.transferTo(stored);
      }
    }
    RowChecksum restored = new RowChecksum();
    var _ = client.copyOut(BackupCommand.formatCopy(client, label, "true"), restored);
    if (restored.getValue() != stored.getValue()) {
      client.execute("DROP MATERIALIZED VIEW " + TableLabel.qualifyName(label));
      throw progressTable.createRestartFailure(
          "the materialized view %s would have other values, because the column types of the tables that it reads have changed"
              .formatted(label));
    }
  }

  private BackupManifest loadManifest() throws IOException {
    Path file = directory.resolve(BackupManifest.FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          directory + " is not a complete backup: " + BackupManifest.FILE_NAME + " is missing");
    }
    return BackupMigration.loadManifest(file);
  }

  private ParallelLoader.Load createLoad(BackupManifest.Part part, RestoreProgress progressTable)
      throws IOException {
    Path file = directory.resolve(part.fileName());
    String label = part.table() + " (" + part.fileName() + ")";
    return new ParallelLoader.Load(
        label,
        part.table(),
        Files.size(file),
        (client, progress) -> {
          client.execute("BEGIN");
          progressTable.insertEntry(client, EntryKind.PART, label);
          MessageDigest digest = BackupManifest.Part.createDigest();
          long rowCount =
              client.copyIn(
                  "COPY " + TableLabel.qualifyName(part.table()) + " FROM STDIN",
                  output -> {
                    try (InputStream input =
                        new GZIPInputStream(
                            progress.trackInput(Files.newInputStream(file)), BUFFER_BYTES)) {
                      long replacedCount =
                          BackupMigration.copyReplacingZeros(
                              new DigestInputStream(input, digest), output);
                      if (replacedCount > 0) {
                        progress.printLine(
                            label + ": " + replacedCount + " zero bytes in text became U+FFFD");
                      }
                    }
                  });
          if (rowCount != part.rowCount()) {
            throw new IOException(
                "the file has %d rows, but the backup had %d".formatted(rowCount, part.rowCount()));
          }
          if (!part.checksum().isEmpty() && !part.equals(part.withContent(rowCount, digest))) {
            throw new IOException(
                "the file's checksum is not that in the manifest; it belongs to another backup, or was changed");
          }
          return rowCount;
        });
  }
}
