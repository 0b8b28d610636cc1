package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Files that build 1ab9eb4e wrote or accepted. */
@Timeout(300)
final class ReleasedInputTest {
  private static final String MANIFEST =
      """
      format=2
      snapshot_version=9
      part_count=0
      statement_count=6
      statement.0=CREATE ROLE "clerk" INHERIT LOGIN; ALTER ROLE "clerk" SET application_name = 'a; ''b'''; ALTER ROLE "clerk" SET statement_timeout = '0'
      statement.1=CREATE ROLE "packer" INHERIT LOGIN; ALTER ROLE "packer" SET statement_timeout = '5min'
      statement.2=CREATE ROLE "loader" INHERIT LOGIN; ALTER ROLE "loader" SET statement_timeout = '20min'; ALTER ROLE "loader" SET statement_timeout = '30min'
      statement.3=CREATE ROLE "operator" INHERIT LOGIN SUPERUSER; ALTER ROLE "operator" SET statement_timeout = '0'
      statement.4=CREATE ROLE "analyst" INHERIT LOGIN; ALTER ROLE "analyst" SET idle_in_transaction_session_timeout = '0'
      statement.5=ALTER ROLE ALL SET statement_timeout = '10min'
      """;

  @AutoClose private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(1, 1);
  }

  @Test
  void exemptsNoRoleThatMayHaveChosenItsOwnSetting() throws Exception {
    StringBuilder manifest = new StringBuilder(MANIFEST);
    for (int index = 0; index < 6; index++) {
      manifest.append(
          "statement.%1$d.kind=%2$s\nstatement.%1$d.table=\n"
              .formatted(index, index < 5 ? "role" : "configuration"));
    }
    Files.writeString(directory.resolve("manifest.properties"), manifest);
    assertThat(runCommand(cluster, "restore", "--directory", directory).output())
        .contains(
            "as listed above: 3.",
            "superuser ran ALTER ROLE \"packer\" SET statement_timeout = '5min'",
            "superuser ran ALTER ROLE \"analyst\"")
        .contains("left out: ALTER ROLE \"clerk\" SET statement_timeout = '0'");
    assertTimeoutLimit("clerk", "10min", 10);
    assertTimeoutLimit("packer", "5min", 5);
    assertTimeoutLimit("loader", "20min", 30);
    assertThat(readSetting("operator", "statement_timeout")).isEqualTo("0");

    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("ALTER ROLE ALL SET idle_in_transaction_session_timeout = '10min'");
      assertThat(readSetting("analyst", "idle_in_transaction_session_timeout")).isEqualTo("10min");

      // A current backup keeps an exemption, also if it has no table and so no checksum.
      TransferCommands.clearCluster(client);
      client.execute(
          "CREATE USER auditor; ALTER ROLE auditor SET statement_timeout = 0; ALTER ROLE ALL SET statement_timeout = '10min'");
      Path backup = directory.resolve("current");
      runCommand(cluster, "backup", "--directory", backup).getCheckedOutput();
      TransferCommands.clearCluster(client);
      runCommand(cluster, "restore", "--directory", backup).getCheckedOutput();
      assertThat(readSetting("auditor", "statement_timeout")).isEqualTo("0");
    }
  }

  @Test
  void importsAFileWithAQuotedEmptyLineAboveItsHeader() throws Exception {
    Path lanes =
        Files.writeString(
            directory.resolve("lanes.csv"), "\"\"\norigin,destination\nOslo,Bergen\n");
    Path cities =
        Files.writeString(
            directory.resolve("cities.csv"), "\"\"\r\n\" \"\r\n\"city\"\r\n\"Oslo\"\r\n");
    assertThat(runCommand(cluster, "import", lanes, cities).getCheckedOutput())
        .contains("the header is on line 2", "the header is on line 3");
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(client.queryRows("SELECT origin, destination, city FROM lanes, cities"))
          .containsExactly("Oslo|Bergen|Oslo");
    }
  }

  private static void assertTimeoutLimit(String roleName, String expectedValue, int limitMinutes)
      throws SQLException {
    try (SqlClient session = cluster.connectAs(1, roleName)) {
      assertThat(session.queryValue("SHOW statement_timeout")).isEqualTo(expectedValue);
      session.execute("SET statement_timeout = '" + limitMinutes + "min'");
      session.assertFails("42501", "SET statement_timeout = '" + (limitMinutes + 1) + "min'");
    }
  }

  private static String readSetting(String roleName, String name) throws SQLException {
    try (SqlClient session = cluster.connectAs(1, roleName)) {
      return session.queryValue("SHOW " + name);
    }
  }
}
