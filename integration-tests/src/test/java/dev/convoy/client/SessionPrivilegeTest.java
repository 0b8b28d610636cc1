package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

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

  @Test
  void restoresNoValueThatViolatesTheDomainOfAnotherRole() throws Exception {
    administrator.execute(
        """
        CREATE DOMAIN tonnage AS integer CHECK (VALUE < 100);
        ALTER DOMAIN tonnage ADD CHECK (VALUE > 0) NOT VALID""");
    clerk.execute(
        """
        CREATE DOMAIN net_tonnage AS tonnage;
        ALTER DOMAIN net_tonnage ADD CHECK (VALUE > 5) NOT VALID;
        CREATE TABLE barges (gross tonnage, net net_tonnage);
        SET convoy.restore_mode = mark""");
    CopyManager copier = clerk.connection().unwrap(PGConnection.class).getCopyAPI();
    copier.copyIn("COPY barges FROM STDIN", new StringReader(""));
    for (String row : List.of("500,10", "10,500")) {
      assertThatThrownBy(
              () -> copier.copyIn("COPY barges FROM STDIN (FORMAT csv)", new StringReader(row)))
          .hasFieldOrPropertyWithValue("SQLState", "23514");
    }
    clerk.execute("DROP TABLE barges");
  }

  @Test
  void restoresNoNullInItsOwnNotNullDomain() throws Exception {
    clerk.execute(
        """
        CREATE DOMAIN draught AS integer NOT NULL; ALTER DOMAIN draught ADD CHECK (true) NOT VALID;
        CREATE TABLE tugs (draught draught); SET convoy.restore_mode = mark""");
    CopyManager copier = clerk.connection().unwrap(PGConnection.class).getCopyAPI();
    copier.copyIn("COPY tugs FROM STDIN", new StringReader(""));
    assertThatThrownBy(() -> copier.copyIn("COPY tugs FROM STDIN", new StringReader("\\N\n")))
        .hasMessageContaining("does not allow null values");
    clerk.execute("DROP TABLE tugs");
  }

  @Test
  void refusesToActWithTheKeyOfAnotherSession() throws SQLException {
    String key = administrator.queryValue("SELECT convoy_session_key()");
    clerk.assertFails(DENIED, "SELECT convoy_call('%s', 'retain_snapshot', 5)".formatted(key));
    clerk.assertFails(
        DENIED, "SELECT convoy_sequence('%s', 'setval', 'closed.numbers', 9, true)".formatted(key));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP SUBSCRIPTION IF EXISTS feed", "COPY convoy.repository_requests FROM STDIN"})
  void refusesASuperusersStatementAfterSetRole(String sql) throws SQLException {
    administrator.execute("SET ROLE auditor");
    administrator.assertFails(DENIED, sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT nextval('closed.numbers')",
        "SELECT setval('closed.' || 'numbers', 3)",
        "CREATE TABLE numbered (id bigint DEFAULT nextval('closed.numbers'))",
        "PREPARE rated(integer) AS SELECT $1; EXECUTE rated(closed.get_rate())"
      })
  void refusesANameInASchemaWithoutUsage(String sql) {
    clerk.assertFails(DENIED, sql);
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
  void usesTheSequencesOfDefaultsAndViewsAsPostgresDoes() throws SQLException {
    administrator.execute(
        """
        CREATE TABLE claims (id integer GENERATED ALWAYS AS IDENTITY,
          number bigint DEFAULT nextval('closed.numbers'), reason text);
        CREATE VIEW last_claim AS SELECT last_value FROM claims_id_seq;
        GRANT INSERT (reason) ON claims TO clerk; GRANT SELECT ON last_claim TO clerk""");
    clerk.execute("INSERT INTO claims (reason) VALUES ('lost'), ('late')");
    assertThat(clerk.queryValue("TABLE last_claim")).isEqualTo("2");
    administrator.execute("GRANT INSERT ON claims TO clerk");
    clerk.assertFails(DENIED, "SELECT nextval('claims_id_seq')");
    clerk.assertFails(DENIED, "TABLE claims_id_seq");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE draft",
        "SELECT total FROM pg_temp.draft",
        "INSERT INTO draft VALUES (2)",
        "TRUNCATE draft",
        "ALTER TABLE draft ADD note text",
        "DROP TABLE draft"
      })
  void keepsATemporaryTableFromAnotherRoleOfItsSession(String sql) throws SQLException {
    administrator.execute("SET ROLE clerk; CREATE TEMPORARY TABLE draft AS SELECT 1 AS total");
    administrator.execute("SET ROLE auditor");
    administrator.assertFails(DENIED, sql);
    administrator.execute("SET ROLE clerk; " + sql);
  }

  @Test
  void grantsPrivilegesOnATemporaryTable() throws SQLException {
    administrator.execute("CREATE TEMPORARY TABLE draft AS SELECT 1 AS total");
    administrator.execute("GRANT SELECT ON draft TO auditor; SET ROLE auditor");
    assertThat(administrator.queryValue("TABLE draft")).isEqualTo("1");
  }

  @Test
  void reportsTheOwnerAndPrivilegesOfATemporaryTable() throws SQLException {
    administrator.execute(
        """
        SET ROLE clerk; CREATE TEMPORARY TABLE draft (id serial PRIMARY KEY, total integer);
        GRANT INSERT, UPDATE (total) ON draft TO auditor; SET ROLE auditor""");
    assertThat(
            administrator.queryRows(
                "SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relnamespace = pg_my_temp_schema()"))
        .containsExactly("clerk", "clerk", "clerk");
    assertThat(
            administrator.queryValue(
                """
                SELECT has_table_privilege('draft', 'SELECT')::text, has_table_privilege('draft', 'INSERT')::text,
                  has_table_privilege('clerk', 'draft', 'SELECT')::text, has_column_privilege('draft', 'total', 'UPDATE')::text,
                  has_sequence_privilege('draft_id_seq', 'USAGE')::text"""))
        .isEqualTo("false|true|true|true|false");
    assertThat(
            administrator.queryRows(
                "SELECT grantor, privilege_type FROM information_schema.table_privileges WHERE table_name = 'draft'"))
        .containsExactly("clerk|INSERT");
    administrator.assertFails(DENIED, "SELECT nextval('draft_id_seq')");
    administrator.execute("SET ROLE clerk; GRANT USAGE ON SEQUENCE draft_id_seq TO auditor");
    administrator.execute("SET ROLE auditor; INSERT INTO draft (total) VALUES (1)");
  }

  @Test
  void reassignsAndDropsOwnedTemporaryTables() throws SQLException {
    administrator.execute(
        """
        CREATE ROLE first_planner; CREATE ROLE next_planner; SET ROLE first_planner;
        CREATE TEMPORARY TABLE tours (id serial); CREATE INDEX tours_id ON tours (id);
        RESET ROLE; CREATE TEMPORARY TABLE stops (id integer); GRANT SELECT ON stops TO next_planner;
        REASSIGN OWNED BY first_planner TO next_planner; SET ROLE next_planner;
        INSERT INTO tours DEFAULT VALUES; SET ROLE first_planner""");
    administrator.assertFails(DENIED, "TABLE tours");
    administrator.execute("RESET ROLE; DROP OWNED BY next_planner; SET ROLE next_planner");
    administrator.assertFails("42P01", "TABLE tours");
    administrator.assertFails(DENIED, "TABLE stops");
    administrator.execute(
        "CREATE TEMPORARY TABLE tours (id integer); CREATE INDEX tours_id ON tours (id)");
  }

  /** rename-7: access control lists name their roles. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP OWNED BY load_reader",
        "DROP OWNED BY load_reader; DROP ROLE load_reader; CREATE ROLE load_reader"
      })
  void revokesThePrivilegesOnTheTemporaryTablesOfOtherSessions(String sql) throws SQLException {
    administrator.execute(
        """
        DROP ROLE IF EXISTS load_reader; CREATE ROLE load_reader;
        CREATE TEMPORARY TABLE loads (id integer); INSERT INTO loads VALUES (1);
        GRANT SELECT ON loads TO load_reader""");
    try (SqlClient other = cluster.connectAs(1, "convoy")) {
      other.execute(sql);
    }
    assertThat(administrator.queryValue("TABLE loads")).isEqualTo("1");
    administrator.execute("SET ROLE load_reader");
    administrator.assertFails(DENIED, "TABLE loads");
  }

  @Test
  void givesANewRoleNoTemporaryTableOfADroppedOne() throws SQLException {
    administrator.execute("CREATE ROLE load_owner");
    administrator.execute(
        "SET ROLE load_owner; CREATE TEMPORARY TABLE loads (id integer); RESET ROLE");
    try (SqlClient other = cluster.connectAs(1, "convoy")) {
      other.execute("DROP OWNED BY load_owner; DROP ROLE load_owner; CREATE ROLE load_owner");
    }
    administrator.execute("SET ROLE load_owner");
    administrator.assertFails(DENIED, "TABLE loads");
  }

  /** queue-3. */
  @Test
  void replacesATemporaryTableThatHasLostItsOwner() throws SQLException {
    administrator.execute("CREATE ROLE stager");
    try (SqlClient other = cluster.connectAs(1, "convoy")) {
      other.execute("CREATE TEMPORARY TABLE rates (id integer)");
      other.execute("SET ROLE stager; CREATE TEMPORARY TABLE staging (id serial)");
      administrator.execute("DROP OWNED BY stager");
      other.assertFails(DENIED, "DROP TABLE rates");
      other.execute("DROP TABLE IF EXISTS staging; CREATE TEMPORARY TABLE staging (id serial)");
      assertThat(other.queryValue("INSERT INTO staging DEFAULT VALUES RETURNING id"))
          .isEqualTo("1");
    }
  }

  /** capacity-2. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET ROLE loader; CREATE TEMPORARY TABLE loads (id integer); RESET ROLE",
        "CREATE TEMPORARY TABLE loads (id integer); GRANT SELECT ON loads TO loader"
      })
  void dropsARoleOnlyAfterTheSessionOfItsTemporaryTable(String sql) throws SQLException {
    administrator.execute("CREATE ROLE loader");
    try (SqlClient other = cluster.connectAs(1, "convoy")) {
      other.execute(sql);
      other.assertFails("2BP01", "DROP ROLE loader");
      administrator.assertFails("2BP01", "DROP ROLE loader");
    }
    administrator.execute("DROP ROLE loader");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISCARD TEMP", "DISCARD ALL", "session end"})
  @Timeout(30)
  void dropsTemporaryTablesThatShareASequence(String action) throws Exception {
    clerk.execute(
        """
        CREATE TEMPORARY TABLE shared_loads (id serial PRIMARY KEY);
        CREATE TEMPORARY TABLE shared_copies (LIKE shared_loads INCLUDING ALL)""");
    if (action.startsWith("DISCARD")) {
      clerk.execute(action);
    } else {
      clerk.close();
    }
    while (!administrator
        .queryRows("SELECT 1 FROM convoy.temporary_tables WHERE name LIKE 'shared%'")
        .isEmpty()) {
      Thread.sleep(20);
    }
  }

  @Test
  void checksThePrivilegeOfLastval() throws SQLException {
    administrator.execute("SELECT nextval('closed.numbers'); SET ROLE auditor");
    administrator.assertFails(DENIED, "SELECT lastval()");
    administrator.execute("SET ROLE clerk; SELECT lastval()");
  }

  @Test
  void keepsATemporaryTableFromTheRefreshOfAnotherRolesView() throws SQLException {
    clerk.execute(
        """
        CREATE TABLE totals AS SELECT 1 AS total;
        CREATE FUNCTION read_total() RETURNS integer LANGUAGE sql AS 'SELECT total FROM totals';
        CREATE MATERIALIZED VIEW last_total AS SELECT read_total()""");
    administrator.execute("CREATE TEMPORARY TABLE totals AS SELECT 99 AS total");
    administrator.assertFails(DENIED, "REFRESH MATERIALIZED VIEW last_total");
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
  void keepsStoredCallsWhenAnOverloadGetsADefault() throws SQLException {
    String define = "CREATE OR REPLACE FUNCTION score(%s) RETURNS integer LANGUAGE sql RETURN %d";
    clerk.execute(define.formatted("a integer, b integer", 2));
    clerk.execute(define.formatted("a text, b integer", 3));
    administrator.execute(define.formatted("a integer", 1));
    administrator.execute("CREATE VIEW scores AS SELECT score(5)");
    clerk.execute(define.formatted("a integer, b integer DEFAULT 0", 2));
    clerk.execute(define.formatted("a text, b integer DEFAULT 0", 3));
    assertThat(administrator.queryValue("TABLE scores")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "note::integer > 0"})
  void hidesTheRowsOfATableThatACascadeRewrites(String body) throws SQLException {
    String define =
        "CREATE OR REPLACE FUNCTION is_valid(note text) RETURNS boolean LANGUAGE sql RETURN ";
    administrator.execute("DROP TABLE IF EXISTS files; DROP DOMAIN IF EXISTS file_code");
    clerk.execute("CREATE DOMAIN file_code AS integer; " + define + "true");
    administrator.execute(
        """
        CREATE TABLE files (code file_code PRIMARY KEY, note text CHECK (is_valid(note)));
        INSERT INTO files VALUES (1, 'confidential')""");
    clerk.execute(define + body);
    assertThatThrownBy(() -> clerk.execute("DROP DOMAIN file_code CASCADE"))
        .hasMessageNotContaining("confidential");
  }

  @ParameterizedTest
  @ValueSource(strings = {"setval('closed.numbers', 500) > 0", "pg_cancel_backend(-1)"})
  void refusesAConditionWhoseFunctionHasGainedASideEffect(String body) throws SQLException {
    String define = "CREATE OR REPLACE FUNCTION is_open() RETURNS boolean LANGUAGE sql RETURN ";
    administrator.execute(
        "DROP TABLE IF EXISTS gates, doors; "
            + define
            + """
            true; CREATE TABLE gates (id integer CHECK (id > 0 AND is_open()));
            CREATE TABLE doors (id integer); GRANT SELECT ON doors TO clerk;
            ALTER TABLE doors ENABLE ROW LEVEL SECURITY; CREATE POLICY opened ON doors USING (is_open())""");
    administrator.execute(define + body);
    administrator.assertFails("0A000", "INSERT INTO gates VALUES (1)");
    clerk.assertFails("0A000", "TABLE doors");
  }
}
