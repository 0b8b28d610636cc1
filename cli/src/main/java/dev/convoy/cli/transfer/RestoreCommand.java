package dev.convoy.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
  private static final byte[] REPLACEMENT_CHARACTER = "\uFFFD".getBytes(UTF_8);

  @Option(
      names = "--directory",
      required = true,
      description = "The directory that 'convoy backup' wrote.")
  private Path directory = Path.of("");

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      showDefaultValue = Visibility.NEVER,
      description = "Restore only this table, with its indexes and privileges. May be repeated.")
  private List<String> tableNames = List.of();

  @Option(names = "--jobs", description = "The number of parts that are loaded at once.")
  private int jobCount = 4;

  @Option(
      names = "--resume",
      description = "Continue an interrupted restore that had the same --table options.")
  private boolean isResumed;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    BackupManifest manifest = loadManifest();
    // Each part commits together with its row in this table.
    String progressTable =
        "convoy_restore_%d_%x"
            .formatted(
                manifest.snapshotVersion(),
                Set.copyOf(tableNames).hashCode() ^ manifest.snapshotId());
    List<ParallelLoader.Load> loads = new ArrayList<>();
    for (BackupManifest.Part part : manifest.parts()) {
      if (tableNames.isEmpty() || tableNames.contains(part.table())) {
        loads.add(createLoad(part, progressTable));
      }
    }
    try (Client client = Client.connect(connection, 0)) {
      boolean isInterrupted =
          !client
              .queryRows("SELECT 1 FROM pg_tables WHERE tablename = '" + progressTable + "'")
              .isEmpty();
      if (isInterrupted != isResumed) {
        throw new IOException(
            isResumed
                ? "the cluster has no interrupted restore of this backup and these tables"
                : "a restore of this backup was interrupted; continue it with --resume");
      }
      if (!isResumed) {
        createObjects(client, manifest, progressTable);
      }
      Set<List<String>> loadedLabels = Set.copyOf(client.queryRows("TABLE " + progressTable));
      loads.removeIf(load -> loadedLabels.contains(List.of(load.label())));
    }
    new ParallelLoader(connection, Math.max(1, jobCount)).runLoads(loads);
    try (Client client = Client.connect(connection, 0)) {
      client.execute("DROP TABLE " + progressTable);
    }
    System.out.printf("The backup of version %d is restored.%n", manifest.snapshotVersion());
    return 0;
  }

  private BackupManifest loadManifest() throws IOException {
    Path file = directory.resolve(BackupManifest.FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          directory + " is not a complete backup: " + BackupManifest.FILE_NAME + " is missing");
    }
    BackupManifest manifest = BackupManifest.load(file);
    List<String> storedNames =
        manifest.parts().stream().map(BackupManifest.Part::table).distinct().toList();
    for (String name : tableNames) {
      if (!storedNames.contains(name)) {
        throw new IllegalArgumentException(
            "--table " + name + " is not one of the backup's tables " + storedNames);
      }
    }
    return manifest;
  }

  private void createObjects(Client client, BackupManifest manifest, String progressTable)
      throws SQLException {
    client.execute("BEGIN; CREATE TABLE " + progressTable + " (part text PRIMARY KEY)");
    for (BackupManifest.Definition definition : manifest.definitions()) {
      if (tableNames.contains(definition.table()) && definition.kind().equals("privileges")) {
        grantIfRoleExists(client, definition.sql());
      } else if (tableNames.isEmpty() || tableNames.contains(definition.table())) {
        client.execute(definition.sql());
      }
    }
    client.execute("COMMIT");
  }

  private static void grantIfRoleExists(Client client, String sql) throws SQLException {
    try {
      client.execute("SAVEPOINT before_grant; " + sql);
    } catch (SQLException failure) {
      if (!SqlState.UNDEFINED_OBJECT.getCode().equals(failure.getSQLState())) {
        throw failure;
      }
      client.execute("ROLLBACK TO before_grant");
      System.out.println("left out: " + sql + " (" + failure.getMessage() + ")");
    }
  }

  private ParallelLoader.Load createLoad(BackupManifest.Part part, String progressTable)
      throws IOException {
    Path file = directory.resolve(part.fileName());
    String label = part.table() + " (" + part.fileName() + ")";
    return new ParallelLoader.Load(
        label,
        (client, writer) -> {
          client.execute(
              "BEGIN; INSERT INTO "
                  + progressTable
                  + " VALUES ("
                  + SchemaFormatter.quoteLiteral(label)
                  + ")");
          long rowCount =
              client.copyIn(
                  "COPY public." + SchemaFormatter.quoteName(part.table()) + " FROM STDIN", writer);
          if (rowCount != part.rowCount()) {
            throw new IOException(
                "the file has %d rows, but the backup had %d".formatted(rowCount, part.rowCount()));
          }
          client.execute("COMMIT");
          return rowCount;
        },
        Files.size(file),
        (output, progress) -> {
          try (InputStream input =
              new GZIPInputStream(progress.trackInput(Files.newInputStream(file)), BUFFER_BYTES)) {
            long replacedCount = copyReplacingZeros(input, output);
            if (replacedCount > 0) {
              progress.printLine(
                  label + ": " + replacedCount + " zero bytes in text became U+FFFD");
            }
          }
        });
  }

  /** Version 0.1.0 could store a zero byte in text, which is invalid. Returns their count. */
  private static long copyReplacingZeros(InputStream input, OutputStream output)
      throws IOException {
    long zeroCount = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      int start = 0;
      for (int position = 0; position < length; position++) {
        if (buffer[position] == 0) {
          output.write(buffer, start, position - start);
          output.write(REPLACEMENT_CHARACTER);
          start = position + 1;
          zeroCount++;
        }
      }
      output.write(buffer, start, length - start);
    }
    return zeroCount;
  }
}
