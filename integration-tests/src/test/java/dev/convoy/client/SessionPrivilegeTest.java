package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way to name or run an object needs the privileges of the current role, and no others. */
final class SessionPrivilegeTest {
  private static final String DENIED = "42501";

  private static TestCluster cluster;
  private SqlClient administrator;
  private SqlClient clerk;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 2);
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          """
          CREATE USER clerk; CREATE ROLE auditor; GRANT CREATE ON SCHEMA public TO clerk, auditor;
          CREATE SCHEMA closed;
          CREATE SEQUENCE closed.numbers; GRANT ALL ON SEQUENCE closed.numbers TO clerk;
          CREATE FUNCTION closed.get_rate() RETURNS integer LANGUAGE sql RETURN 7""");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openSessions() throws SQLException {
    administrator = cluster.connectAs(1, "convoy");
    clerk = cluster.connectAs(1, "clerk");
  }

  @AfterEach
  void closeSessions() throws SQLException {
    clerk.close();
    administrator.close();
  }

  @Test
  void refusesTheRoleNameNone() {
    administrator.assertFails("42939", "CREATE ROLE \"none\"");
  }

  @Test
  void appliesARevocationToThePrivilegeFunctionsOfAnOpenTransaction() throws SQLException {
    administrator.execute(
        """
        CREATE ROLE east; GRANT east TO clerk; CREATE TABLE tariffs (id integer, fee integer);
        GRANT UPDATE, SELECT (fee) ON tariffs TO clerk""");
    String sql =
        """
        SELECT pg_has_role('east', 'member')::text, has_table_privilege('tariffs', 'update')::text,
          has_column_privilege('tariffs', 'fee', 'select')::text""";
    clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    assertThat(clerk.queryValue(sql)).isEqualTo("true|true|true");
    administrator.execute("REVOKE east FROM clerk; REVOKE ALL ON tariffs FROM clerk");
    assertThat(clerk.queryValue(sql)).isEqualTo("false|false|false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP SUBSCRIPTION IF EXISTS feed", "COPY convoy.repository_requests FROM STDIN"})
  void refusesASuperusersStatementAfterSetRole(String sql) throws SQLException {
    administrator.execute("SET ROLE auditor");
    administrator.assertFails(DENIED, sql);
  }

  @Test
  void refusesAFunctionWithoutUsageInALaterWriteOfABatch() throws SQLException {
    clerk.execute("CREATE TABLE rates (rate integer)");
    try (Statement batch = clerk.connection().createStatement()) {
      batch.addBatch("INSERT INTO rates VALUES (1)");
      batch.addBatch("INSERT INTO rates VALUES (2)");
      batch.addBatch("INSERT INTO rates VALUES (closed.get_rate())");
      assertThatThrownBy(batch::executeBatch).hasMessageContaining("permission denied");
    }
    assertThat(clerk.queryRows("SELECT rate FROM rates WHERE rate = 7")).isEmpty();
  }

  @Test
  void needsNoUsageForTheSubqueryOfAPolicy() throws SQLException {
    administrator.execute(
        """
        CREATE TABLE closed.assignments AS SELECT 1 AS id;
        CREATE TABLE cases (id integer PRIMARY KEY); INSERT INTO cases VALUES (1), (2);
        ALTER TABLE cases ENABLE ROW LEVEL SECURITY;
        CREATE POLICY assigned ON cases USING (id IN (SELECT a.id FROM closed.assignments a));
        GRANT SELECT ON cases, closed.assignments TO clerk""");
    try (PreparedStatement query =
        clerk.connection().prepareStatement("SELECT id FROM cases WHERE id = ?")) {
      for (int id : new int[] {1, 2, 1, 2, 1}) {
        query.setInt(1, id);
        assertThat(SqlClient.readRows(query.executeQuery())).hasSize(2 - id);
      }
    }
    clerk.assertFails(DENIED, "TABLE closed.assignments");
  }

  @Test
  void hidesTheIndexOfAnotherSessionsTemporaryTable() throws SQLException {
    clerk.execute("CREATE TYPE color AS ENUM ('red')");
    administrator.execute("CREATE TEMPORARY TABLE paints (code integer, shade color)");
    administrator.execute("CREATE UNIQUE INDEX paints_code ON paints (code)");
    String schema =
        clerk.assertFails("2BP01", "DROP TYPE color").replaceAll("(?s).*(pg_temp_\\w+).*", "$1");
    assertThatThrownBy(() -> clerk.execute("DROP INDEX " + schema + ".paints_code"))
        .hasMessageContaining("does not exist");
    administrator.assertFails("23505", "INSERT INTO paints VALUES (1, 'red'), (1, 'red')");
  }

  @Test
  void refusesADefaultThatWouldCaptureStoredCalls() throws SQLException {
    String define = "CREATE OR REPLACE FUNCTION score(%s) RETURNS integer LANGUAGE sql RETURN %d";
    clerk.execute(define.formatted("a integer, b integer", 2));
    clerk.execute(define.formatted("a text, b integer", 3));
    administrator.execute(define.formatted("a integer", 1));
    administrator.execute("CREATE VIEW scores AS SELECT score(5)");
    clerk.assertFails("0A000", define.formatted("a integer, b integer DEFAULT 0", 2));
    clerk.execute(define.formatted("a text, b integer DEFAULT 0", 3));
    assertThat(administrator.queryValue("TABLE scores")).isEqualTo("1");
  }
}
