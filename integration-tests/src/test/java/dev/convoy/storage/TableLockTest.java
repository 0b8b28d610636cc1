package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The three clients use different nodes. */
class TableLockTest {
  private static final List<String> MODES =
      List.of(
          "ACCESS SHARE",
          "ROW SHARE",
          "ROW EXCLUSIVE",
          "SHARE UPDATE EXCLUSIVE",
          "SHARE",
          "SHARE ROW EXCLUSIVE",
          "EXCLUSIVE",
          "ACCESS EXCLUSIVE");

  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient first;
  private SqlClient second;
  private SqlClient third;
  private SqlClient observer;

  @BeforeEach
  void createTables() throws SQLException {
    first = connect(1);
    second = connect(2);
    third = connect(3);
    observer = connect(1);
    observer.execute(
        "CREATE TABLE lock_a (id int PRIMARY KEY, amount int); CREATE TABLE lock_b (id int PRIMARY KEY, amount int);"
            + "INSERT INTO lock_a VALUES (1, 10); INSERT INTO lock_b VALUES (1, 10)");
  }

  @AfterEach
  void dropTables() throws SQLException {
    first.close();
    second.close();
    third.close();
    observer.execute(
        "DROP TABLE IF EXISTS lock_a, lock_b, lock_c CASCADE; DROP ROLE IF EXISTS lock_user");
    observer.close();
  }

  @Test
  void hasTheConflictsOfPostgres() throws Exception {
    ReferenceServer reference = ReferenceServer.getShared();
    try (SqlClient holder = new SqlClient(reference.connect());
        SqlClient requester = new SqlClient(reference.connect())) {
      holder.execute("CREATE TABLE lock_a (id int)");
      List<String> expected = listConflicts(holder, requester);
      holder.execute("DROP TABLE lock_a");
      assertThat(listConflicts(first, second)).isEqualTo(expected);
      assertThat(listConflicts(first, observer)).isEqualTo(expected);
    }
  }

  @Test
  void bindsAWaitingWriteAgain() throws SQLException {
    first.execute(
        "BEGIN; ALTER TABLE lock_a ADD wide bigint; UPDATE lock_a SET wide = amount;"
            + "ALTER TABLE lock_a RENAME amount TO old_amount; ALTER TABLE lock_a RENAME wide TO amount");
    PendingStatement insert =
        assertWaits(
            second,
            "INSERT INTO lock_a (id, amount) VALUES (2, 20); INSERT INTO lock_a (id, amount) VALUES (3, 30)");
    PendingStatement update = assertWaits(third, "UPDATE lock_a SET old_amount = 0 WHERE id = 1");
    assertThat(observer.queryRows("TABLE lock_a")).containsExactly("1|10");
    first.execute("COMMIT");
    insert.awaitSuccess();
    update.awaitSuccess();
    assertThat(observer.queryRows("TABLE lock_a"))
        .containsExactlyInAnyOrder("1|0|10", "2|null|20", "3|null|30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON lock_a (id)",
        "DROP INDEX lock_index",
        "ALTER TABLE lock_a OWNER TO lock_user"
      })
  void delaysAWriteForTheRestOfTheTransaction(String sql) throws SQLException {
    first.execute("CREATE ROLE lock_user; CREATE INDEX lock_index ON lock_a (amount)");
    first.execute("BEGIN; " + sql + "; CREATE TABLE lock_c AS TABLE lock_a");
    PendingStatement insert = assertWaits(second, "INSERT INTO lock_a VALUES (2, 20)");
    first.execute("DELETE FROM lock_a; INSERT INTO lock_a TABLE lock_c; COMMIT");
    insert.awaitSuccess();
    assertThat(observer.queryRows("TABLE lock_a")).containsExactlyInAnyOrder("1|10", "2|20");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE lock_a ADD note int; UPDATE lock_a SET note = 1 | DELETE FROM lock_a
          ALTER TABLE lock_a ADD note int; COMMIT; UPDATE lock_a SET note = 1 | DELETE FROM lock_a WHERE id = 1
          LOCK lock_a; UPDATE lock_a SET amount = 1000 | UPDATE lock_a SET amount = 11 WHERE id = 1
          LOCK lock_a; UPDATE lock_a SET amount = 1000 | INSERT INTO lock_a VALUES (1, 11) ON CONFLICT (id) DO UPDATE SET amount = 11
          TRUNCATE lock_a; INSERT INTO lock_a VALUES (2, 20) | DELETE FROM lock_a
          ALTER TABLE lock_a RENAME amount TO old; ALTER TABLE lock_a ADD amount int DEFAULT 7 | UPDATE lock_a SET amount = 11
          INSERT INTO lock_a VALUES (2, 20); DELETE FROM lock_b; INSERT INTO lock_b TABLE lock_a; DROP TABLE lock_a | DELETE FROM lock_b
          INSERT INTO lock_a VALUES (2, 20); DELETE FROM lock_b; INSERT INTO lock_b TABLE lock_a; DROP TABLE lock_a | TRUNCATE lock_b
          INSERT INTO lock_a VALUES (2, 20); DELETE FROM lock_b; INSERT INTO lock_b TABLE lock_a; DROP TABLE lock_a | DROP TABLE lock_b
          """)
  void refusesToOverwriteAMigrationThatFollowedAQuery(String migration, String overwrite)
      throws SQLException {
    first.execute("BEGIN; TABLE lock_a");
    second.execute("BEGIN; " + migration + "; COMMIT");
    assertThatThrownBy(() -> first.execute(overwrite))
        .hasFieldOrPropertyWithValue("SQLState", "40001")
        .hasMessageContaining("\"lock_a\" since this transaction read it");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE lock_a SET amount = 20",
        "ALTER TABLE lock_a ADD note int",
        "ALTER TABLE lock_a ADD note int; INSERT INTO lock_b VALUES (7, 70)",
        "LOCK lock_a; INSERT INTO lock_b VALUES (7, 70); COMMIT; UPDATE lock_a SET amount = 20",
        "CREATE INDEX ON lock_a (amount); UPDATE lock_a SET amount = 20",
        "LOCK lock_a IN EXCLUSIVE MODE; UPDATE lock_a SET amount = 20",
        "TRUNCATE lock_a; ROLLBACK; UPDATE lock_a SET amount = 20",
        "LOCK lock_b; UPDATE lock_a SET amount = 20; DROP TABLE lock_b"
      })
  void writesAfterAQueryAndAChangeThatIsNoMigrationOfItsRows(String change) throws SQLException {
    first.execute("BEGIN; TABLE lock_a");
    second.execute("BEGIN; " + change + "; COMMIT");
    first.execute("UPDATE lock_a SET amount = 11 WHERE id = 1; COMMIT");
    assertThat(observer.queryRows("SELECT amount FROM lock_a")).containsExactly("11");
  }

  @Test
  void createsIndexesInTwoOpenTransactions() throws SQLException {
    first.execute("BEGIN; CREATE INDEX lock_first ON lock_a (amount)");
    second.execute("SET lock_timeout = '10s'; BEGIN; CREATE INDEX lock_second ON lock_a (id)");
    first.execute("COMMIT");
    second.execute("COMMIT");
    assertThat(
            observer.queryRows(
                "SELECT name FROM convoy.indexes WHERE table_name = 'lock_a' AND is_ready"))
        .hasSize(2);
  }

  @Test
  void changesNoOtherOwnerAfterAWait() throws SQLException {
    observer.execute(
        "CREATE ROLE lock_user LOGIN PASSWORD 'lock_user'; ALTER TABLE lock_a OWNER TO lock_user");
    first.execute(
        "BEGIN; ALTER TABLE lock_a RENAME TO lock_c; ALTER TABLE lock_b RENAME TO lock_a");
    try (SqlClient owner = cluster.connectAs(2, "lock_user&password=lock_user")) {
      PendingStatement change = assertWaits(owner, "ALTER TABLE lock_a OWNER TO lock_user");
      first.execute("COMMIT");
      assertThatThrownBy(change::awaitSuccess).hasStackTraceContaining("owner");
    }
    assertThat(observer.queryValue("SELECT tableowner FROM pg_tables WHERE tablename = 'lock_a'"))
        .isEqualTo("convoy");
  }

  @Test
  void followsANameToTheTableThatTakesIt() throws SQLException {
    first.execute(
        "BEGIN; ALTER TABLE lock_a RENAME TO lock_c; ALTER TABLE lock_b RENAME TO lock_a");
    PendingStatement update = assertWaits(second, "BEGIN; UPDATE lock_a SET amount = 11");
    first.execute("COMMIT");
    update.awaitSuccess();
    first.execute("DROP TABLE lock_c");
    second.execute("COMMIT");
    assertThat(observer.queryRows("TABLE lock_a")).containsExactly("1|11");
  }

  @Test
  void grantsLocksInTheOrderOfTheirRequests() throws SQLException {
    first.execute("BEGIN; INSERT INTO lock_a VALUES (2, 20)");
    PendingStatement truncate = assertWaits(second, "BEGIN; TRUNCATE lock_a");
    PendingStatement insert = assertWaits(third, "BEGIN; INSERT INTO lock_a VALUES (3, 30)");
    // A holder goes before those that wait for it.
    first.execute("ALTER TABLE lock_a ADD note text; COMMIT");
    truncate.awaitSuccess();
    PendingStatement lock = assertWaits(first, "BEGIN; LOCK lock_a");
    second.execute("COMMIT");
    insert.awaitSuccess();
    assertThat(lock.isWaiting(observer)).isTrue();
    third.execute("COMMIT");
    lock.awaitSuccess();
    assertThat(first.queryRows("TABLE lock_a")).containsExactly("3|30|null");
  }

  @Test
  void withdrawsTheRequestOfAWaitThatEnds() throws SQLException {
    first.execute("BEGIN; LOCK lock_a IN SHARE MODE");
    for (String sql : List.of("DELETE FROM lock_a", "TRUNCATE lock_a")) {
      second.execute("SET lock_timeout = '100ms'");
      second.assertFails("55P03", sql);
      second.execute("RESET lock_timeout; SET statement_timeout = '300ms'");
      second.assertFails("57014", sql);
      second.execute("RESET statement_timeout");
      PendingStatement cancelled = assertWaits(third, sql);
      observer.execute("SELECT pg_cancel_backend(" + cancelled.processId() + ")");
      assertThat(cancelled.awaitSqlState()).isEqualTo("57014");
      observer.execute("BEGIN; LOCK lock_a IN SHARE MODE NOWAIT; COMMIT");
    }
  }

  @Test
  void releasesTheLocksAfterASavepoint() throws SQLException {
    first.execute("BEGIN; LOCK lock_b; SAVEPOINT unlocked; TRUNCATE lock_a");
    PendingStatement update = assertWaits(second, "UPDATE lock_a SET amount = 11");
    first.execute("ROLLBACK TO unlocked");
    update.awaitSuccess();
    first.execute("DELETE FROM lock_a");
    PendingStatement alter = assertWaits(second, "ALTER TABLE lock_a ADD note text");
    first.assertFails("22012", "SELECT 1 / 0");
    alter.awaitSuccess();
    third.assertFails("55P03", "BEGIN; LOCK lock_b IN ACCESS SHARE MODE NOWAIT");
    first.execute("ROLLBACK TO unlocked; COMMIT");
    assertThat(observer.queryRows("TABLE lock_a")).containsExactly("1|11|null");
  }

  @ParameterizedTest
  @CsvSource({
    "LOCK lock_a, LOCK lock_b",
    "DELETE FROM lock_a, TRUNCATE lock_b",
    "TRUNCATE lock_a, DELETE FROM lock_b"
  })
  void failsTheYoungestTransactionOfADeadlock(String youngerSql, String olderSql)
      throws SQLException {
    first.execute("BEGIN; UPDATE lock_a SET amount = 11");
    second.execute("BEGIN; UPDATE lock_b SET amount = 12");
    PendingStatement younger = assertWaits(second, youngerSql);
    first.execute(olderSql + "; COMMIT");
    assertThat(younger.awaitSqlState()).isEqualTo("40001");
  }

  @Test
  void reordersAQueueToEndACycleWithoutAFailure() throws SQLException {
    first.execute("BEGIN; UPDATE lock_a SET amount = 11");
    PendingStatement alter =
        assertWaits(
            second,
            "BEGIN; LOCK lock_b IN ROW SHARE MODE; ALTER TABLE lock_a ADD note text; COMMIT");
    third.execute("BEGIN; UPDATE lock_b SET amount = 12");
    PendingStatement insert = assertWaits(third, "INSERT INTO lock_a VALUES (2, 20); COMMIT");
    first.execute("UPDATE lock_b SET amount = amount + 1; COMMIT");
    insert.awaitSuccess();
    alter.awaitSuccess();
    assertThat(observer.queryRows("TABLE lock_b")).containsExactly("1|13");
  }

  @Test
  void takesARepeatableSnapshotAfterLockTable() throws SQLException {
    second.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK lock_b");
    first.execute("BEGIN; UPDATE lock_a SET amount = 11");
    PendingStatement lock = assertWaits(second, "LOCK TABLE ONLY lock_a IN SHARE MODE");
    first.execute("COMMIT");
    lock.awaitSuccess();
    assertThat(second.queryRows("TABLE lock_a")).containsExactly("1|11");
  }

  @Test
  void failsARepeatableWriteToARedefinedTable() throws SQLException {
    second.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lock_b");
    first.execute(
        "ALTER TABLE lock_a RENAME amount TO old_amount; ALTER TABLE lock_a ADD amount int");
    second.assertFails("40001", "INSERT INTO lock_a (id, amount) VALUES (2, 20)");
  }

  @Test
  void showsWhoWaitsForWhom() throws SQLException {
    first.execute("BEGIN; UPDATE lock_a SET amount = 11");
    PendingStatement update = assertWaits(second, "UPDATE lock_a SET amount = amount + 1");
    PendingStatement alter = assertWaits(third, "ALTER TABLE lock_a RENAME amount TO total");
    assertThat(
            observer.queryRows(
                "SELECT pid, mode, granted, waitstart IS NULL FROM pg_locks WHERE relation = 'lock_a'::regclass ORDER BY pid"))
        .containsExactly(
            first.getProcessId() + "|RowExclusiveLock|t|t",
            update.processId() + "|RowExclusiveLock|t|t",
            alter.processId() + "|AccessExclusiveLock|f|f");
    assertThat(
            observer.queryRows(
                "SELECT pid, wait_event_type, wait_event, pg_blocking_pids(pid) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0 ORDER BY pid"))
        .containsExactly(
            "%s|Lock|transactionid|{%s}".formatted(update.processId(), first.getProcessId()),
            "%s|Lock|relation|{%s,%s}"
                .formatted(alter.processId(), first.getProcessId(), update.processId()));
    first.execute("COMMIT");
    // The update keeps its table lock while it is repeated.
    update.awaitSuccess();
    alter.awaitSuccess();
    assertThat(observer.queryRows("SELECT total FROM lock_a")).containsExactly("12");
    assertThat(observer.queryRows("SELECT 1 FROM pg_locks WHERE relation = 'lock_a'::regclass"))
        .isEmpty();
  }

  @Test
  void checksNamesAndPrivileges() throws SQLException {
    first.assertFails("25P01", "LOCK lock_a");
    first.assertFails("42P01", "BEGIN; LOCK lock_a, lock_missing");
    observer.execute(
        "CREATE ROLE lock_user LOGIN PASSWORD 'lock_user'; GRANT INSERT ON lock_a TO lock_user;"
            + "CREATE VIEW lock_view AS TABLE lock_b; GRANT UPDATE ON lock_view TO lock_user");
    try (SqlClient user = cluster.connectAs(2, "lock_user&password=lock_user")) {
      user.execute("BEGIN READ ONLY; LOCK lock_a IN ROW EXCLUSIVE MODE; LOCK lock_view");
      second.assertFails("55P03", "BEGIN; LOCK lock_b IN ROW SHARE MODE NOWAIT");
      user.assertFails("42501", "LOCK lock_a IN SHARE MODE");
      user.assertFails("42501", "ROLLBACK; BEGIN; LOCK lock_a IN ACCESS SHARE MODE");
    }
  }

  private static List<String> listConflicts(SqlClient holder, SqlClient requester)
      throws SQLException {
    List<String> conflicts = new ArrayList<>();
    for (String heldMode : MODES) {
      holder.execute("BEGIN; LOCK lock_a IN " + heldMode + " MODE");
      for (String requestedMode : MODES) {
        try {
          requester.execute("BEGIN; LOCK lock_a IN " + requestedMode + " MODE NOWAIT");
        } catch (SQLException failure) {
          conflicts.add(
              String.join(
                  ", ", heldMode, requestedMode, failure.getSQLState(), failure.getMessage()));
        }
        requester.execute("ROLLBACK");
      }
      holder.execute("COMMIT");
    }
    return conflicts;
  }

  private PendingStatement assertWaits(SqlClient client, String sql) throws SQLException {
    return PendingStatement.assertWaits(client, sql, observer);
  }

  private SqlClient connect(int nodeId) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(nodeId));
    client.execute("SET statement_timeout = '30s'");
    return client;
  }
}
