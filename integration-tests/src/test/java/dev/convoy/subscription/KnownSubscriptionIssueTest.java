package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.provider.ValueSource;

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
      convoy.execute("DROP TABLE IF EXISTS t, notes, own CASCADE; DROP TYPE IF EXISTS status");
      convoy.execute("DROP TYPE IF EXISTS status_old");
    }
  }

  @Test
  void copiesNameOfRoleThatIsRenamedDuringBothReads() throws Exception {
    source.execute("CREATE ROLE target");
    RevertedRenames renames = new RevertedRenames(server, cluster);
    renames.createSubscription("'target'::regrole");
    renames.renameDuringReads("ALTER ROLE %s RENAME TO %s", 2);
    SourceServer.assertSameRows(source, convoy, "feed");
    List<String> actual = convoy.queryRows("SELECT link FROM notes");
    KnownIssues.expectFailure("wire-13", () -> assertThat(actual).containsExactly("target"));
  }

  /** The local enum keeps its name while a local table shares it or the subscriber is disabled. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void separatesRenamedEnumFromNewEnumOfItsName(boolean isShared) throws Exception {
    String createSql =
        "CREATE TYPE status AS ENUM ('open', 'done'); CREATE TABLE %s AS SELECT 'done'::status AS v";
    source.execute(createSql.formatted("t") + "; CREATE PUBLICATION feed FOR ALL TABLES");
    convoy.execute(SourceServer.formatCreate("feed", server));
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE t");
    convoy.execute(isShared ? "CREATE TABLE own (v status)" : "ALTER SUBSCRIPTION feed DISABLE");
    source.execute("ALTER TYPE status RENAME TO status_old; " + createSql.formatted("notes"));
    convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION");
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
    source.execute("ALTER TYPE status ADD VALUE 'late'");
    SourceServer.assertSameRows(source, convoy, "feed", "SELECT enum_range(v)::text FROM notes");
    List<String> actual = convoy.queryRows("SELECT enum_range(v)::text FROM t");
    KnownIssues.expectFailure("refresh-1", () -> assertThat(actual).containsExactly("{open,done}"));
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
