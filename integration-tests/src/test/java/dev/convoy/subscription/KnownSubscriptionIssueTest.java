package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownSubscriptionIssueTest {
  private static TestCluster cluster;
  private static ReferenceServer server;
  private static SqlClient source;
  private static SqlClient convoy;

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    cluster = new TestCluster(1, 2, "--replicas", "1");
    server = SourceServer.start(15);
    source = new SqlClient(server.connect());
    convoy = new SqlClient(cluster.connect(1));
  }

  @AfterAll
  static void stopServers() throws SQLException {
    source.close();
    convoy.close();
    cluster.close();
    server.close();
  }

  @Test
  void followsDropOfShortLivedReferencedTable() throws Exception {
    source.execute("CREATE TABLE links (link regclass); CREATE PUBLICATION links FOR TABLE links");
    convoy.execute(SourceServer.formatCreate("links", server) + " WITH (text_columns = 'link')");
    SourceServer.assertSameRows(source, convoy, "links");
    source.execute(
        "CREATE TABLE target (id int); INSERT INTO links VALUES ('target'); DROP TABLE target");
    SourceServer.assertSameRows(source, convoy, "links");
    List<String> expected = source.queryRows("TABLE links");
    List<String> actual = convoy.queryRows("TABLE links");
    KnownIssues.expectFailure("wire-13", () -> assertThat(actual).isEqualTo(expected));
  }

  @Test
  void keepsColumnListBesideEmptyPartitionedTable() throws Exception {
    source.execute(
        """
        CREATE TABLE fares (zone int PRIMARY KEY, margin int) PARTITION BY LIST (zone);
        CREATE TABLE near_fares PARTITION OF fares FOR VALUES IN (1);
        CREATE TABLE far_fares PARTITION OF fares DEFAULT PARTITION BY LIST (zone);
        INSERT INTO fares VALUES (1, 30); CREATE PUBLICATION fares FOR TABLE fares, near_fares (zone)""");
    convoy.execute(SourceServer.formatCreate("fares", server));
    SourceServer.assertSameRows(source, convoy, "fares", "SELECT zone FROM fares");
    List<String> actual = convoy.queryRows("TABLE fares");
    convoy.execute("DROP SUBSCRIPTION fares");
    KnownIssues.expectFailure("final-1", () -> assertThat(actual).containsExactly("1"));
  }

  @Test
  void waitsForCommitOfRestoredSource(@TempDir Path directory) throws Exception {
    try (ReferenceServer restored = SourceServer.start(15)) {
      SourceServer.restartAfterScript(restored, "cp -a \"$1\" \"$2/data\"", directory);
      try (SqlClient client = new SqlClient(restored.connect())) {
        client.execute(
            "CREATE TABLE lost AS SELECT generate_series(1, 50000) AS id; CREATE PUBLICATION lost FOR TABLE lost");
        convoy.execute(SourceServer.formatCreate("lost", restored));
        SourceServer.assertSameRows(client, convoy, "lost");
      }
      convoy.execute("ALTER SUBSCRIPTION lost DISABLE");
      SourceServer.restartAfterScript(
          restored, "find \"$1\" -mindepth 1 -delete && cp -aT \"$2/data\" \"$1\"", directory);
      try (SqlClient client = new SqlClient(restored.connect())) {
        String lsn = client.queryValue("SELECT pg_logical_emit_message(true, 'convoy', '')");
        KnownIssues.expectFailure(
            "wire-10",
            () -> convoy.assertFails("55000", "WAIT FOR SUBSCRIPTION lost LSN '" + lsn + "'"));
      }
    }
  }

  /** Local locks stop the subscriber in the first transaction, and then in the second. */
  @Test
  void showsPartitionThatWasAttachedAndDropped() throws Exception {
    // Otherwise the statistics would reveal the drop some seconds later.
    source.execute("SET track_counts = off");
    source.execute(
        """
        CREATE TABLE parts (id int) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF parts FOR VALUES IN (1);
        CREATE TABLE spare AS SELECT 2 AS id; CREATE TABLE total AS SELECT 0 AS n; CREATE TABLE barrier (id int);
        CREATE PUBLICATION parts FOR TABLE parts, total, barrier
        """);
    convoy.execute(SourceServer.formatCreate("parts", server));
    SourceServer.assertSameRows(source, convoy, "parts");
    source.execute("INSERT INTO barrier VALUES (1)");
    SourceServer.assertSameRows(source, convoy, "parts");
    SourceServer.waitForRow(
        source,
        "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'parts' AND confirmed_flush_lsn >= '%s'"
            .formatted(source.queryValue("SELECT pg_current_wal_lsn()")));
    convoy.execute("ALTER SUBSCRIPTION parts DISABLE");
    SourceServer.waitForRow(
        source, "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'parts' AND NOT active");
    source.execute(
        "ALTER TABLE parts ATTACH PARTITION spare DEFAULT; TRUNCATE total; INSERT INTO total VALUES (1)");
    source.execute(
        "DROP TABLE spare; TRUNCATE total; INSERT INTO total VALUES (0); INSERT INTO barrier VALUES (2)");
    try (SqlClient first = new SqlClient(cluster.connect(1));
        SqlClient second = new SqlClient(cluster.connect(1))) {
      first.execute("BEGIN; LOCK TABLE total");
      second.execute("BEGIN; LOCK TABLE barrier");
      convoy.execute("ALTER SUBSCRIPTION parts ENABLE");
      SourceServer.waitForLockRequest(convoy);
      // Exceeds the duration after which the subscriber commits.
      Thread.sleep(Duration.ofSeconds(1));
      first.execute("COMMIT");
      SourceServer.waitForRow(
          convoy, "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'barrier'::regclass");
      String isConsistent = convoy.queryValue("SELECT n = (SELECT count(*) FROM parts) FROM total");
      KnownIssues.expectFailure("N12", () -> assertThat(isConsistent).isEqualTo("t"));
    }
  }
}
