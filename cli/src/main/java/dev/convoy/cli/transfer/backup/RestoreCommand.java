package dev.convoy.cli.transfer.backup;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.migration.BackupMigration;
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
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy restore}. */
@Command(
    name = "restore",
    description =
        "Load a backup, or some of its tables, into a cluster of any size that has none of these objects.")
public final class RestoreCommand implements Callable<Integer> {

  private static final int BUFFER_BYTES = 1 << 16;

  @Option(
      names = "--directory",
      showDefaultValue = Visibility.NEVER,
      description = "The directory that 'convoy backup' wrote.")
  private Path directory = Path.of("");

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      showDefaultValue = Visibility.NEVER,
      description =
          "Restore only this table (SCHEMA.TABLE outside public), with its indexes and privileges. May be repeated.")
  private List<String> tableNames = List.of();

  @Option(names = "--jobs", description = "The number of parts that are loaded at once.")
  private int jobCount = 4;

  @Option(
      names = "--resume",
      description = "Continue an interrupted restore that had the same --table options.")
  private boolean isResumed;

  @Mixin private RepositoryRestore repository = new RepositoryRestore();

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    RestoreSource source =
        repository.isSelected(!directory.toString().isEmpty())
            ? repository.openSource(connection, tableNames)
            : openDirectory();
    for (String name : tableNames) {
      if (!source.tableLabels().contains(name)) {
        throw new IllegalArgumentException(
            "--table " + name + " is not one of the backup's tables " + source.tableLabels());
      }
    }
    return restoreSource(source);
  }

  private RestoreSource openDirectory() throws IOException {
    BackupManifest manifest = loadManifest();
    RestoreProgress progressTable =
        new RestoreProgress(
            "convoy_restore_%d_%x"
                .formatted(
                    manifest.snapshotVersion(),
                    Set.copyOf(tableNames).hashCode() ^ manifest.snapshotId()));
    List<ParallelLoader.Load> loads = new ArrayList<>();
    for (BackupManifest.Part part : manifest.parts()) {
      if (tableNames.isEmpty() || tableNames.contains(part.table())) {
        loads.add(createLoad(part, progressTable));
      }
    }
    return new RestoreSource(
        manifest.snapshotVersion(),
        manifest.definitions(),
        manifest.parts().stream().map(BackupManifest.Part::table).distinct().toList(),
        progressTable,
        isResumed,
        () -> {
          loadRemainingParts(this::openClient, loads, progressTable);
          return List.of();
        });
  }

  private Client openClient(int hostIndex) throws SQLException {
    Client client = Client.connectWithFixedSettings(connection, hostIndex);
    client.changeSettingIfAllowed("convoy.allow_large_catalog = on");
    client.changeSettingIfAllowed("convoy.allow_large_rows = on");
    client.execute("SET convoy.restore_materialized_views = on; SET check_function_bodies = off");
    return client;
  }

  /** Returns the exit status. */
  private int restoreSource(RestoreSource source)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    RestoreProgress progressTable = source.progressTable();
    DefinitionRestorer definitions = new DefinitionRestorer(source.definitions(), tableNames);
    try (Client client = openClient(0)) {
      boolean isInterrupted = progressTable.hasTable(client);
      if (isInterrupted != source.isResumed()) {
        throw new IOException(
            source.isResumed()
                ? "the cluster has no interrupted restore of this backup and these tables"
                : "a restore of this backup was interrupted; continue it with --resume");
      }
      client.execute("BEGIN");
      if (!source.isResumed()) {
        progressTable.createTable(client);
      }
      definitions.createObjects(client, progressTable);
    }
    List<String> omissions = new ArrayList<>(source.rowLoader().loadRows());
    try (Client client = openClient(0)) {
      omissions.addAll(progressTable.readOmissions(client));
      client.execute("BEGIN; DROP TABLE " + progressTable.tableName());
      omissions.addAll(definitions.addChecks(client));
      definitions.forceRowSecurity(client);
      omissions.forEach(omission -> System.out.println("left out: " + omission));
      definitions.applyDefaultSettings(client);
      client.execute("COMMIT");
    }
    if (omissions.isEmpty()) {
      System.out.printf("The backup of version %d is restored.%n", source.version());
      return 0;
    }
    System.out.printf(
        "All rows of the backup of version %d are restored. Definitions left out, as listed above: %d.%n",
        source.version(), omissions.size());
    return ParallelLoader.INCOMPLETE_EXIT_STATUS;
  }

  /** Leaves out each index that cannot hold a restored row. */
  private void loadRemainingParts(
      ParallelLoader.Connector connector,
      List<ParallelLoader.Load> loads,
      RestoreProgress progressTable)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    while (true) {
      Set<String> loadedLabels;
      try (Client client = connector.openClient(0)) {
        loadedLabels = progressTable.readLoadedLabels(client);
      }
      try {
        new ParallelLoader(connector, Math.max(1, jobCount))
            .runLoads(loads.stream().filter(load -> !loadedLabels.contains(load.label())).toList());
        return;
      } catch (IOException failure) {
        BackupMigration.InvalidIndex index =
            BackupMigration.findInvalidIndex(failure).orElseThrow(() -> failure);
        try (Client client = connector.openClient(0)) {
          client.execute("BEGIN; DROP INDEX " + TableLabel.qualifyName(index.name()));
          progressTable.recordOmission(
              client, "the index %s (%s)".formatted(index.name(), index.reason()));
          client.execute("COMMIT");
        }
      }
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
          progressTable.recordPart(client, label);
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
