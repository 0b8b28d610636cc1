package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Each shard has one replica, so a coordinator reads some keys itself and fetches the others from
 * another node.
 */
class FetchPlanTest {
  private static final String CREATE_TABLES =
      """
      CREATE TABLE fetch_orders (id bigint PRIMARY KEY, account integer, item text, day date NOT NULL, total numeric(8, 2));
      CREATE TABLE fetch_payments (order_id bigint, number integer, amount numeric(8, 2), PRIMARY KEY (order_id, number));
      INSERT INTO fetch_orders
      SELECT n, CASE WHEN n % 3 = 0 THEN 1 ELSE nullif(n % 997, 5) END, 'item ' || nullif(n % 2 * (n % 41), 7), DATE '2020-01-01' + n / 1000, n * 37 % 101
      FROM generate_series(1, 30000) n;
      INSERT INTO fetch_payments SELECT n / 2, n, n % 13 FROM generate_series(1, 60000) n WHERE n % 5 < 3;
      CREATE INDEX fetch_by_account ON fetch_orders (account, day) INCLUDE (id, item, total) WHERE day >= '2020-01-05';
      CREATE INDEX fetch_by_item ON fetch_orders (item, day) INCLUDE (total);
      ANALYZE fetch_orders, fetch_payments""";
  private static final Pattern VARIABLE = Pattern.compile(":(id|account|day|factor)");
  private static final String UNPAID =
      "SELECT count(*), sum(total) FROM fetch_orders o WHERE account = :account AND day >= :day AND NOT EXISTS (SELECT FROM fetch_payments p WHERE p.order_id = o.id)";
  private static final List<String> QUERIES =
      List.of(
          UNPAID,
          "SELECT total * :factor, (SELECT sum(amount) FROM fetch_payments p WHERE p.order_id = o.id) FROM fetch_orders o WHERE id = :id AND day > :day - 3",
          "SELECT (SELECT e.id FROM fetch_orders e WHERE e.account = o.account AND e.item = o.item AND e.id < o.id AND e.day >= :day ORDER BY e.id DESC LIMIT 1) FROM fetch_orders o WHERE :id = id",
          "SELECT id FROM fetch_orders o WHERE account = :account AND day = :day AND total > :factor * (SELECT avg(total) FROM fetch_orders e WHERE e.item = o.item AND e.day BETWEEN o.day - 7 AND o.day) ORDER BY id LIMIT 9",
          "SELECT o.id, p.number FROM fetch_orders o LEFT JOIN fetch_payments p ON p.order_id = o.id + 1 WHERE account = :account AND day BETWEEN :day AND :day + 9 ORDER BY 1, 2 LIMIT 9 OFFSET 1",
          "SELECT count(*), max(amount) FROM fetch_payments WHERE order_id = :id AND order_id <= :id");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(3, 6, "--replicas", "1");
    try (SqlClient client = connect()) {
      for (String sql : Splitter.on(';').split(CREATE_TABLES)) {
        client.execute(sql);
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void passesTheKeysOfAJoinBelowARowPolicy() throws SQLException {
    try (SqlClient client = connect()) {
      client.execute(
          """
          CREATE TABLE tenant_loads (id integer PRIMARY KEY, tenant integer, weight integer);
          CREATE TABLE tenant_bills (id integer PRIMARY KEY, load_id integer);
          INSERT INTO tenant_loads SELECT n, n % 5, n % 5 FROM generate_series(1, 100000) n;
          INSERT INTO tenant_bills SELECT n, n FROM generate_series(1, 1000) n;
          ALTER TABLE tenant_loads ENABLE ROW LEVEL SECURITY;
          CREATE POLICY own_loads ON tenant_loads USING (tenant = 1);
          CREATE ROLE tenant_reader; GRANT SELECT ON tenant_loads, tenant_bills TO tenant_reader""");
      client.execute("ANALYZE tenant_loads, tenant_bills");
      client.execute("SET ROLE tenant_reader");
      String sql =
          "SELECT count(*) FROM tenant_bills b JOIN tenant_loads l ON l.id = b.load_id WHERE 1 / l.weight > 0 AND b.id = ";
      // The policy hides load 10, whose weight is 0.
      for (int id : List.of(10, 11)) {
        assertThat(client.queryValue(sql + id)).isEqualTo(id == 11 ? "1" : "0");
        assertThat(
                client.queryValue(
                    "SELECT round_trip_count <= 2, attempt_count FROM convoy.last_query"))
            .isEqualTo("t|1");
      }
    }
  }

  @Test
  void preparedQueriesMatchReferenceWhileRowsChange() throws IOException, SQLException {
    SplittableRandom random = new SplittableRandom(Long.getLong("random.firstSeed", 0));
    try (SqlClient reference = new SqlClient(ReferenceServer.getShared().connect());
        SqlClient client = connect()) {
      reference.execute(CREATE_TABLES);
      for (int round = 0; round < 60; round++) {
        // Every other round reads its own uncommitted changes.
        String change =
            (round % 2 == 0 ? "BEGIN; " : "")
                + "UPDATE fetch_orders SET account = account + 1, total = total + 1 WHERE id %% 211 = %d; DELETE FROM fetch_payments WHERE order_id = %d"
                    .formatted(random.nextInt(211), random.nextInt(30_000))
                + (round % 2 == 0 ? "" : "; COMMIT");
        reference.execute(change);
        client.execute(change);
        for (String query : QUERIES) {
          List<Object> values =
              VARIABLE
                  .matcher(query)
                  .results()
                  .map(match -> drawValue(match.group(1), random))
                  .toList();
          assertThat(queryPrepared(client, query, values))
              .as("%s with %s", query, values)
              .isEqualTo(queryPrepared(reference, query, values));
        }
      }
    }
  }

  @Test
  void reusedPlanReadsCurrentTime() throws SQLException {
    try (SqlClient client = connect()) {
      client.execute("CREATE TABLE fetch_visits (id integer PRIMARY KEY, seen_at timestamptz)");
      for (int id = 0; id < 6; id++) {
        client.execute("BEGIN; INSERT INTO fetch_visits VALUES (" + id + ", now())");
        assertThat(
                queryPrepared(
                    client,
                    "SELECT count(*) FROM fetch_visits WHERE id = :id AND seen_at BETWEEN now() AND current_timestamp AND seen_at::date = current_date",
                    List.of(id)))
            .containsExactly("1");
        assertThat(
                queryPrepared(
                    client,
                    "SELECT localtimestamp::text FROM fetch_visits WHERE id = :id",
                    List.of(id)))
            .containsExactly(client.queryValue("SELECT localtimestamp::text"));
        client.execute("COMMIT");
      }
    }
  }

  @Test
  void untypedParameterIsPartOfPlanKey() throws SQLException {
    try (SqlClient client = connect();
        PreparedStatement statement =
            client
                .connection()
                .prepareStatement("SELECT count(*) FROM fetch_orders WHERE id = ? AND id < ?")) {
      for (int bound = 0; bound < 8; bound++) {
        statement.setLong(1, 2);
        statement.setObject(2, Integer.toString(bound), java.sql.Types.OTHER);
        assertThat(SqlClient.readRows(statement.executeQuery()))
            .containsExactly(bound > 2 ? "1" : "0");
      }
    }
  }

  @Test
  void readsOnlyShardsOfKeys() throws SQLException {
    try (SqlClient client = connect()) {
      for (long id = 10_001; id < 10_030; id += 3) {
        assertThat(queryPrepared(client, QUERIES.get(2), List.of(LocalDate.of(2020, 1, 5), id)))
            .hasSize(1);
        // Each of the two fetches needs at most one request.
        assertThat(
                client.queryValue(
                    "SELECT round_trip_count <= least(2, round_trip_bound) FROM convoy.last_query"))
            .isEqualTo("t");
      }
    }
  }

  @Test
  void streamsRowsThatExceedReply() throws SQLException {
    try (SqlClient client = connect()) {
      client.execute(
          "CREATE TABLE fetch_notes (id integer PRIMARY KEY, body text); INSERT INTO fetch_notes SELECT n, repeat(n::text || 'x', 150000) FROM generate_series(1, 9) n");
      assertThat(
              client.queryRows("SELECT body FROM fetch_notes WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)"))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.rangeClosed(1, 8).mapToObj(id -> (id + "x").repeat(150_000)).toList());
      assertThat(
              client.queryValue(
                  "SELECT round_trip_count BETWEEN 3 AND round_trip_bound FROM convoy.last_query"))
          .isEqualTo("t");
    }
  }

  @Test
  void frequentKeyDoesNotRunPlanOfRareKey() throws SQLException {
    try (SqlClient client = connect()) {
      for (int account : new int[] {500, 501, 502, 503, 1}) {
        var _ = queryPrepared(client, UNPAID, List.of(account, LocalDate.of(2020, 1, 5)));
        assertThat(client.queryValue("SELECT replan_count FROM convoy.last_query")).isEqualTo("0");
      }
    }
  }

  @Test
  void plansAgainIfJoinHasTooManyKeys() throws SQLException {
    try (SqlClient client = connect()) {
      String query =
          "SELECT count(*) FROM (VALUES (5000), (1)) v(last), generate_series(1, last) n, fetch_orders o WHERE o.id = n";
      assertThat(client.queryRows("EXPLAIN " + query).toString()).contains("Exchange fetch");
      assertThat(client.queryValue(query)).isEqualTo("5001");
      assertThat(client.queryValue("SELECT replan_count FROM convoy.last_query")).isEqualTo("1");
    }
  }

  @Test
  void reusedPlanFollowsSpreadKeysPrivilegesAndTemporaryTables() throws SQLException {
    try (SqlClient owner = connect()) {
      owner.execute(
          "CREATE TABLE fetch_events (id integer PRIMARY KEY, account integer); INSERT INTO fetch_events SELECT n, n FROM generate_series(1, 5000) n");
      owner.execute("CREATE INDEX ON fetch_events (account)");
      owner.execute(
          "ANALYZE fetch_events; CREATE USER fetch_reader; GRANT SELECT ON fetch_events TO fetch_reader");
      String query = "SELECT count(*) FROM fetch_events WHERE account = :account";
      try (SqlClient reader = cluster.connectAs(1, "fetch_reader")) {
        for (int account = 1; account < 5; account++) {
          assertThat(queryPrepared(reader, query, List.of(account))).containsExactly("1");
        }
        owner.execute("INSERT INTO fetch_events SELECT n, 7 FROM generate_series(5001, 100000) n");
        assertThat(queryPrepared(reader, query, List.of(7))).containsExactly("95001");
        owner.execute("REVOKE SELECT ON fetch_events FROM fetch_reader");
        assertThat(queryPrepared(owner, query, List.of(8))).containsExactly("1");
        assertThatThrownBy(() -> queryPrepared(reader, query, List.of(8)))
            .hasMessageContaining("permission denied");
      }
      try (SqlClient other = connect()) {
        other.execute("CREATE TEMPORARY TABLE fetch_events (account integer)");
        assertThat(queryPrepared(owner, query, List.of(8))).containsExactly("1");
        assertThat(queryPrepared(other, query, List.of(8))).containsExactly("0");
      }
    }
  }

  private static SqlClient connect() throws SQLException {
    return new SqlClient(cluster.connect(1));
  }

  private static Object drawValue(String name, SplittableRandom random) {
    return switch (name) {
      case "id" -> (Object) random.nextLong(31_000);
      case "account" ->
          random.nextInt(20) == 0
              ? null
              : (Object) (random.nextInt(5) == 0 ? 1 : random.nextInt(1000));
      case "day" -> LocalDate.of(2020, 1, 2 + 4 * random.nextInt(4));
      default -> BigDecimal.valueOf(random.nextInt(150), 2);
    };
  }

  private static List<String> queryPrepared(SqlClient client, String query, List<Object> values)
      throws SQLException {
    try (PreparedStatement statement =
        client.connection().prepareStatement(VARIABLE.matcher(query).replaceAll("?"))) {
      for (int index = 0; index < values.size(); index++) {
        statement.setObject(index + 1, values.get(index));
      }
      return SqlClient.readRows(statement.executeQuery());
    }
  }
}
