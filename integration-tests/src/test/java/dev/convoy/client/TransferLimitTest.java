package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.ConvoyCommand;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Import, backup and restore with large inputs, a pipe and a lost connection. */
@Timeout(600)
final class TransferLimitTest {
  private static final int DUMP_ROW_COUNT = 15_500;
  private static final int NOTE_LENGTH = 16 << 10;

  private static TestCluster cluster;
  private static SqlClient client;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 6, "--memory", "3g");
    client = cluster.connectAs(1, "convoy");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void clearCluster() throws SQLException {
    TransferCommands.clearCluster(client);
  }

  @Test
  void restoresGrantsToManyRoles() throws SQLException {
    List<String> roles =
        IntStream.range(0, 300).mapToObj(index -> "\"%050d; TO \"\"a\"".formatted(index)).toList();
    String roleList = String.join(", ", roles);
    client.execute(
        roles.stream().map(role -> "CREATE ROLE " + role).collect(Collectors.joining(";")));
    List<String> tables = IntStream.range(0, 30).mapToObj(index -> "granted_" + index).toList();
    for (String table : tables) {
      client.execute("CREATE TABLE " + table + " (id integer)");
    }
    client.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + roleList);
    client.execute("GRANT INSERT ON granted_0 TO PUBLIC, " + roles.get(7));
    String query = "SELECT kind, name, definition FROM convoy.definitions ORDER BY 1, 2";
    List<String> expectedDefinitions = client.queryRows(query);
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    String drop = "DROP TABLE " + String.join(", ", tables) + "; DROP ROLE " + roleList;
    client.execute(drop);
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryRows(query)).isEqualTo(expectedDefinitions);
    client.execute(drop);
  }

  @Test
  void refusesAPipe() throws SQLException {
    client.execute("CREATE TABLE piped (id integer, code text)");
    CommandResult result =
        CommandResult.run(
            TestCluster.getLauncherEnvironment(),
            List.of(
                "bash",
                "-c",
                "printf 'id,code\\n1,a\\n' | \"$0\" import --table piped --delimiter , --hosts \"$1\" /dev/stdin",
                TestCluster.LAUNCHER.toString(),
                "127.0.0.1:" + cluster.getSqlPort(1)));
    assertThat(result.output()).contains("/dev/stdin is not a regular file");
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  /** Each shard gets more than its limit for the small writes of one transaction. */
  @ParameterizedTest
  @ValueSource(strings = {"", " ON CONFLICT DO NOTHING"})
  void importsALargeDumpOfInserts(String conflictClause) throws IOException, SQLException {
    assertThat(importLargeDump(conflictClause).getCheckedOutput())
        .contains(DUMP_ROW_COUNT + " rows loaded");
    assertThat(client.queryValue("SELECT count(DISTINCT id), min(length(note)) FROM notes"))
        .isEqualTo(DUMP_ROW_COUNT + "|" + NOTE_LENGTH);
  }

  private CommandResult importLargeDump(String conflictClause) throws IOException {
    String note = "x".repeat(NOTE_LENGTH);
    Path dump = directory.resolve("notes.sql");
    try (Writer writer = Files.newBufferedWriter(dump)) {
      writer.write("CREATE TABLE public.notes (\n    id integer,\n    note text\n);\n");
      for (int id = 0; id < DUMP_ROW_COUNT; id++) {
        writer.write(
            "INSERT INTO public.notes VALUES (%d, '%s')%s;\n".formatted(id, note, conflictClause));
      }
    }
    return runCommand(cluster, "import", dump);
  }

  /** The connection ends while the tables are divided, or after the last part. */
  @ParameterizedTest
  @ValueSource(strings = {"for this backup", "rows in part-0"})
  void resumesABackupThatLostItsConnection(String message) throws SQLException {
    client.execute("CREATE TABLE lanes AS SELECT 1 AS id");
    ByteArrayOutputStream output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            boolean wasPrinted = toString(UTF_8).contains(message);
            super.write(bytes, offset, length);
            if (!wasPrinted && toString(UTF_8).contains(message)) {
              terminateOtherSessions();
            }
          }
        };
    PrintStream previousOutput = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      if (ConvoyCommand.executeCommand(
              "backup", "--directory=" + directory, "--hosts=127.0.0.1:" + cluster.getSqlPort(1))
          != 0) {
        runCommand(cluster, "backup", "--directory", directory, "--resume").getCheckedOutput();
      }
    } finally {
      System.setOut(previousOutput);
    }
    String snapshotId = output.toString(UTF_8).replaceFirst("(?s).*?snapshot (\\d+).*", "$1");
    client.assertFails("72000", "SET convoy.snapshot_id = " + snapshotId + "; TABLE lanes");
    client.execute("DROP TABLE lanes");
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryValue("TABLE lanes")).isEqualTo("1");
  }

  private static void terminateOtherSessions() {
    try {
      List<String> processIds;
      do {
        processIds =
            client.queryRows("SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()");
        for (String processId : processIds) {
          client.execute("SELECT pg_terminate_backend(" + processId + ")");
        }
      } while (!processIds.isEmpty());
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }
}
