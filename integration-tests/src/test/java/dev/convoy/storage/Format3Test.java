package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data directory in which release 0.2.0 ran format-3/catalog-types.sql. */
final class Format3Test {
  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = StoredDefinitionUpgradeTest.openArchive(StoredDefinitionUpgradeTest.FORMAT_3_ARCHIVE);
    client = cluster.connectAs(1, "convoy");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void changesTheOidOfRole() throws Exception {
    String storedOid = client.queryValue("SELECT role_oid FROM role_oids");
    List<String> oids = client.queryRows("SELECT oid FROM pg_roles WHERE rolname = 'clerk'");
    assertThat(oids).hasSize(1);

    assertThat(oids).doesNotContain(storedOid);
  }

  @Test
  void keepsTheNameOfAKeyThatATableHasTaken(@TempDir Path directory) throws Exception {
    client.execute(
        "CREATE TABLE lanes (id integer CONSTRAINT depots PRIMARY KEY); CREATE TABLE depots (id integer)");
    FormatFixture.runCommand(cluster, "backup", "--directory=" + directory);
    client.execute("DROP TABLE lanes, depots");
    FormatFixture.runCommand(cluster, "restore", "--directory=" + directory, "--table=lanes");
    List<String> names =
        client.queryRows("SELECT conname FROM pg_constraint WHERE conrelid = 'lanes'::regclass");
    assertThat(names).containsExactly("depots");
  }
}
