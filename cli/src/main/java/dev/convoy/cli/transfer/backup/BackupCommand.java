package dev.convoy.cli.transfer.backup;

import com.google.common.base.Strings;
import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.ParallelTasks;
import dev.convoy.bench.client.Sql;
import dev.convoy.cli.migration.BackupMigration;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.MemoryRetry;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.cli.transfer.manifest.ViewOwners;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy backup}. */
@Command(
    name = "backup",
    description =
        "Copy one consistent snapshot of all schemas, tables, indexes, views and roles into a new directory, or into a repository.")
public final class BackupCommand implements Callable<Integer> {
  private static final String LOCK_FILE_NAME = "backup.lock";
  private static final int MAX_ATTEMPT_COUNT = 12;
  private static final int BUFFER_BYTES = 1 << 16;

  /** The version in a plan that has only a snapshot id, because its tables are not divided yet. */
  private static final long UNKNOWN_VERSION = -1;

  @Option(
      names = "--directory",
      showDefaultValue = Visibility.NEVER,
      description = "The directory to create for a logical backup.")
  private Path directory = Path.of("");

  @Option(names = "--jobs", description = "The number of parts that a superuser copies at once.")
  private int jobCount = 4;

  @Option(names = "--part-rows", description = "The approximate row count of one part of a table.")
  private long partRowCount = 5_000_000;

  @Option(names = "--resume", description = "Continue the interrupted backup in --directory.")
  private boolean isResumed;

  @Mixin private RepositoryBackup repository = new RepositoryBackup();

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    if (repository.isSelected(!directory.toString().isEmpty())) {
      return repository.runBackup(connection);
    }
    if (jobCount < 1 || partRowCount < 1) {
      throw new IllegalArgumentException(
          "--jobs " + jobCount + " and --part-rows " + partRowCount + " must be positive");
    }
    try (Client client = Client.connectWithFixedSettings(connection, 0);
        var _ = lockDirectory()) {
      BackupManifest stored =
          isResumed ? BackupMigration.loadManifest(requirePlanFile()) : startPlan(client);
      BackupManifest plan =
          stored.snapshotVersion() == UNKNOWN_VERSION
              ? createPlanWithRetries(client, stored.snapshotId())
              : stored;
      BackupManifest.Part[] parts = plan.parts().toArray(BackupManifest.Part[]::new);
      boolean isShared = plan.snapshotId() != 0;
      MemoryRetry retry = new MemoryRetry();
      ParallelTasks.runAll(
          isShared ? jobCount : 1,
          IntStream.range(0, parts.length)
              .<Callable<?>>mapToObj(
                  index ->
                      () ->
                          parts[index] =
                              isShared
                                  ? retry.runJob(() -> copySharedPart(plan, index))
                                  : copyPart(client, parts[index]))
              .toList());
      new BackupManifest(
              plan.snapshotId(),
              plan.snapshotVersion(),
              plan.definitions(),
              plan.objects(),
              List.of(parts))
          .store(directory.resolve(BackupManifest.FILE_NAME));
      if (isShared) {
        // The first connection has been idle, and its node may have restarted.
        try (Client releaser = Client.connectWithFixedSettings(connection, 0)) {
          releaser.execute("SELECT pg_catalog.convoy_release_snapshot(" + plan.snapshotId() + ")");
        }
        Files.delete(directory.resolve(BackupManifest.PLAN_FILE_NAME));
      }
      Files.delete(directory.resolve(LOCK_FILE_NAME));
      System.out.printf("The backup of version %d is in %s.%n", plan.snapshotVersion(), directory);
    }
    return 0;
  }

  /**
   * Excludes other processes until the result is closed. The directory is checked first, so that a
   * wrong one gets no lock file; the caller must check it again.
   */
  private FileChannel lockDirectory() throws IOException {
    if (isResumed) {
      var _ = requirePlanFile();
    } else {
      createEmptyDirectory();
    }
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException(
          "another process is writing a backup to --directory "
              + directory
              + "; end it before you use --resume");
    }
    return channel;
  }

  private Path requirePlanFile() throws IOException {
    Path file = directory.resolve(BackupManifest.PLAN_FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          "--directory " + directory + " has no interrupted backup of a superuser");
    }
    return file;
  }

  /**
   * Only a superuser can retain a snapshot. Its id is stored first, so that a resumed backup
   * releases it.
   */
  private BackupManifest startPlan(Client client) throws IOException, SQLException {
    createEmptyDirectory();
    int snapshotId =
        client.isSuperuser() ? ThreadLocalRandom.current().nextInt(1, 1_000_000_000) : 0;
    return storePlan(new BackupManifest(snapshotId, UNKNOWN_VERSION, List.of(), null, List.of()));
  }

  /** Takes a new snapshot if a concurrent drop has made the position of a sequence unknown. */
  private BackupManifest createPlanWithRetries(Client client, int snapshotId)
      throws IOException, SQLException {
    for (int attemptNumber = 1; ; attemptNumber++) {
      try {
        return createPlan(client, snapshotId);
      } catch (SQLException failure) {
        if (!SqlState.SERIALIZATION_FAILURE.getCode().equals(failure.getSQLState())) {
          throw failure;
        }
        client.execute(snapshotId == 0 ? "ROLLBACK" : "SET convoy.snapshot_id = 0");
        if (snapshotId != 0) {
          client.execute("SELECT pg_catalog.convoy_release_snapshot(" + snapshotId + ")");
        }
        if (attemptNumber == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** If {@code snapshotId} is 0, the backup reads in one transaction of {@code client}. */
  private BackupManifest createPlan(Client client, int snapshotId)
      throws IOException, SQLException {
    if (snapshotId != 0) {
      client.execute(
          "SELECT pg_catalog.convoy_retain_snapshot(%1$d); SET convoy.snapshot_id = %1$d"
              .formatted(snapshotId));
      System.out.printf("The cluster retains snapshot %d for this backup.%n", snapshotId);
    } else {
      client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    }
    List<List<String>> objects =
        client.queryRows(
            "SELECT kind, name, definition, coalesce(schema_name, '') FROM convoy.definitions ORDER BY creation_order");
    long version = readSnapshotVersion(client);
    List<BackupManifest.Definition> definitions = new ArrayList<>();
    List<BackupManifest.Part> parts = new ArrayList<>();
    for (List<String> object : objects) {
      String kind = object.get(0);
      BackupCatalog.Definition row =
          new BackupCatalog.Definition(
              kind, Strings.emptyToNull(object.get(3)), object.get(1), object.get(2));
      String table = DefinitionLabels.createLabel(row, definitions);
      if (kind.matches("sequence|identity") && !object.get(2).endsWith(")")) {
        throw new SQLException(
            "permission denied: the backup needs the privilege SELECT on the sequence of " + table,
            SqlState.INSUFFICIENT_PRIVILEGE.getCode());
      }
      definitions.add(new BackupManifest.Definition(kind, table, object.get(2)));
      if (row.hasRows()) {
        for (String condition : splitTable(client, table, snapshotId != 0)) {
          parts.add(
              new BackupManifest.Part(
                  table, condition, BackupManifest.getPartFileName(parts.size()), 0, ""));
        }
      }
    }
    if (!client.isSuperuser()) {
      definitions.addAll(ViewOwners.listOwnerDefinitions(client, definitions));
    }
    return storePlan(
        new BackupManifest(snapshotId, version, definitions, ObjectIndex.readGraph(client), parts));
  }

  /**
   * A retained snapshot may have the tables of an ordinary role's unfinished restore. They must not
   * fail the backup, since any owner can mark a table as such.
   */
  private List<String> splitTable(Client client, String table, boolean isRetained)
      throws SQLException {
    TableSplitter splitter = new TableSplitter(client, partRowCount);
    try {
      return splitter.splitTable(table);
    } catch (SQLException failure) {
      if (!isRetained
          || !SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode().equals(failure.getSQLState())) {
        throw failure;
      }
      client.execute("SET convoy.restore_mode = on");
      List<String> conditions = splitter.splitTable(table);
      client.execute("SET convoy.restore_mode = off");
      System.out.println(
          "warning: table "
              + table
              + " is not completely restored; the backup has only the rows that are loaded so far");
      return conditions;
    }
  }

  private BackupManifest storePlan(BackupManifest plan) throws IOException {
    if (plan.snapshotId() != 0) {
      plan.store(directory.resolve(BackupManifest.PLAN_FILE_NAME));
    }
    return plan;
  }

  private static long readSnapshotVersion(Client client) throws SQLException {
    return Sql.queryLong(client.connection(), "SELECT snapshot_version FROM convoy.last_query");
  }

  private void createEmptyDirectory() throws IOException {
    DurableFiles.createDirectory(directory);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.anyMatch(entry -> !entry.endsWith(LOCK_FILE_NAME))) {
        throw new IOException(
            "--directory "
                + directory
                + " is not empty; to continue an interrupted backup, use --resume");
      }
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /** Copies a part over a connection of its own, unless an earlier run has. */
  private BackupManifest.Part copySharedPart(BackupManifest plan, int partIndex)
      throws IOException, SQLException {
    BackupManifest.Part part = plan.parts().get(partIndex);
    Path file = directory.resolve(part.fileName());
    if (Files.exists(file)) {
      MessageDigest digest = BackupManifest.Part.createDigest();
      try (var lines =
          new BufferedReader(
              new InputStreamReader(
                  new DigestInputStream(
                      new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES), digest),
                  StandardCharsets.ISO_8859_1))) {
        return reportPart(part.withContent(lines.lines().count(), digest));
      }
    }
    try (Client client = Client.connectWithFixedSettings(connection, partIndex)) {
      // See splitTable.
      client.execute("SET convoy.restore_mode = on");
      // The call fails if the snapshot has expired, and otherwise extends its life.
      client.execute(
          "SET convoy.snapshot_id = %1$d; SELECT pg_catalog.convoy_retain_snapshot(%1$d)"
              .formatted(plan.snapshotId()));
      if (readSnapshotVersion(client) != plan.snapshotVersion()) {
        throw new IOException(
            "snapshot "
                + plan.snapshotId()
                + " of this cluster is not version "
                + plan.snapshotVersion());
      }
      return copyPart(client, part);
    }
  }

  private BackupManifest.Part copyPart(Client client, BackupManifest.Part part)
      throws IOException, SQLException {
    Path file = directory.resolve(part.fileName());
    MessageDigest digest = BackupManifest.Part.createDigest();
    long rowCount;
    try (OutputStream output =
        new BufferedOutputStream(
            new DigestOutputStream(
                new FastGzipStream(Files.newOutputStream(BackupManifest.getTemporaryFile(file))),
                digest),
            BUFFER_BYTES)) {
      rowCount = client.copyOut(formatCopy(client, part.table(), part.condition()), output);
    } catch (SQLException failure) {
      throw new SQLException(
          "table " + part.table() + ": " + failure.getMessage(), failure.getSQLState(), failure);
    }
    DurableFiles.publishFile(BackupManifest.getTemporaryFile(file), file);
    return reportPart(part.withContent(rowCount, digest));
  }

  static String formatCopy(Client client, String table, String condition) throws SQLException {
    return "COPY (SELECT %s FROM %s WHERE %s) TO STDOUT"
        .formatted(formatSelectList(client, table), TableLabel.qualifyName(table), condition);
  }

  /**
   * Selects a regproc as its OID, which is the same in every cluster, since its name may be
   * overloaded.
   */
  private static String formatSelectList(Client client, String table) throws SQLException {
    try (Statement statement = client.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSetMetaData columns =
          statement
              .executeQuery("SELECT * FROM " + TableLabel.qualifyName(table) + " WHERE false")
              .getMetaData();
      StringJoiner items = new StringJoiner(", ");
      for (int number = 1; number <= columns.getColumnCount(); number++) {
        items.add(
            SchemaFormatter.quoteName(columns.getColumnLabel(number))
                + switch (columns.getColumnTypeName(number)) {
                  case "regproc" -> "::oid";
                  case "_regproc" -> "::oid[]";
                  default -> "";
                });
      }
      return items.toString();
    }
  }

  private static BackupManifest.Part reportPart(BackupManifest.Part part) {
    System.out.println(part.table() + ": " + part.rowCount() + " rows in " + part.fileName());
    return part;
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
