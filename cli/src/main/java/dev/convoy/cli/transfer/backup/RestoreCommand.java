package dev.convoy.cli.transfer.backup;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.transfer.backup.RestoreProgress.EntryKind;
import dev.convoy.cli.transfer.client.CallQualifier;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ParallelLoader;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.cluster.access.Role;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.ImmutableLists;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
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

  @Option(
      names = "--object",
      paramLabel = "NAME",
      showDefaultValue = Visibility.NEVER,
      description =
          "Restore only this type, sequence or function, such as 'SCHEMA.get_fee(int4)', and any --table. May be repeated.")
  private List<String> objectNames = List.of();

  @Option(names = "--jobs", description = "The number of parts that are loaded at once.")
  private int jobCount = 4;

  @Option(
      names = "--resume",
      description =
          "Continue an interrupted restore that had the same --table and --object options.")
  private boolean isResumed;

  @Mixin private RepositoryRestore repository = new RepositoryRestore();

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    RestoreSource source =
        repository.isSelected(!directory.toString().isEmpty())
            ? repository.openSource(connection, listSelectedNames())
            : new LogicalRestore(
                    directory,
                    listSelectedNames(),
                    isResumed,
                    new ParallelLoader(this::openClient, Math.max(1, jobCount)))
                .openSource();
    for (String name : tableNames) {
      if (!source.tableLabels().contains(name)) {
        throw new IllegalArgumentException(
            "--table " + name + " is not one of the backup's tables " + source.tableLabels());
      }
    }
    List<String> sharedLabels =
        source.definitions().stream()
            .filter(definition -> ObjectIndex.isSharedKind(definition.kind()))
            .map(BackupManifest.Definition::table)
            .toList();
    for (String name : objectNames) {
      if (!sharedLabels.contains(name)) {
        throw new IllegalArgumentException(
            "--object %s is not one of the backup's types, sequences and functions %s"
                .formatted(name, sharedLabels));
      }
    }
    return restoreSource(source, createSelector(source));
  }

  /** Returns an empty list for the whole backup. */
  private List<String> listSelectedNames() {
    return ImmutableLists.concatenate(tableNames, objectNames);
  }

  private DefinitionSelector createSelector(RestoreSource source)
      throws IOException, SQLException, InterruptedException {
    if (listSelectedNames().isEmpty()) {
      return DefinitionSelector.selectAll();
    }
    return new DefinitionSelector(
        source.objects() != null
            ? source.objects()
            : ScratchCatalog.deriveGraph(source.definitions()),
        listSelectedNames());
  }

  private Client openClient(int hostIndex) throws SQLException {
    return configureSession(Client.connectWithFixedSettings(connection, hostIndex));
  }

  /** Returns {@code client} with the settings under which the definitions of a backup run. */
  static Client configureSession(Client client) throws SQLException {
    if (client.isSuperuser()) {
      // A backup names no owner for the objects of the administrator.
      client.changeSettingIfAllowed("ROLE " + SchemaFormatter.quoteName(Role.ADMINISTRATOR.name()));
    }
    client.changeSettingIfAllowed("convoy.allow_large_catalog = on");
    client.changeSettingIfAllowed("convoy.allow_large_rows = on");
    client.execute("SET convoy.restore_materialized_views = on; SET check_function_bodies = off");

    client.execute("SET convoy.restore_mode = on");
    client.keepArgumentCollation();
    return client;
  }

  /** Returns the exit status. */
  private int restoreSource(RestoreSource source, DefinitionSelector selector)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    RestoreProgress progressTable = source.progressTable();
    DefinitionRestorer definitions;

    List<String> labels;
    try (Client client = openClient(0)) {

      definitions =
          new DefinitionRestorer(
              source, selector, client.isSuperuser(), CallQualifier.readFrom(client));
      labels = createTables(client, source, definitions);
    }
    List<String> omissions =
        new ArrayList<>(
            tableNames.isEmpty() && !objectNames.isEmpty() ? List.of() : loadRows(source, labels));
    try (Client client = openClient(0)) {
      omissions.addAll(progressTable.readEntries(client, EntryKind.OMISSION));
      client.execute("BEGIN");
      progressTable.dropTable(client);
      if (source.isLogical()) {
        TableMarker.unmarkTables(client, labels);
      }
      omissions.addAll(definitions.completeObjects(client));
      omissions.forEach(omission -> System.out.println("left out: " + omission));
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

  /** Creates the objects unless they exist, and returns the labels of the tables to load. */
  private List<String> createTables(
      Client client, RestoreSource source, DefinitionRestorer definitions)
      throws SQLException, IOException {
    RestoreProgress progressTable = source.progressTable();
    if (progressTable.hasTable(client) != source.isResumed()) {
      throw new IOException(
          source.isResumed()
              ? "the cluster has no interrupted restore of this backup and these tables"
              : "a restore of this backup was interrupted; continue it with --resume");
    }
    client.execute("BEGIN");
    if (source.isResumed()) {
      progressTable.requireBackup(client, source.identity());
    } else {
      new RestoredCollation(source.definitions()).applyDefault(client);
      progressTable.createTable(client, source.identity());
    }
    boolean hasCreatedObjects = definitions.createObjects(client);
    List<String> labels =
        source.tableLabels().stream()
            .filter(label -> listSelectedNames().isEmpty() || tableNames.contains(label))
            .filter(label -> !definitions.isOmitted(label))
            .toList();
    if (hasCreatedObjects) {
      progressTable.recordTables(client, labels);
      if (source.isLogical()) {
        TableMarker.markTables(client, labels);
      } else {
        TableMarker.markRepositoryTables(client, labels);
      }
    } else {
      progressTable.requireUnchangedTables(client, labels);
    }
    client.execute("COMMIT");
    return labels;
  }

  /** Leaves out each index that cannot hold a restored row. */
  private List<String> loadRows(RestoreSource source, List<String> labels)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    while (true) {
      try {
        return source.rowLoader().loadRows(labels);
      } catch (IOException | SQLException failure) {
        InvalidIndex index = InvalidIndex.findIn(failure, source.definitions()).orElse(null);
        if (index == null) {
          throw failure;
        }
        try (Client client = openClient(0)) {
          client.execute("BEGIN; DROP INDEX " + TableLabel.qualifyName(index.label().toString()));
          source
              .progressTable()
              .insertEntry(
                  client,
                  EntryKind.OMISSION,
                  "the index %s (%s)".formatted(index.label(), index.reason()));
          client.execute("COMMIT");
        }
      }
    }
  }
}
