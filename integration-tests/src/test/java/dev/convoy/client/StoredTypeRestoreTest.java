package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores the repository of format-1/char-columns.sql, whose types no definition creates. */
final class StoredTypeRestoreTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/format-1/char-columns.zip");

  @Test
  void keepsTheStoredTypesOfColumns(@TempDir Path directory) throws Exception {
    Path repository = directory.resolve("repository");
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
      PathUtils.copyDirectory(archive.getPath("/repository"), repository);
    }
    try (TestCluster cluster = new TestCluster(1, 2);
        SqlClient client = cluster.connectAs(1, "convoy")) {
      runCommand(cluster, "restore", "--repository", repository).getCheckedOutput();
      assertRestoredRows(client);

      runCommand(cluster, "admin", "reshard", "--shards", 3).getCheckedOutput();
      assertRestoredRows(client);

      TransferCommands.clearCluster(client);
      runCommand(cluster, "restore", "--repository", repository).getCheckedOutput();
      assertRestoredRows(client);

      Path logicalBackup = directory.resolve("logical");
      runCommand(cluster, "backup", "--directory", logicalBackup).getCheckedOutput();
      TransferCommands.clearCluster(client);
      runCommand(cluster, "restore", "--directory", logicalBackup).getCheckedOutput();
      assertRestoredRows(client);

      // The materialized view now has another stored type than the column of its query.
      client.execute("DROP MATERIALIZED VIEW zones");
      runCommand(cluster, "restore", "--repository", repository, "--table=zones")
          .getCheckedOutput();
      assertRestoredRows(client);

      client.execute(
          """
          CREATE TABLE ports (name text); INSERT INTO ports VALUES ('ÅRHUS');
          CREATE MATERIALIZED VIEW port_names AS SELECT name FROM ports""");
      Path secondRepository = directory.resolve("second");
      runCommand(cluster, "backup", "--repository", secondRepository).getCheckedOutput();
      client.execute(
          "DROP MATERIALIZED VIEW port_names; ALTER TABLE ports ALTER name TYPE text COLLATE \"C.utf8\"");
      runCommand(cluster, "restore", "--repository", secondRepository, "--table=port_names")
          .getCheckedOutput();
      assertThat(client.queryValue("SELECT lower(name) FROM port_names")).isEqualTo("Århus");
    }
  }

  private static void assertRestoredRows(SqlClient client) throws SQLException {
    assertThat(client.queryRows("SELECT concat_ws(' ', code, id, zone, aliases) FROM stops"))
        .containsExactlyInAnyOrder("OSL 1 A {FBU,GEN}", "HAM 2 B {}", "RTM 3 A", "ANR 4 {NULL,X}");
    assertThat(client.queryRows("SELECT id FROM stops WHERE code = 'HAM'")).containsExactly("2");
    assertThat(client.queryRows("SELECT id FROM convoy_index.stops_by_zone WHERE zone = 'A'"))
        .containsExactlyInAnyOrder("1", "3");
    assertThat(client.queryRows("SELECT concat(code, ' ', dock) FROM origins"))
        .containsExactlyInAnyOrder("OSL N  ", "HAM N  ");
    client.execute(
        """
        INSERT INTO origins VALUES ('OSL') ON CONFLICT (code) DO NOTHING;
        INSERT INTO stops VALUES ('OSL') ON CONFLICT (code) DO NOTHING""");
    assertThat(client.queryValue("SELECT count(*) FROM origins JOIN stops USING (code)"))
        .isEqualTo("2");
    String zonesQuery = "SELECT zone FROM zones WHERE zone IS NOT NULL";
    assertThat(client.queryRows(zonesQuery)).containsExactlyInAnyOrder("A", "B");
    client.execute("REFRESH MATERIALIZED VIEW zones");
    assertThat(client.queryRows(zonesQuery)).containsExactlyInAnyOrder("A", "B");
  }
}
