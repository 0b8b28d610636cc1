package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownSubscriptionIssueTest {
  private static TestCluster cluster;

  private ReferenceServer server;
  private SqlClient source;
  private SqlClient convoy;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(1, 2, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startSource() throws IOException, SQLException {
    server = SourceServer.start(15);
    source = new SqlClient(server.connect());
    convoy = new SqlClient(cluster.connect(1));
  }

  @AfterEach
  void stopSource() throws SQLException {
    try (ReferenceServer _ = server;
        SqlClient _ = source;
        SqlClient _ = convoy) {
      convoy.execute("DROP SUBSCRIPTION IF EXISTS feed");
      convoy.execute("DROP TABLE IF EXISTS t, barrier, own CASCADE; DROP TYPE IF EXISTS status");
    }
  }

  @Test
  void refreshesAfterADropAndASwapOfTables() throws Exception {
    source.execute(
        "CREATE TABLE t (id int); CREATE TABLE own (id int); CREATE PUBLICATION feed FOR ALL TABLES");
    convoy.execute(SourceServer.formatCreate("feed", server));
    SourceServer.assertSameRows(source, convoy, "feed");
    source.execute("DROP TABLE own; ALTER TABLE t RENAME TO own; CREATE TABLE t (id int)");
    SourceServer.waitForState(convoy, "feed", "state = 'failed'");
    KnownIssues.expectFailure(
        "interval-1",
        () ->
            assertThatCode(() -> convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION"))
                .doesNotThrowAnyException());
  }

  @ParameterizedTest
  @CsvSource({"connector-6, false", "interval-3, true"})
  void failsAtAChangeThatExceedsTheHeap(String issueId, boolean isCopied) throws Exception {
    source.execute("CREATE TABLE t (content bytea); CREATE PUBLICATION feed FOR TABLE t");
    String insertSql = "INSERT INTO t VALUES (convert_to(repeat('x', 105000000), 'UTF8'))";
    if (isCopied) {
      source.execute(insertSql);
    }
    try (TestCluster small = new TestCluster(1, 1, "--memory", "256m");
        SqlClient client = small.connectAs(1, "convoy")) {
      client.execute(SourceServer.formatCreate("feed", server));
      if (!isCopied) {
        SourceServer.assertSameRows(source, client, "feed");
        source.execute(insertSql);
      }
      SourceServer.waitForState(client, "feed", "last_error IS NOT NULL");
      String state = client.queryValue("SELECT state FROM convoy.subscriptions");
      KnownIssues.expectFailure(issueId, () -> assertThat(state).isEqualTo("failed"));
    }
  }

  /** The local lock stops the copy before its first row, and REINDEX before its end. */
  @Test
  void copiesNameOfRoleWithoutAccessToItsVersion() throws Exception {
    source.execute(
        """
        CREATE ROLE target; CREATE TABLE t AS SELECT 'target'::regrole AS v; CREATE TABLE barrier (v regrole PRIMARY KEY);
        CREATE PUBLICATION feed FOR TABLE t, barrier; CREATE USER reader REPLICATION; GRANT SELECT ON t, barrier TO reader
        """);
    convoy.execute(
        SourceServer.formatCreate("feed", server).replace("user=convoy", "user=reader")
            + " WITH (text_columns = 'v', enabled = false)");
    try (SqlClient local = new SqlClient(cluster.connect(1));
        SqlClient barrier = new SqlClient(server.connect())) {
      local.execute("BEGIN; LOCK TABLE t");
      convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
      SourceServer.waitForLockRequest(convoy);
      source.execute("ALTER ROLE target RENAME TO renamed");
      barrier.execute("BEGIN; REINDEX INDEX barrier_pkey");
      local.execute("COMMIT");
      SourceServer.waitForState(convoy, "feed", "copied_row_count = 1 AND copied_percent = 50");
      source.execute("ALTER ROLE renamed RENAME TO target");
    }
    SourceServer.assertSameRows(source, convoy, "feed");
    List<String> actual = convoy.queryRows("TABLE t");
    KnownIssues.expectFailure("wire-13", () -> assertThat(actual).containsExactly("target"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TABLE own (v status); CREATE INDEX ON t (id) WHERE status = 'open' | ALTER TYPE status RENAME VALUE 'done' TO 'closed'
          CREATE TABLE own (v status); CREATE VIEW report AS TABLE t | ALTER TYPE status RENAME VALUE 'done' TO 'closed'
          CREATE INDEX ON t (id) WHERE t.id > 0 | ALTER TABLE t RENAME TO renamed; INSERT INTO renamed VALUES (2)
          """)
  void followsRenameBesideLocalObject(String localSql, String changeSql) throws Exception {
    source.execute(
        "CREATE TYPE status AS ENUM ('open', 'done'); CREATE TABLE t AS SELECT 1 AS id, 'done'::status AS status; CREATE PUBLICATION feed FOR TABLE t");
    convoy.execute(SourceServer.formatCreate("feed", server));
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE t");
    convoy.execute(localSql);
    source.execute(changeSql);
    KnownIssues.expectFailure(
        "conduit-4", () -> SourceServer.assertSameRows(source, convoy, "feed"));
  }
}
