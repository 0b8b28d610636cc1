package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Runs plans with hidden values beside the features that they can interact with. Each shard has one
 * replica, so the plans travel to other nodes. Order {@code n} is of account {@code n % 1000}, on
 * day {@code n / 1000}, and has the total {@code n}.
 */
class PreparedPlanTest {
  private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);
  private static final int DAY_COUNT = 30;
  private static final int FIRST_INDEXED_DAY = 10;
  private static final String BY_ACCOUNT =
      "SELECT count(*), sum(total) FROM orders WHERE account = ?::integer AND day BETWEEN ?::date - 2 AND ?::date";
  private static final String BY_DAY = "SELECT count(*), min(total) FROM orders WHERE day = '%s'";

  private static TestCluster cluster;
  private SqlClient client;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 6, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createOrders() throws SQLException {
    client = connect();
    client.execute(
        """
        DROP TABLE IF EXISTS orders, old_orders CASCADE;
        CREATE TABLE orders (id integer PRIMARY KEY, account integer, day date NOT NULL, total integer);
        INSERT INTO orders SELECT n, n % 1000, DATE '2020-01-01' + n / 1000, n FROM generate_series(0, 29999) n""");
    client.execute(
        "CREATE INDEX recent_orders ON orders (account, day) INCLUDE (total) WHERE day >= '2020-01-11'");
    client.execute("ANALYZE orders");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @Test
  void onePlanServesAllAccountsAndDaysThroughCasts() throws IOException, SQLException {
    // Under one snapshot, no new statistics can discard the plans.
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    checkQueries(client);
    double searchCount = cluster.readMetric(1, "convoy_plan_searches_total");
    for (int day = FIRST_INDEXED_DAY + 3; day < DAY_COUNT; day++) {
      checkAccount(client, 500 + day, day);
      checkDay(client, day);
    }
    assertThat(cluster.readMetric(1, "convoy_plan_searches_total")).isEqualTo(searchCount);
  }

  @Test
  void readsTheTableForDaysOutsideThePartialIndex() throws SQLException {
    for (String isVerified : List.of("off", "on")) {
      client.execute("SET convoy.verify_plans = " + isVerified);
      for (int day = DAY_COUNT - 1; day >= 2; day--) {
        checkAccount(client, 100 + day, day);
      }
      checkQueries(client);
    }
  }

  @Test
  void failingOrNullArgumentBehavesAsWithoutReuse() throws SQLException {
    String quotient = "SELECT total * (100 / ?) FROM orders WHERE id = nullif(?, 7)";
    String guarded =
        "SELECT CASE WHEN total > 50 THEN total + 100 / ? ELSE 0 END FROM orders WHERE id = ?";
    for (int id = 1; id < 7; id++) {
      assertThat(queryPrepared(client, quotient, 50, id)).containsExactly(Integer.toString(2 * id));
      assertThat(queryPrepared(client, guarded, 50, id)).containsExactly("0");
    }
    assertThat(queryPrepared(client, quotient, 50, 7)).isEmpty();
    assertThat(queryPrepared(client, guarded, 0, 8)).containsExactly("0");
    assertThatThrownBy(() -> queryPrepared(client, guarded, 0, 80))
        .hasMessageContaining("division by zero");
    checkQueries(client);
    assertThatThrownBy(() -> queryPrepared(client, BY_ACCOUNT, 1, "2020-13-01", "2020-13-01"))
        .hasMessageContaining("2020-13-01");
  }

  @Test
  void replanningAndErrorConfirmationKeepTheResultTypes() throws SQLException {
    client.execute("ALTER TABLE orders ADD price numeric(10, 2) DEFAULT 1.25; ANALYZE orders");
    String sorted =
        "SELECT total, price * ? FROM orders WHERE account = ? AND day >= '2020-01-20' ORDER BY total DESC";
    String failing =
        "SELECT price * ? FROM orders o WHERE id = ? AND EXISTS (SELECT FROM orders WHERE account = o.account AND day >= '2020-01-20' AND 10 / (total / 1000 - 29) < 0)";
    BigDecimal factor = new BigDecimal("1.5");
    for (String isVerified : List.of("off", "on")) {
      client.execute("BEGIN; SET LOCAL convoy.verify_plans = " + isVerified);
      for (int key = 1; key < 5; key++) {
        assertThat(queryPrepared(client, sorted, factor, key))
            .startsWith((29_000 + key) + "|1.875");
        assertThat(queryPrepared(client, failing, factor, key)).containsExactly("1.875");
      }
      client.execute(
          "INSERT INTO orders SELECT n, 7, DATE '2020-01-25', n FROM generate_series(30000, 129999) n");
      assertThat(queryPrepared(client, sorted, factor, 7))
          .hasSize(100_011)
          .startsWith("129999|1.875", "129998|1.875")
          .endsWith("19007|1.875");
      client.execute("ROLLBACK");
    }
  }

  @Test
  void evaluatesVolatileFunctionsAndTheClockInEachExecution() throws SQLException {
    client.execute("CREATE VIEW stamped_orders AS SELECT id, now() AS read_at FROM orders");
    Set<String> results = new HashSet<>();
    for (int round = 0; round < 6; round++) {
      results.addAll(queryPrepared(client, "SELECT random() * ? FROM orders WHERE id = ?", 2, 1));
      client.execute("BEGIN");
      assertThat(queryPrepared(client, "SELECT read_at FROM stamped_orders WHERE id = ?", 1))
          .containsExactly(client.queryValue("SELECT now()"));
      client.execute("COMMIT");
    }
    assertThat(results).hasSize(6);
  }

  @Test
  void convertsAnArgumentInTheTimeZoneOfItsSession() throws SQLException {
    String sql = "SELECT total FROM orders WHERE account = ? AND day = ?::timestamptz::date";
    for (int account = 0; account < 12; account++) {
      client.execute("SET timezone = '" + (account % 2 == 0 ? "UTC" : "Asia/Tokyo") + "'");
      assertThat(queryPrepared(client, sql, account, "2020-01-21 23:00 UTC"))
          .containsExactly(Integer.toString(1000 * (20 + account % 2) + account));
    }
  }

  @Test
  void openCursorsKeepTheirOwnArguments() throws SQLException {
    client.execute("BEGIN");
    for (int day = 0; day < 8; day++) {
      client.execute(
          "DECLARE day_%d CURSOR FOR SELECT total FROM orders WHERE day = '%s' ORDER BY total"
              .formatted(day, FIRST_DAY.plusDays(day)));
    }
    for (int offset = 0; offset < 3; offset++) {
      for (int day = 0; day < 8; day++) {
        assertThat(client.queryValue("FETCH day_" + day))
            .isEqualTo(Integer.toString(1000 * day + offset));
      }
    }
  }

  @Test
  void followsUncommittedAndRolledBackChanges() throws SQLException {
    checkQueries(client);
    client.execute("BEGIN; SAVEPOINT unchanged; DELETE FROM orders WHERE account = 5");
    assertThat(queryAccount(client, 5, 20)).containsExactly("0|null");
    client.execute(
        "ROLLBACK TO unchanged; DROP INDEX recent_orders; ALTER TABLE orders DROP COLUMN total");
    assertThatThrownBy(() -> queryAccount(client, 5, 20)).hasMessageContaining("total");
    client.execute("ROLLBACK TO unchanged");
    checkQueries(client);
    client.execute("COMMIT");
    checkQueries(client);
  }

  @Test
  void olderSnapshotDoesNotRunThePlanOfANewerIndex() throws SQLException {
    client.execute("DROP INDEX recent_orders");
    try (SqlClient older = connect()) {
      older.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      checkQueries(older);
      client.execute("CREATE INDEX ON orders (account, day) INCLUDE (total)");
      for (int round = 0; round < 2; round++) {
        checkQueries(client);
        checkQueries(older);
      }
    }
  }

  @Test
  void followsRenamesTruncationAndReplicatedTables() throws SQLException {
    checkQueries(client);
    client.execute(
        """
        ALTER TABLE orders RENAME TO old_orders;
        CREATE TABLE orders (total integer, day date, account integer) WITH (distribution = 'replicated');
        INSERT INTO orders SELECT total, day, account FROM old_orders;
        TRUNCATE old_orders""");
    checkQueries(client);
    client.execute("TRUNCATE orders");
    assertThat(queryAccount(client, 5, 20)).containsExactly("0|null");
    assertThat(client.queryValue(BY_DAY.formatted(FIRST_DAY))).isEqualTo("0|null");
  }

  @Test
  void eachRoleAndTenantSeesOnlyItsRows() throws SQLException {
    client.execute(
        """
        CREATE ROLE tenant; CREATE ROLE auditor; GRANT SELECT ON orders TO tenant;
        GRANT SELECT (account, day) ON orders TO auditor;
        ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON orders TO tenant USING (account = current_setting('app.account')::integer)""");
    for (int account = 1; account < 8; account++) {
      client.execute("RESET ROLE; SET app.account = " + account);
      checkAccount(client, account + 1, 20 + account);
      checkDay(client, account);
      client.execute("SET ROLE tenant");
      checkAccount(client, account, 20 + account);
      assertThat(queryAccount(client, account + 1, 20 + account)).containsExactly("0|null");
      assertThat(client.queryValue(BY_DAY.formatted(FIRST_DAY.plusDays(account))))
          .isEqualTo("1|" + 1001 * account);
      client.execute("SET ROLE auditor");
      assertThatThrownBy(() -> queryAccount(client, 1, 20))
          .hasMessageContaining("permission denied");
      client.assertFails("42501", BY_DAY.formatted(FIRST_DAY));
    }
  }

  @Test
  void sendsThePlanAgainToARestartedNode() throws Exception {
    client.execute("SET convoy.enable_cache = off");
    checkQueries(client);
    ProcessHandle process = cluster.getProcess(3);
    process.destroy();
    process.onExit().get();
    cluster.startNodes();
    for (int day = FIRST_INDEXED_DAY + 3; day < DAY_COUNT; day++) {
      checkAccount(client, day, day);
      checkRoundTrips();
      checkDay(client, day);
      checkRoundTrips();
    }
  }

  @Test
  void findsTheKeysAfterResharding() throws SQLException {
    checkQueries(client);
    TestCluster.runConvoy(
            "admin", "reshard", "--shards=7", "--hosts", "127.0.0.1:" + cluster.getSqlPort(1))
        .getCheckedOutput();
    checkQueries(client);
  }

  private void checkRoundTrips() throws SQLException {
    assertThat(
            client.queryValue(
                "SELECT round_trip_count <= round_trip_bound * attempt_count FROM convoy.last_query"))
        .isEqualTo("t");
  }

  /** Runs both queries often enough for their values to be hidden. */
  private static void checkQueries(SqlClient session) throws SQLException {
    for (int day = 20; day < 28; day++) {
      checkAccount(session, 7 * day, day);
      checkDay(session, day);
    }
  }

  private static void checkAccount(SqlClient session, int account, int lastDay)
      throws SQLException {
    assertThat(queryAccount(session, account, lastDay))
        .as("account %d until day %d", account, lastDay)
        .containsExactly("3|" + 3 * (1000 * (lastDay - 1) + account));
  }

  private static void checkDay(SqlClient session, int day) throws SQLException {
    assertThat(session.queryValue(BY_DAY.formatted(FIRST_DAY.plusDays(day))))
        .isEqualTo("1000|" + 1000 * day);
  }

  private static List<String> queryAccount(SqlClient session, int account, int lastDay)
      throws SQLException {
    String day = FIRST_DAY.plusDays(lastDay).toString();
    return queryPrepared(session, BY_ACCOUNT, (long) account, day, day);
  }

  private static List<String> queryPrepared(SqlClient session, String sql, Object... values)
      throws SQLException {
    try (PreparedStatement statement = session.connection().prepareStatement(sql)) {
      for (int index = 0; index < values.length; index++) {
        statement.setObject(index + 1, values[index]);
      }
      return SqlClient.readRows(statement.executeQuery());
    }
  }

  private static SqlClient connect() throws SQLException {
    return new SqlClient(cluster.connect(1));
  }
}
