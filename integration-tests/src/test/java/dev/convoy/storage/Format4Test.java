package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads the {@link Format4Fixture}. If this test fails, a change has broken stored data; do not
 * replace the fixture.
 */
class Format4Test {
  @Test
  void opensAndExtendsTheDirectoryOfAKilledNode() throws Exception {
    try (TestCluster cluster = new TestCluster(1, Format4Fixture.SHARD_COUNT)) {
      Format4Fixture.stopNode(cluster);
      PathUtils.deleteDirectory(cluster.getDataDirectory(1));
      extractDirectory("node", cluster.getDataDirectory(1));
      cluster.startNodes();
      checkDatabase(cluster);
      try (SqlClient client = cluster.connectAs(1, "convoy")) {
        assertThat(client.queryValue("SELECT state FROM convoy.subscriptions"))
            .isEqualTo("disabled");
        checkRulesBeforeFinalization(client);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"repository, " + Format4Fixture.SHARD_COUNT, "repository, 2", "directory, 2"})
  void restoresAndExtendsABackup(String option, int shardCount, @TempDir Path directory)
      throws Exception {
    extractDirectory("backup-" + option, directory);
    try (TestCluster cluster = new TestCluster(1, shardCount)) {
      Format4Fixture.runCommand(cluster, "restore", "--" + option + "=" + directory);
      checkDatabase(cluster);
    }
  }

  /** A node of release 0.3.0 may still join, so no definition may have another meaning there. */
  private static void checkRulesBeforeFinalization(SqlClient client) throws SQLException {
    client.execute(
        "SET search_path = public; CREATE FUNCTION fold_name(name text) RETURNS text RETURN lower(name)");
    assertThat(client.queryValue("SELECT fold_name('ÅS' COLLATE \"C.utf8\")")).isEqualTo("ås");
    client.assertFails(
        "55000", "CREATE FUNCTION get_one(OUT n integer) SET convoy.returns_row = on RETURN 1");
    client.assertFails(
        "55000",
        "CREATE TABLE towns (id integer, name text); CREATE INDEX ON towns (id) WHERE name ~ '[[:upper:]]'");
  }

  private static void checkDatabase(TestCluster cluster) throws IOException, SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(Format4Fixture.listDefinitions(client))
          .containsExactlyElementsOf(Files.readAllLines(Format4Fixture.EXPECTED_DEFINITIONS));
      assertThat(Format4Fixture.runChecks(client))
          .containsExactlyElementsOf(Files.readAllLines(Format4Fixture.EXPECTED_RESULTS));
      assertThat(client.queryRows("SELECT id FROM public.orders ORDER BY id"))
          .containsExactly("1", "2");
      for (String schemaName : Format4Fixture.SCHEMA_NAMES) {
        client.execute("SET search_path = " + schemaName);
        long rowCount = client.execute("UPDATE shipments SET lane = 1 WHERE lane IN (1, 3)");
        client.execute("SET ROLE portal");
        assertThat(client.queryRows("SELECT id FROM shipments"))
            .isNotEmpty()
            .hasSize((int) rowCount);
        client.assertFails("42501", "SELECT cost FROM shipments");
        client.execute("RESET ROLE");
      }
    }
  }

  private static void extractDirectory(String name, Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(Format4Fixture.ARCHIVE)) {
      PathUtils.copyDirectory(archive.getPath("/", name), target);
    }
  }
}
