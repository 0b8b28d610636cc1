package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Statements of an open transaction beside schema, privilege and role changes. Has its own cluster,
 * because some statements affect all tables. Anna may create tables.
 */
class SchemaRaceTest {
  private static final String BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  private static TestCluster cluster;

  private SqlClient administrator;
  private SqlClient otherAdministrator;
  private SqlClient anna;
  private SqlClient otherAnna;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createRoles() throws SQLException {
    administrator = cluster.connectAs(1, "convoy");
    otherAdministrator = cluster.connectAs(1, "convoy");
    administrator.execute(
        """
        CREATE ROLE authors; GRANT CREATE ON SCHEMA public TO authors; CREATE USER anna IN ROLE authors; CREATE USER ben;
        CREATE TABLE salaries (id integer PRIMARY KEY, amount integer); INSERT INTO salaries VALUES (1, 10)""");
    anna = cluster.connectAs(1, "anna");
    otherAnna = cluster.connectAs(1, "anna");
  }

  @AfterEach
  void dropRoles() throws SQLException {
    for (SqlClient client : List.of(anna, otherAnna, administrator, otherAdministrator)) {
      client.close();
    }
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "DROP OWNED BY anna, authors, convoy CASCADE; DROP ROLE IF EXISTS anna, ben, authors");
    }
  }

  @Test
  void refusesAGrantOnAViewThatIsDroppedSinceTheSnapshot() throws SQLException {
    anna.execute("CREATE VIEW report AS SELECT 1");
    otherAnna.execute(BEGIN_SNAPSHOT);
    anna.execute("DROP VIEW report");
    otherAnna.assertFails("42P01", "GRANT SELECT ON report TO anna");
  }

  @Test
  void reassignsOnlyTheTableThatTheRoleOwned() throws SQLException {
    administrator.execute("DROP TABLE salaries");
    otherAnna.execute(BEGIN_SNAPSHOT);
    anna.execute("CREATE TABLE salaries (id integer)");
    otherAnna.execute("REASSIGN OWNED BY anna TO anna");
    anna.execute("DROP TABLE salaries");
    administrator.execute("CREATE TABLE salaries (id integer)");
    anna.assertFails("42501", "TABLE salaries");
    otherAnna.assertFails("40001", "COMMIT");
    anna.assertFails("42501", "TABLE salaries");
  }

  @Test
  void failsTheReassignmentOfATableThatIsReplacedSinceTheSnapshot() throws SQLException {
    otherAnna.execute(BEGIN_SNAPSHOT);
    administrator.execute("DROP TABLE salaries");
    anna.execute("CREATE TABLE salaries (id integer)");
    otherAnna.assertFails("40001", "REASSIGN OWNED BY anna TO anna");
  }

  @Test
  void dropsOnlyTheTableThatTheRoleOwned() throws SQLException {
    otherAnna.execute(BEGIN_SNAPSHOT);
    administrator.execute("ALTER TABLE salaries RENAME TO old_salaries");
    anna.execute("CREATE TABLE salaries (id integer)");
    otherAnna.assertFails("40001", "DROP OWNED BY anna");
  }

  @Test
  void failsAGrantWhoseTableLosesItsName() throws SQLException {
    otherAdministrator.execute("BEGIN; GRANT SELECT ON salaries TO anna");
    administrator.execute(
        "ALTER TABLE salaries RENAME TO old_salaries; CREATE TABLE salaries (id integer)");
    otherAdministrator.assertFails("40001", "COMMIT");
    anna.assertFails("42501", "TABLE salaries");
  }

  @Test
  void failsAGrantOnANameThatTheSnapshotGivesAnotherTable() throws SQLException {
    otherAdministrator.execute(BEGIN_SNAPSHOT);
    administrator.execute(
        "ALTER TABLE salaries RENAME TO old_salaries; CREATE TABLE salaries (id integer)");
    otherAdministrator.assertFails("40001", "GRANT SELECT ON salaries TO anna");
  }

  @Test
  void commitsAChangeOfAllTablesBesideNewRelations() throws SQLException {
    otherAdministrator.execute(
        "BEGIN; REVOKE ALL ON ALL TABLES IN SCHEMA public FROM anna; GRANT SELECT ON ALL TABLES IN SCHEMA public TO ben");
    anna.execute("CREATE VIEW report AS SELECT 1");
    otherAdministrator.execute("COMMIT");
    assertThat(anna.queryValue("SELECT has_table_privilege('ben', 'salaries', 'SELECT')"))
        .isEqualTo("t");
  }

  @Test
  void failsAChangeOfDefaultAndCurrentPrivilegesThatMissesANewTable() throws SQLException {
    otherAdministrator.execute(
        "BEGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ben; GRANT SELECT ON ALL TABLES IN SCHEMA public TO ben");
    administrator.execute("CREATE TABLE rates (id integer)");
    otherAdministrator.assertFails("40001", "COMMIT");
  }

  @Test
  void repeatsThePreconditionsThatARollbackHasDiscarded() throws SQLException {
    otherAdministrator.execute(
        "BEGIN; SAVEPOINT start; GRANT SELECT ON salaries TO ben; ROLLBACK TO start; GRANT SELECT ON salaries TO ben");
    administrator.execute("DROP ROLE ben");
    otherAdministrator.assertFails("40001", "COMMIT");
  }

  @Test
  void commitsAGrantBesideChangesThatKeepTheTable() throws SQLException {
    otherAdministrator.execute("BEGIN; GRANT SELECT ON salaries TO anna");
    administrator.execute(
        "TRUNCATE salaries; ALTER TABLE salaries ALTER amount SET NOT NULL, ADD note text; CREATE TABLE other (id integer)");
    otherAdministrator.execute("COMMIT");
    assertThat(anna.queryRows("TABLE salaries")).isEmpty();
  }

  @Test
  void revokesOnTablesThatAreNewerThanTheSnapshot() throws SQLException {
    for (String sql :
        List.of("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM anna", "DROP OWNED BY anna")) {
      otherAdministrator.execute(BEGIN_SNAPSHOT);
      administrator.execute("CREATE TABLE rates (id integer); GRANT SELECT ON rates TO anna");
      otherAdministrator.execute(sql + "; TABLE salaries; COMMIT");
      anna.assertFails("42501", "TABLE rates");
      administrator.execute("DROP TABLE rates");
    }
  }

  @Test
  void keepsARoleWithAPrivilegeThatIsNewerThanTheSnapshot() throws SQLException {
    otherAdministrator.execute(BEGIN_SNAPSHOT);
    administrator.execute("CREATE TABLE rates (id integer); GRANT SELECT ON rates TO ben");
    otherAdministrator.assertFails("2BP01", "DROP ROLE ben");
  }

  @Test
  void detectsAConcurrentGrantAfterItsOwnGrant() throws SQLException {
    otherAdministrator.execute(
        "BEGIN; GRANT SELECT ON salaries TO ben; DROP OWNED BY ben; DROP ROLE ben");
    administrator.execute("CREATE TABLE rates (id integer); GRANT SELECT ON rates TO ben");
    otherAdministrator.assertFails("40001", "COMMIT");
  }

  @Test
  void followsATableThroughARenameToItsNewestPrivileges() throws SQLException {
    administrator.execute("GRANT ALL ON salaries TO anna");
    anna.execute(BEGIN_SNAPSHOT);
    administrator.execute("ALTER TABLE salaries RENAME TO old_salaries; TRUNCATE old_salaries");
    assertThat(anna.queryValue("TABLE salaries")).isEqualTo("1|10");
    administrator.execute(
        "REVOKE ALL ON old_salaries FROM anna; CREATE TABLE salaries (id integer); GRANT ALL ON salaries TO anna");
    anna.assertFails("42501", "TABLE salaries");
  }

  @Test
  void deniesATableThatIsDroppedSinceTheSnapshot() throws SQLException {
    administrator.execute("GRANT ALL ON salaries TO anna");
    anna.execute(BEGIN_SNAPSHOT);
    otherAdministrator.execute(BEGIN_SNAPSHOT);
    administrator.execute("REVOKE ALL ON salaries FROM anna");
    administrator.execute("DROP TABLE salaries");
    anna.assertFails("40001", "TABLE salaries");
    assertThat(otherAdministrator.queryValue("TABLE salaries")).isEqualTo("1|10");
  }

  @Test
  void keepsThePrivilegesOfARetainedSnapshot() throws SQLException {
    administrator.execute(
        "GRANT SELECT ON salaries TO anna; CREATE VIEW report AS TABLE salaries; ALTER TABLE report OWNER TO anna");
    administrator.execute("SELECT convoy_retain_snapshot(1)");
    administrator.execute(
        "DROP TABLE salaries CASCADE; CREATE TABLE salaries (id integer); GRANT SELECT ON salaries TO ben");
    otherAdministrator.execute("SET convoy.snapshot_id = 1");
    assertThat(
            otherAdministrator.queryValue(
                "SELECT definition FROM convoy.definitions WHERE kind = 'privileges' AND name = 'salaries'"))
        .contains("TO \"anna\"")
        .doesNotContain("ben");
    assertThat(otherAdministrator.queryValue("TABLE report")).isEqualTo("1|10");
    administrator.execute("SELECT convoy_release_snapshot(1)");
  }

  @Test
  void readsADroppedColumnInARetainedSnapshot() throws SQLException {
    administrator.execute(
        "CREATE TABLE shipments AS SELECT g AS id, g % 50 AS lane, 's' || g AS note, g % 100 AS cost FROM generate_series(1, 9000) g");
    String query = "SELECT count(*) FROM shipments WHERE lane > 2 AND note > 's' AND cost > 5";
    String expected = administrator.queryValue(query);
    administrator.execute("SELECT convoy_retain_snapshot(3)");
    administrator.execute("ALTER TABLE shipments DROP note");
    administrator.execute("ANALYZE shipments");
    otherAdministrator.execute("SET convoy.snapshot_id = 3");
    assertThat(otherAdministrator.queryValue(query)).isEqualTo(expected);
    administrator.execute("SELECT convoy_release_snapshot(3)");
  }

  @Test
  void deniesARetainedSnapshotToAFormerSuperuser() throws SQLException {
    administrator.execute("ALTER ROLE anna SUPERUSER");
    administrator.execute("SELECT convoy_retain_snapshot(2)");
    anna.execute("SET convoy.snapshot_id = 2; BEGIN; TABLE salaries");
    administrator.execute("ALTER ROLE anna NOSUPERUSER");
    anna.assertFails("42501", "TABLE salaries");
    administrator.execute("SELECT convoy_release_snapshot(2)");
  }

  @Test
  void readsAViewOnlyIfItsNewestOwnerMay() throws SQLException {
    administrator.execute("CREATE VIEW report AS TABLE salaries; GRANT SELECT ON report TO anna");
    anna.execute(BEGIN_SNAPSHOT);
    administrator.execute("ALTER TABLE report OWNER TO ben");
    anna.assertFails("42501", "TABLE report");
  }

  @Test
  void serializesAViewAndAChangeOfItsTable() throws SQLException {
    String createView = "CREATE VIEW report AS TABLE rates";
    String reset =
        "DROP TABLE IF EXISTS rates, old_rates CASCADE; CREATE TABLE rates (id integer, price integer)";
    String definitions = "SELECT kind, name, definition FROM convoy.definitions ORDER BY 1, 2";
    for (String change :
        List.of(
            "ALTER TABLE rates ADD secret integer",
            "ALTER TABLE rates DROP price, ADD discount integer",
            "ALTER TABLE rates RENAME TO old_rates; CREATE TABLE rates (id integer, price integer)",
            "DROP TABLE rates")) {
      for (List<String> order : List.of(List.of(createView, change), List.of(change, createView))) {
        administrator.execute(reset + ";" + order.getFirst());
        String serialState =
            PendingStatement.start(administrator, order.getLast(), otherAdministrator)
                .awaitSqlState();
        List<String> serialDefinitions = administrator.queryRows(definitions);
        administrator.execute(reset);
        otherAdministrator.execute("BEGIN; " + order.getFirst());
        assertThat(
                PendingStatement.runAfterWait(
                    administrator, order.getLast(), otherAdministrator, "COMMIT"))
            .isEqualTo(serialState);
        assertThat(administrator.queryRows(definitions)).isEqualTo(serialDefinitions);
      }
    }
  }

  @Test
  void keepsTheTableOfAnUncommittedView() throws SQLException {
    otherAdministrator.execute("BEGIN; CREATE VIEW report AS TABLE salaries");
    PendingStatement change =
        PendingStatement.assertWaits(
            administrator,
            "ALTER TABLE salaries DROP amount, ADD bonus integer",
            otherAdministrator);
    assertThat(otherAdministrator.queryValue("TABLE report")).isEqualTo("1|10");
    otherAdministrator.execute("ROLLBACK");
    change.awaitSuccess();
  }

  @Test
  void delaysAChangeThatWouldHideTheWritesOfATransaction() throws SQLException {
    for (String change :
        List.of(
            "ALTER TABLE salaries ALTER amount SET NOT NULL",
            "TRUNCATE salaries",
            "DROP TABLE salaries; CREATE TABLE salaries (id integer, amount integer)")) {
      otherAdministrator.execute("BEGIN; SAVEPOINT start; INSERT INTO salaries VALUES (2, 20)");
      PendingStatement pending =
          PendingStatement.assertWaits(administrator, change, otherAdministrator);
      assertThat(otherAdministrator.queryRows("TABLE salaries")).contains("2|20");
      otherAdministrator.execute("ROLLBACK TO start");
      pending.awaitSuccess();
      otherAdministrator.execute("TABLE salaries; COMMIT");
    }
  }

  @Test
  void continuesAfterATransactionReplacesATableThatItHasWritten() throws SQLException {
    otherAdministrator.execute(
        """
        BEGIN; INSERT INTO salaries VALUES (2, 20); ALTER TABLE salaries ALTER amount SET NOT NULL;
        INSERT INTO salaries VALUES (3, 30)""");
    administrator.execute("CREATE TABLE other (id integer)");
    assertThat(otherAdministrator.queryValue("SELECT sum(amount) FROM salaries")).isEqualTo("60");
    otherAdministrator.execute("COMMIT");
  }
}
