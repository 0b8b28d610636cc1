package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs queries on a data node whose plans come from a gateway. */
class RemotePlanTest {
  private static final int DATA_NODE_ID = 1;
  private static final String PLAN_REMOTELY = "SET convoy.false_node_count = 32";
  private static final String COUNT_PAIRS = "SELECT count(*) FROM %1$s a JOIN %1$s b ON a.k = b.id";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.startWithGateway();
    // Loading the optimizer's classes would exceed the timeout of a request.
    try (var _ = createTable("loaded");
        SqlClient gateway = new SqlClient(cluster.connect(2))) {
      gateway.execute(PLAN_REMOTELY + "; " + COUNT_PAIRS.formatted("loaded"));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void countsOneRequestAlsoForAView() throws SQLException {
    try (SqlClient client = createTable("counted");
        SqlClient local = new SqlClient(cluster.connect(DATA_NODE_ID))) {
      client.execute("CREATE VIEW counted_pairs AS " + COUNT_PAIRS.formatted("counted"));
      local.execute(PLAN_REMOTELY + "; CREATE TEMPORARY TABLE forces_local_planning (id integer)");
      for (String sql : List.of(COUNT_PAIRS.formatted("counted"), "SELECT * FROM counted_pairs")) {
        int expectedCount = countRoundTrips(local, sql) + 1;
        // After a timeout, the gateway gets no request for some seconds.
        Instant deadline = Instant.now().plusSeconds(30);
        while (countRoundTrips(client, sql) != expectedCount) {
          assertThat(Instant.now()).as("the time of a plan request").isBefore(deadline);
        }
      }
    }
  }

  @Test
  void followsSchemaChangesAndTemporaryTables() throws SQLException {
    try (SqlClient client = createTable("changed")) {
      String sql = COUNT_PAIRS.formatted("changed");
      assertThat(client.queryValue(sql)).isEqualTo("90");
      client.execute("BEGIN; TRUNCATE changed; INSERT INTO changed VALUES (1, 1)");
      assertThat(client.queryValue(sql)).isEqualTo("1");
      client.execute("ROLLBACK");
      assertThat(client.queryValue(sql)).isEqualTo("90");
      client.execute("ALTER TABLE changed RENAME k TO renamed");
      client.assertFails("42703", sql);
      client.execute("ALTER TABLE changed ADD k integer DEFAULT 1");
      assertThat(client.queryValue(sql)).isEqualTo("100");
      client.execute("CREATE TEMPORARY TABLE changed (id integer, k integer)");
      assertThat(client.queryValue(sql)).isEqualTo("0");
    }
  }

  @Test
  void checksPrivilegesOfACachedPlan() throws SQLException {
    try (SqlClient owner = createTable("granted")) {
      String sql = COUNT_PAIRS.formatted("granted");
      owner.execute("CREATE ROLE reader LOGIN; ALTER ROLE reader " + PLAN_REMOTELY);
      try (SqlClient reader = cluster.connectAs(DATA_NODE_ID, "reader")) {
        assertThat(owner.queryValue(sql)).isEqualTo("90");
        reader.assertFails("42501", sql);
        owner.execute("GRANT SELECT ON granted TO reader");
        assertThat(reader.queryValue(sql)).isEqualTo("90");
        owner.execute("REVOKE SELECT ON granted FROM reader");
        reader.assertFails("42501", sql);
      }
    }
  }

  @Test
  void runsPreparedStatementsCursorsAndRetries() throws SQLException {
    try (SqlClient client = createTable("prepared")) {
      String sql = COUNT_PAIRS.formatted("prepared");
      client.execute("PREPARE pairs (integer) AS " + sql + " WHERE a.id <= $1");
      assertThat(client.queryValue("EXECUTE pairs (5)")).isEqualTo("5");
      assertThat(client.queryValue("EXECUTE pairs (20)")).isEqualTo("18");
      client.execute("BEGIN; DECLARE pairs CURSOR FOR " + sql);
      assertThat(client.queryValue("FETCH pairs")).isEqualTo("90");
      client.execute("COMMIT; SET convoy.replan_row_count = 1");
      assertThat(client.queryValue(sql)).isEqualTo("90");
      client.assertFails(
          "21000", "SELECT (SELECT b.id FROM prepared b WHERE b.k = a.k) FROM prepared a");
    }
  }

  @Test
  void callsTheOverloadInTheSchemaOfTheRole() throws SQLException {
    try (SqlClient client = createTable("overloaded")) {
      client.execute(
          """
          CREATE ROLE pricing; CREATE SCHEMA pricing AUTHORIZATION pricing;
          GRANT SELECT ON overloaded TO pricing; SET ROLE pricing;
          CREATE FUNCTION pricing.floor(integer) RETURNS integer LANGUAGE sql RETURN $1 / 10 * 10""");
      for (int run = 0; run < 5; run++) {
        awaitRemotePlanning("overloaded");
        assertThat(
                client.queryValue(
                    "SELECT floor(a.id) FROM overloaded a JOIN overloaded b ON a.k = b.id WHERE a.id = 47"))
            .isEqualTo("40");
      }
    }
  }

  @Test
  void inlinesTheLatestBodyOfAnIndirectlyCalledFunction() throws SQLException {
    try (SqlClient client = createTable("taxed")) {
      String define = "CREATE OR REPLACE FUNCTION get_tax() RETURNS integer LANGUAGE sql RETURN ";
      client.execute(define + 0);
      client.execute(
          """
          CREATE FUNCTION add_tax(integer) RETURNS integer LANGUAGE sql RETURN $1 + get_tax();
          CREATE VIEW gross AS SELECT id, k, add_tax(id) AS amount FROM taxed""");
      for (int tax = 0; tax < 5; tax++) {
        awaitRemotePlanning("taxed");
        client.queryRows("SELECT max(amount) FROM gross a JOIN taxed b ON a.k = b.id");
        client.execute(define + tax);
        for (int run = 0; run < 2; run++) {
          assertThat(
                  client.queryValue("SELECT max(amount) FROM gross a JOIN taxed b ON a.k = b.id"))
              .isEqualTo(Integer.toString(99 + tax));
        }
      }
    }
  }

  @Test
  void ignoresAnUnreadErrorOfAStreamedVolatileQuery() throws SQLException {
    try (SqlClient client = createTable("streamed")) {
      String sql =
          """
          SELECT n, random() < 2, (SELECT count(*) FROM streamed WHERE k > 50 AND id = 9 / (500000 - n))
          FROM generate_series(1, 500000) n""";
      for (int run = 0; run < 3; run++) {
        awaitRemotePlanning("streamed");
        assertThat(client.queryRows(sql)).hasSize(500_000);
      }
    }
  }

  /** Waits until the gateway has answered in time: after a timeout, it gets no second request. */
  private static void awaitRemotePlanning(String table) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(DATA_NODE_ID));
        SqlClient local = new SqlClient(cluster.connect(DATA_NODE_ID))) {
      client.execute(PLAN_REMOTELY);
      local.execute(PLAN_REMOTELY + "; CREATE TEMPORARY TABLE forces_local_planning (id integer)");
      String sql = COUNT_PAIRS.formatted(table);
      int expectedCount = countRoundTrips(local, sql) + 1;
      Instant deadline = Instant.now().plusSeconds(120);
      for (int requestCount = 0; requestCount < 2; ) {
        assertThat(Instant.now()).as("the time of a plan request").isBefore(deadline);
        requestCount = countRoundTrips(client, sql) == expectedCount ? requestCount + 1 : 0;
      }
    }
  }

  private static int countRoundTrips(SqlClient client, String sql) throws SQLException {
    client.execute("SET convoy.enable_cache = off");
    assertThat(client.queryValue(sql)).isEqualTo("90");
    return Integer.parseInt(client.queryValue("SELECT round_trip_count FROM convoy.last_query"));
  }

  private static SqlClient createTable(String name) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(DATA_NODE_ID));
    client.execute("CREATE TABLE " + name + " (id integer PRIMARY KEY, k integer)");
    client.execute("INSERT INTO " + name + " SELECT n, n % 10 FROM generate_series(1, 100) n");
    client.execute(PLAN_REMOTELY);
    return client;
  }
}
