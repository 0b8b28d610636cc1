package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.bench.client.ParallelTasks;
import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest {
  private static final String BALANCES = "SELECT id, balance FROM session_accounts ORDER BY id";

  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient first;
  private SqlClient second;

  @BeforeEach
  void connect() throws SQLException {
    first = new SqlClient(cluster.connect(1));
    second = new SqlClient(cluster.connect(2));
    first.execute(
        "DROP TABLE IF EXISTS session_accounts, session_copy; CREATE TABLE session_accounts (id integer PRIMARY KEY, balance bigint NOT NULL); INSERT INTO session_accounts VALUES (1, 10), (2, 20)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    first.close();
    second.close();
  }

  @Test
  void boundsTheTimeMemoryAndRoundTripsOfARecursion() throws SQLException {
    first.execute("SET statement_timeout = '500ms'");
    first.assertFails(
        "57014",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT 3 - id FROM r JOIN session_accounts ON id = n) SELECT count(*) FROM r");
    first.execute("RESET statement_timeout");
    assertThat(
            first.queryValue(
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN session_accounts ON id = 1 + n % 2 WHERE n < 20000) SELECT count(*) FROM r"))
        .isEqualTo("20000");
    assertThat(
            first.queryRows(
                "SELECT peak_memory_bytes < 1000000, spilled_bytes, round_trip_count < 100 FROM convoy.last_query"))
        .containsExactly("t|0|t");
  }

  @Test
  void hidesWritesUntilCommit() throws SQLException {
    first.execute(
        "BEGIN; UPDATE session_accounts SET balance = balance + 1; INSERT INTO session_accounts VALUES (3, 30)");
    assertThat(first.queryRows(BALANCES)).containsExactly("1|11", "2|21", "3|30");
    assertThat(second.queryRows(BALANCES)).containsExactly("1|10", "2|20");
    first.execute("COMMIT");
    assertThat(second.queryRows(BALANCES)).containsExactly("1|11", "2|21", "3|30");
  }

  @Test
  void rollsBackAnImplicitTransactionAfterAnError() throws SQLException {
    first.assertFails(
        "23502",
        "DELETE FROM session_accounts; SET application_name = 'lost'; INSERT INTO session_accounts VALUES (3, NULL)");
    assertThat(first.queryRows(BALANCES)).containsExactly("1|10", "2|20");
    assertThat(first.queryValue("SHOW application_name")).isNotEqualTo("lost");
  }

  @Test
  void refusesStatementsInAFailedBlockUntilRollbackToSavepoint() throws SQLException {
    first.execute(
        "BEGIN; INSERT INTO session_accounts VALUES (3, 30); SAVEPOINT s; DELETE FROM session_accounts WHERE id = 1; SET statement_timeout = '1h'");
    first.assertFails("23505", "INSERT INTO session_accounts VALUES (2, 0)");
    first.assertFails("25P02", "SELECT 1");
    first.execute("ROLLBACK TO s; RELEASE s; COMMIT");
    assertThat(second.queryRows(BALANCES)).containsExactly("1|10", "2|20", "3|30");
    assertThat(first.queryValue("SHOW statement_timeout")).isEqualTo("0");
    first.assertFails("25P01", "SAVEPOINT s");
  }

  @Test
  void takesASnapshotPerStatementUnlessRepeatableRead() throws SQLException {
    first.execute("BEGIN; " + BALANCES);
    second.execute("DELETE FROM session_accounts WHERE id = 2");
    assertThat(first.queryRows(BALANCES)).containsExactly("1|10");
    first.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; " + BALANCES);
    second.execute("UPDATE session_accounts SET balance = 0");
    assertThat(first.queryRows(BALANCES)).containsExactly("1|10");
    first.assertFails("40001", "UPDATE session_accounts SET balance = balance + 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE session_accounts SET balance = balance + 1 WHERE id = 1",
        "BEGIN; UPDATE session_accounts SET balance = balance + 1 WHERE id = 1; COMMIT",
        "INSERT INTO session_accounts VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET balance = session_accounts.balance + 1"
      })
  void losesNoConcurrentIncrement(String increment) throws Exception {
    ParallelTasks.runAll(
        6,
        IntStream.range(0, 6)
            .<Callable<?>>mapToObj(
                index ->
                    () -> {
                      try (SqlClient client = new SqlClient(cluster.connect(1 + index % 3))) {
                        for (int count = 0; count < 15; count++) {
                          client.execute(increment);
                        }
                      }
                      return true;
                    })
            .toList());
    assertThat(first.queryValue("SELECT sum(balance) FROM session_accounts")).isEqualTo("120");
  }

  @Test
  void stopsWaitingForALockAtTheStatementTimeout() throws SQLException {
    first.execute("BEGIN; UPDATE session_accounts SET balance = 0 WHERE id = 1");
    second.execute("SET statement_timeout = '300ms'");
    second.assertFails("57014", "UPDATE session_accounts SET balance = 5");
    second.execute("BEGIN; SAVEPOINT s");

    second.assertFails("57014", "DELETE FROM session_accounts");
    second.execute("ROLLBACK TO s; SET statement_timeout = 0");
    second.execute("INSERT INTO session_accounts VALUES (3, 30); COMMIT");
    first.execute("COMMIT");
    assertThat(second.queryRows(BALANCES)).containsExactly("1|0", "2|20", "3|30");
  }

  @Test
  void releasesTheLocksOfAClosedConnection() throws SQLException {
    first.execute("BEGIN; UPDATE session_accounts SET balance = 0");
    first.close();
    assertThat(
            second.queryRows("UPDATE session_accounts SET balance = balance + 1 RETURNING balance"))
        .containsExactlyInAnyOrder("11", "21");
  }

  @Test
  void changesTablesWithinATransaction() throws SQLException {
    first.execute(
        """
        BEGIN; CREATE TABLE session_copy AS SELECT * FROM session_accounts; TRUNCATE session_accounts;
        ALTER TABLE session_copy ADD COLUMN note text DEFAULT 'old'; INSERT INTO session_copy VALUES (3, 30, 'new'); ANALYZE session_copy""");
    second.assertFails("42P01", "TABLE session_copy");
    first.execute("COMMIT");
    assertThat(second.queryRows("SELECT * FROM session_copy ORDER BY id"))
        .containsExactly("1|10|old", "2|20|old", "3|30|new");
    assertThat(second.queryRows(BALANCES)).isEmpty();
  }

  @Test
  void delaysAWriteUntilItsTableIsRewritten() throws SQLException {
    first.execute("BEGIN; ALTER TABLE session_accounts ADD COLUMN noise float8 DEFAULT random()");
    PendingStatement insert =
        PendingStatement.assertWaits(second, "INSERT INTO session_accounts VALUES (3, 30)", first);
    first.execute("COMMIT");
    insert.awaitSuccess();
    assertThat(first.queryRows("SELECT id, balance, noise < 1 FROM session_accounts ORDER BY id"))
        .containsExactly("1|10|t", "2|20|t", "3|30|t");
  }

  @Test
  void supportsCursorsAndPreparedStatements() throws SQLException {
    first.execute(
        "PREPARE find AS SELECT balance FROM session_accounts WHERE id = $1; BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 5000) ORDER BY 1");
    assertThat(first.queryRows("FETCH 2 FROM c")).containsExactly("1", "2");
    assertThat(first.queryRows("EXECUTE find(1 + 1)")).containsExactly("20");
    first.execute("SAVEPOINT s; DECLARE later CURSOR FOR SELECT 1; ROLLBACK TO s; MOVE 4997 IN c");
    assertThat(first.queryRows("SELECT name FROM pg_cursors")).containsExactly("c");
    assertThat(first.queryRows("FETCH ALL FROM c")).containsExactly("5000");
    first.execute("COMMIT; DEALLOCATE find");
    first.assertFails("34000", "FETCH c");
    first.assertFails("26000", "EXECUTE find(1)");
  }

  @Test
  void runsSetConfigOnlyInAPlainSelect() throws SQLException {
    String query = "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new";
    assertThat(first.queryRows(query)).containsExactly("off|off");
    first.assertFails("0A000", "SELECT set_config('jit', 'on', false) FROM pg_class");
    first.assertFails("0A000", "SELECT 1 FROM (SELECT set_config('timezone', 'UTC', false)) s");
    first.execute("BEGIN; SET LOCAL jit = on");
    assertThat(first.queryRows(query)).containsExactly("on|off");
    assertThat(first.queryValue("SHOW jit")).isEqualTo("off");
  }

  @Test
  void endsLocalSettingsWithTheTransaction() throws SQLException {
    first.execute(
        "SET TIME ZONE 'Europe/Berlin'; BEGIN READ ONLY; SET LOCAL TIME ZONE 'Asia/Tokyo'");
    assertThat(first.queryValue("SELECT timestamptz '2026-01-01 00:00Z'::text"))
        .isEqualTo("2026-01-01 09:00:00+09");
    first.execute("COMMIT");
    assertThat(first.queryValue("SELECT current_setting('timezone')")).isEqualTo("Europe/Berlin");
    first.assertFails("25006", "BEGIN READ ONLY; DELETE FROM session_accounts");
  }

  @Test
  void endsASessionThatIsIdleInATransaction() throws Exception {
    first.execute(
        "SET idle_in_transaction_session_timeout = 100; BEGIN; UPDATE session_accounts SET balance = 0");
    second.execute("UPDATE session_accounts SET balance = balance + 1");
    assertThat(first.connection().isValid(5)).isFalse();
    assertThat(second.queryRows(BALANCES)).containsExactly("1|11", "2|21");
  }

  @Test
  void enforcesRolesAndTheirSettings() throws SQLException {
    first.execute(
        "DROP ROLE IF EXISTS session_analyst; CREATE USER session_analyst PASSWORD 'pässword' IN ROLE pg_read_all_data; ALTER ROLE session_analyst SET statement_timeout = '5s'");
    String url = cluster.getJdbcUrl(3).replace("user=convoy", "user=session_analyst");
    assertThatThrownBy(() -> DriverManager.getConnection(url + "&password=wrong"))
        .hasMessageContaining("password authentication failed");
    try (SqlClient analyst =
        new SqlClient(DriverManager.getConnection(url, "session_analyst", "pässword"))) {
      assertThat(analyst.queryRows(BALANCES)).hasSize(2);
      assertThat(analyst.queryValue("SHOW statement_timeout")).isEqualTo("5s");
      assertThat(analyst.queryRows("SELECT DISTINCT usename FROM pg_stat_activity"))
          .containsExactly("session_analyst");
      assertThat(
              analyst.queryValue(
                  "SELECT pg_terminate_backend("
                      + first.queryValue("SELECT pg_backend_pid()")
                      + ")"))
          .isEqualTo("f");
      for (String sql :
          List.of(
              "DELETE FROM session_accounts",
              "DROP TABLE session_accounts",
              "ALTER ROLE session_analyst SUPERUSER",
              "SELECT convoy_remove_node(1)")) {
        analyst.assertFails("42501", sql);
      }
      first.execute("GRANT pg_write_all_data TO session_analyst");
      assertThat(analyst.execute("DELETE FROM session_accounts")).isEqualTo(2);
    }
    assertThat(
            first.queryRows(
                "SELECT query FROM convoy.query_log WHERE query LIKE 'CREATE USER session%'"))
        .containsOnly("CREATE USER session_analyst PASSWORD ...");
  }

  @Test
  void refusesWhatOnlyPostgresHasAsUnsupported() {
    for (String sql :
        List.of(
            "SET work_mem = '1GB'",
            "SHOW log_min_duration_statement",
            "TABLE pg_prepared_xacts",
            "SELECT relfrozenxid FROM pg_class",
            "SET SESSION AUTHORIZATION convoy",
            "SELECT current_time(0)",
            "SELECT INTERVAL '1 2' DAY TO HOUR",
            "ALTER TABLE session_accounts ENABLE TRIGGER ALL",
            "CREATE VIEW v AS SELECT 1 WITH CHECK OPTION",
            "COPY session_accounts TO PROGRAM 'true'",
            "TABLE information_schema.triggers",
            "SELECT a.ctid FROM session_accounts a",
            "SELECT xmax FROM session_accounts",
            "SELECT pg_catalog.txid_current()",
            "SELECT pg_advisory_lock(1)",
            "SELECT B'10'",
            "SELECT U&'a'",
            "DECLARE c BINARY CURSOR FOR SELECT 1",
            "GRANT SELECT ON session_accounts TO convoy WITH GRANT OPTION")) {
      first.assertFails("0A000", sql);
    }
    first.assertFails("42703", "SELECT relfrozenxid FROM session_accounts");
    first.assertFails("42704", "SET work_memory = '1GB'");
    first.assertFails("42P01", "TABLE public.pg_prepared_xacts");
  }

  @Test
  void limitsTheCursorsOfLargeResultsButNotOfSmallOnes() throws SQLException {
    IntFunction<String> openCursor =
        number ->
            "DECLARE c%d CURSOR FOR SELECT generate_series(1, 1000000000); FETCH c%d;"
                .formatted(number, number);
    first.execute("BEGIN");
    assertThatThrownBy(
            () -> {
              for (int number = 0; number < 100; number++) {
                first.execute("SAVEPOINT s; " + openCursor.apply(number));
              }
            })
        .hasMessageContaining("large results that wait for their clients");
    first.execute("ROLLBACK TO s; DECLARE small CURSOR FOR " + BALANCES);
    assertThat(first.queryValue("FETCH small")).isEqualTo("1|10");
    assertThat(first.queryValue("FETCH c0")).isEqualTo("2");
  }

  @Test
  void logsTheFailureOfABatchForItsStatement() throws SQLException {
    try (PreparedStatement insert =
        first.connection().prepareStatement("INSERT INTO session_accounts VALUES (?, 0)")) {
      for (int id : List.of(3, 1, 4)) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch).hasMessageContaining("duplicate key");
    }
    assertThat(
            first.queryRows(
                "SELECT sqlstate, row_count FROM convoy.query_log WHERE pid = pg_backend_pid() AND query LIKE 'INSERT%$1%'"))
        .containsExactlyInAnyOrder("00000|1", "23505|0");
  }
}
