package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.ConvoyCommand;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.ObjectKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Stream;

/** Runs import, backup and restore against a cluster, in this JVM. */
final class TransferCommands {
  private TransferCommands() {}

  /** Removes all relations, roles, default privileges and default settings. */
  static void clearCluster(SqlClient client) throws SQLException {
    client.execute(
        """
        ALTER ROLE ALL RESET ALL; ALTER ROLE convoy RESET ALL; REVOKE pg_read_all_data FROM convoy;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE ALL ON TABLES FROM PUBLIC, convoy;
        ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO convoy;
        REVOKE ALL ON SCHEMA public FROM convoy; GRANT CONNECT, TEMPORARY ON DATABASE convoy TO PUBLIC""");
    for (String kind :
        List.of("schema", "materialized view", "view", "table", "sequence", "role")) {
      for (String name :
          client.queryRows("SELECT name FROM convoy.definitions WHERE kind = '" + kind + "'")) {
        client.execute(
            kind.equals("role")
                ? "DROP OWNED BY %1$s; DROP ROLE %1$s".formatted(SchemaFormatter.quoteName(name))
                : "DROP %s IF EXISTS %s CASCADE"
                    .formatted(
                        kind,
                        SchemaFormatter.qualifyName(
                            kind.equals("schema") ? ObjectKind.NO_SCHEMA : "public", name)));
      }
    }
  }

  /** Makes a logical backup like one from below cluster version 6. */
  static void removeDependencies(Path backupDirectory) {
    Path file = backupDirectory.resolve(BackupManifest.FILE_NAME);
    try {
      Files.write(
          file,
          Files.readAllLines(file).stream()
              .filter(line -> !line.startsWith(BackupManifest.OBJECTS_KEY + "="))
              .toList());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static CommandResult runCommand(TestCluster cluster, Object... arguments) {
    return runCommandInZone("UTC", cluster, arguments);
  }

  /** Runs the command as on a machine whose time zone is {@code zone}. */
  static synchronized CommandResult runCommandInZone(
      String zone, TestCluster cluster, Object... arguments) {
    PrintStream previousOutput = System.out;
    PrintStream previousError = System.err;
    TimeZone previousZone = TimeZone.getDefault();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (PrintStream printer = new PrintStream(output, true, UTF_8)) {
      System.setOut(printer);
      System.setErr(printer);
      TimeZone.setDefault(TimeZone.getTimeZone(ZoneId.of(zone)));
      int exitStatus =
          ConvoyCommand.executeCommand(
              Stream.concat(
                      Stream.of(arguments), Stream.of("--hosts=127.0.0.1:" + cluster.getSqlPort(1)))
                  .map(Object::toString)
                  .toArray(String[]::new));
      return new CommandResult(exitStatus, output.toString(UTF_8));
    } finally {
      System.setOut(previousOutput);
      System.setErr(previousError);
      TimeZone.setDefault(previousZone);
    }
  }

  static void dumpReferenceServer(Path file, String... options) throws IOException {
    CommandResult.run(
            Map.of(),
            ImmutableLists.concatenate(
                List.of(
                    "pg_dump",
                    "--host=127.0.0.1",
                    "--port=" + ReferenceServer.getShared().getPort(),
                    "--username=convoy",
                    "--dbname=postgres",
                    "--file=" + file),
                List.of(options)))
        .getCheckedOutput();
  }
}
