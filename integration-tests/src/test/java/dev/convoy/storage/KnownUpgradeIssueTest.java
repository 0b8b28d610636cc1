package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Opens the data directory in which release 0.2.0 ran format-3/catalog-types.sql. */
final class KnownUpgradeIssueTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/format-3/catalog-types.zip");

  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = new TestCluster(1, 1);
    Format4Fixture.stopNode(cluster);
    PathUtils.deleteDirectory(cluster.getDataDirectory(1));
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
      PathUtils.copyDirectory(archive.getPath("/node"), cluster.getDataDirectory(1));
    }
    cluster.startNodes();
    client = cluster.connectAs(1, "convoy");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void truncatesTheResultOfStoredView() throws Exception {
    assertThat(client.queryValue("SELECT length(note) FROM notes")).isEqualTo("100");
    String length = client.queryValue("SELECT length(label) FROM labels");

    KnownIssues.expectFailure("N14", () -> assertThat(length).isEqualTo("100"));
  }

  @Test
  void changesTheOidOfRole() throws Exception {
    String storedOid = client.queryValue("SELECT role_oid FROM role_oids");
    List<String> oids = client.queryRows("SELECT oid FROM pg_roles WHERE rolname = 'clerk'");
    assertThat(oids).hasSize(1);

    KnownIssues.expectFailure("N14", () -> assertThat(oids).containsExactly(storedOid));
  }
}
