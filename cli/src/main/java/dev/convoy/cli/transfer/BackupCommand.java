package dev.convoy.cli.transfer;

import dev.convoy.bench.ConnectionOptions;
import dev.convoy.bench.Sql;
import dev.convoy.server.system.SchemaFormatter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy backup}. */
@Command(
    name = "backup",
    description =
        "Copy one consistent snapshot of all tables, views and roles into a new directory.")
public final class BackupCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 1 << 16;

  @Option(names = "--directory", required = true, description = "The directory to create.")
  private Path directory = Path.of("");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException {
    try (Client client = Client.connect(connection, 0)) {
      createEmptyDirectory();
      client.execute("SET statement_timeout = 0; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      List<List<String>> objects =
          client.queryRows(
              "SELECT kind, name, definition FROM convoy.definitions ORDER BY creation_order");
      long version =
          Sql.queryLong(client.connection(), "SELECT snapshot_version FROM convoy.last_query");
      List<BackupManifest.TableData> tables = new ArrayList<>();
      for (List<String> object : objects) {
        if (object.get(0).equals("table")) {
          tables.add(
              copyTable(
                  client, object.get(1), BackupManifest.getDataFile(directory, tables.size())));
        }
      }
      client.execute("COMMIT");
      new BackupManifest(version, objects.stream().map(object -> object.get(2)).toList(), tables)
          .store(directory);
      System.out.printf("The backup of version %d is in %s.%n", version, directory);
    }
    return 0;
  }

  private void createEmptyDirectory() throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw new IOException("--directory " + directory + " is not empty");
      }
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  private static BackupManifest.TableData copyTable(Client client, String table, Path file)
      throws IOException, SQLException {
    try (OutputStream output =
        new BufferedOutputStream(new FastGzipStream(Files.newOutputStream(file)), BUFFER_BYTES)) {
      long rowCount =
          client.copyOut("COPY public." + SchemaFormatter.quoteName(table) + " TO STDOUT", output);
      System.out.printf("%s: %d rows%n", table, rowCount);
      return new BackupManifest.TableData(table, rowCount);
    }
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
