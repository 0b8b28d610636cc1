package dev.convoy.subscription;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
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
      convoy.execute("DROP TABLE IF EXISTS t, own CASCADE; DROP TYPE IF EXISTS status");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TABLE own (v status); CREATE INDEX ON t (id) WHERE status = 'open' | ALTER TYPE status RENAME VALUE 'done' TO 'closed'
          CREATE TABLE own (v status); CREATE VIEW report AS TABLE t | ALTER TYPE status RENAME VALUE 'done' TO 'closed'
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
