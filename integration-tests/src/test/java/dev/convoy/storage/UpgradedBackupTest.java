package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backups of a cluster that was upgraded from release 0.3.0. */
final class UpgradedBackupTest {
  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = new TestCluster(1, FormatFixture.SHARD_COUNT);
    FormatFixture.FORMAT_4.startStoredNode(cluster);
    client = cluster.connectAs(1, "convoy");
    assertThat(client.queryValue("SHOW convoy.cluster_version")).isEqualTo("6");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void listsNoStartValueForASequenceThatIsDroppedAfterTheSnapshot() throws SQLException {
    String query = "SELECT definition FROM convoy.definitions WHERE name = 'bills_id_seq'";
    client.execute("CREATE TABLE bills (id serial); INSERT INTO bills VALUES (DEFAULT)");
    try (SqlClient reader = cluster.connectAs(1, "convoy")) {
      reader.execute("SELECT convoy_retain_snapshot(1); SET convoy.snapshot_id = 1");
      assertThat(reader.queryValue(query)).endsWith(", 1, true)");
      client.execute("DROP TABLE bills");
      assertThat(reader.queryValue(query)).endsWith(", 1, true)");
      reader.execute("SET convoy.snapshot_id = 0");
      reader.execute("SELECT convoy_release_snapshot(1)");
      reader.execute("BEGIN; CREATE TABLE bills (id serial)");
      assertThat(reader.queryValue(query)).endsWith(", 1, false)");
    }
  }

  @Test
  void restoresATableFromALogicalBackup(@TempDir Path directory) throws SQLException {
    client.execute("CREATE TABLE parcels AS SELECT 1 AS id");
    FormatFixture.runCommand(cluster, "backup", "--directory=" + directory);
    client.execute("DROP TABLE parcels");
    FormatFixture.runCommand(cluster, "restore", "--directory=" + directory, "--table=parcels");
    assertThat(client.queryRows("TABLE parcels")).containsExactly("1");
  }

  @Test
  void translatesTheOidsInARepository(@TempDir Path directory) throws SQLException {
    client.execute(
        "CREATE TABLE lanes (id integer); CREATE TABLE events (relation regclass); INSERT INTO events VALUES ('lanes')");
    FormatFixture.runCommand(cluster, "backup", "--repository=" + directory);
    client.execute("DROP TABLE lanes, events");
    FormatFixture.runCommand(
        cluster, "restore", "--repository=" + directory, "--table=lanes", "--table=events");
    assertThat(client.queryRows("TABLE events")).containsExactly("lanes");
  }
}
