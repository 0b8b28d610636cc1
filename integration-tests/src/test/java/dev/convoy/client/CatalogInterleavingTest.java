package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Runs each schema, privilege and role statement in an open transaction beside each other one, and
 * compares the resulting catalog with the serial orders of those that committed.
 *
 * <p>No session sees another's uncommitted changes, and a lock timeout ends each wait for them. So
 * interleavings differ only in where the other transactions commit: before the open one's snapshot,
 * between that and its statement, or between its statement and its commit. Those in which the open
 * one commits first are covered by the pair in the other order.
 */
class CatalogInterleavingTest {
  private static final String ADMINISTRATOR = "convoy";
  private static final String ANNA = "anna";

  /** A default tells tables of one name apart, and a connection limit roles. */
  private static final String SETUP =
      """
      REASSIGN OWNED BY staff TO anna; DROP OWNED BY anna, ben, convoy CASCADE;
      DROP ROLE ben; CREATE ROLE ben; GRANT staff TO anna;
      CREATE TABLE pay (id integer DEFAULT 1, amount integer);
      CREATE VIEW report AS SELECT 1 AS id; ALTER TABLE report OWNER TO anna""";

  private static final String STATE_QUERY =
      """
      SELECT concat_ws(' ', kind, name, definition) FROM convoy.definitions
      UNION ALL SELECT concat_ws(' ', object_kind, object_name, owner_name, grantee_name, privileges)
        FROM convoy.privileges WHERE grantee_name !~ '_all_'
      UNION ALL SELECT concat_ws(' ', member_name, role_name) FROM convoy.role_memberships""";

  private record Change(String userName, String sql) {}

  private static final List<Change> CHANGES =
      Stream.concat(
              Stream.of(
                      // The query ties the change to the first table pay in every serial order.
                      "SELECT amount FROM pay; GRANT SELECT ON pay TO ben",
                      "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ben",
                      "ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM ben; REVOKE ALL ON ALL TABLES IN SCHEMA public FROM ben",
                      "ALTER TABLE report OWNER TO ben",
                      "DROP OWNED BY ben; DROP ROLE ben; CREATE ROLE ben CONNECTION LIMIT 2",
                      "GRANT ben TO anna",
                      "REVOKE staff FROM anna",
                      "CREATE TABLE extra (id integer); GRANT SELECT ON extra TO ben",
                      "DROP TABLE pay",
                      "ALTER TABLE pay RENAME TO old_pay; CREATE TABLE pay (id integer DEFAULT 2)",
                      "ALTER TABLE pay ADD bonus integer",
                      "CREATE VIEW payroll AS TABLE pay")
                  .map(sql -> new Change(ADMINISTRATOR, sql)),
              Stream.of(
                      "GRANT SELECT ON report TO ben",
                      "CREATE OR REPLACE VIEW report AS SELECT id FROM pay",
                      "CREATE TABLE extra (id integer DEFAULT 3)",
                      "REASSIGN OWNED BY anna TO staff",
                      "DROP OWNED BY anna")
                  .map(sql -> new Change(ANNA, sql)))
          .toList();

  /** Sequences of transactions that pass a name from one relation to another. */
  private static final List<List<Change>> SEQUENCES =
      List.of(
          List.of(
              new Change(ANNA, "DROP VIEW report"),
              new Change(ANNA, "CREATE VIEW report AS SELECT amount AS id FROM pay")),
          List.of(
              new Change(ANNA, "DROP VIEW report"),
              new Change(ADMINISTRATOR, "CREATE TABLE report (id integer DEFAULT 4)")),
          List.of(
              new Change(
                  ADMINISTRATOR,
                  "DROP TABLE pay; CREATE TABLE pay (id integer DEFAULT 5); ALTER TABLE pay OWNER TO anna"),
              new Change(
                  ADMINISTRATOR, "DROP TABLE pay; CREATE TABLE pay (id integer DEFAULT 6)")));

  /**
   * {@code open} takes its snapshot after {@code snapshotIndex} of {@code others}, runs after
   * {@code statementIndex} of them, and commits after all.
   */
  private record Interleaving(
      Change open,
      String isolationLevel,
      List<Change> others,
      int snapshotIndex,
      int statementIndex) {}

  private static TestCluster cluster;

  private final Map<String, SqlClient> openSessions = new HashMap<>();
  private final Map<String, SqlClient> otherSessions = new HashMap<>();

  /** The catalog after each serial order, or nothing if one of its changes fails. */
  private final Map<List<Change>, Optional<List<String>>> serialStates = new HashMap<>();

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 1, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void leavesTheCatalogOfASerialOrder() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, ADMINISTRATOR)) {
      client.execute(
          "CREATE ROLE staff; GRANT CREATE ON SCHEMA public TO staff; CREATE USER anna; CREATE ROLE ben");
    }
    for (String userName : List.of(ADMINISTRATOR, ANNA)) {
      openSessions.put(userName, cluster.connectAs(1, userName));
      otherSessions.put(userName, cluster.connectAs(1, userName));
    }
    List<String> violations = new ArrayList<>();
    int overlapCount = 0;
    List<Interleaving> interleavings = listInterleavings();
    for (Interleaving interleaving : interleavings) {
      List<Change> committed = new ArrayList<>();
      if (!runInterleaving(interleaving, committed)) {
        continue;
      }
      overlapCount += committed.isEmpty() ? 0 : 1;
      List<String> state = readState();
      if (!hasSerialOrder(interleaving.open(), committed, state)) {
        violations.add(interleaving + " gives " + state);
      }
    }
    assertThat(violations).isEmpty();
    assertThat(overlapCount)
        .as("interleavings in which both sides commit")
        .isGreaterThan(interleavings.size() / 2);
  }

  private static List<Interleaving> listInterleavings() {
    List<Interleaving> interleavings = new ArrayList<>();
    for (Change open : CHANGES) {
      for (List<Change> others :
          Stream.concat(CHANGES.stream().map(List::of), SEQUENCES.stream()).toList()) {
        for (int snapshotIndex = 0; snapshotIndex < others.size(); snapshotIndex++) {
          interleavings.add(
              new Interleaving(open, "READ COMMITTED", others, snapshotIndex, snapshotIndex));
          for (int index = snapshotIndex; index <= others.size(); index++) {
            interleavings.add(
                new Interleaving(open, "REPEATABLE READ", others, snapshotIndex, index));
          }
        }
      }
    }
    return interleavings;
  }

  /**
   * Returns whether the open transaction committed, and adds the others that did to {@code
   * committed}.
   */
  private boolean runInterleaving(Interleaving interleaving, List<Change> committed)
      throws SQLException {
    resetCatalog();
    SqlClient session = openSessions.get(interleaving.open().userName());
    List<Change> others = interleaving.others();
    runChanges(others.subList(0, interleaving.snapshotIndex()), committed);
    session.execute("BEGIN ISOLATION LEVEL " + interleaving.isolationLevel() + "; SELECT 1");
    runChanges(
        others.subList(interleaving.snapshotIndex(), interleaving.statementIndex()), committed);
    if (!tryStatement(session, interleaving.open().sql())) {
      session.execute("ROLLBACK");
      return false;
    }
    setLockTimeout(1);
    runChanges(others.subList(interleaving.statementIndex(), others.size()), committed);
    setLockTimeout(0);
    // The node first checks a commit against the last schema that it has read.
    otherSessions.get(ADMINISTRATOR).execute("SELECT 1");
    return tryStatement(session, "COMMIT");
  }

  private boolean hasSerialOrder(Change open, List<Change> committed, List<String> state)
      throws SQLException {
    for (int index = committed.size(); index >= 0; index--) {
      List<Change> order = new ArrayList<>(committed);
      order.add(index, open);
      if (!serialStates.containsKey(order)) {
        resetCatalog();
        List<Change> successes = new ArrayList<>();
        runChanges(order, successes);
        serialStates.put(
            order, successes.equals(order) ? Optional.of(readState()) : Optional.empty());
      }
      if (serialStates.get(order).equals(Optional.of(state))) {
        return true;
      }
    }
    return false;
  }

  private void setLockTimeout(int milliseconds) throws SQLException {
    for (SqlClient session : otherSessions.values()) {
      session.execute("SET lock_timeout = " + milliseconds);
    }
  }

  private void resetCatalog() throws SQLException {
    otherSessions.get(ADMINISTRATOR).execute(SETUP);
  }

  private void runChanges(List<Change> changes, List<Change> committed) throws SQLException {
    for (Change change : changes) {
      if (tryStatement(otherSessions.get(change.userName()), change.sql())) {
        committed.add(change);
      }
    }
  }

  private List<String> readState() throws SQLException {
    return otherSessions.get(ADMINISTRATOR).queryRows(STATE_QUERY).stream().sorted().toList();
  }

  /** Returns false after a conflict or a refusal. */
  private static boolean tryStatement(SqlClient session, String sql) throws SQLException {
    try {
      session.execute(sql);
      return true;
    } catch (SQLException failure) {
      if (!failure.getSQLState().matches("40001|55P03|42501|42P01|42P07|42701|42703|2BP01|0A000")) {
        throw failure;
      }
      return false;
    }
  }
}
