package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Exchanges deliver each row to its matches, and never wait for a reader that has closed. */
class ExchangeTest {
  private static final int SEED_COUNT = 24;

  @Test
  void joinsKeysThatHaveTheHashOfFrequentNull() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          """
          CREATE TABLE colliding_loads (id integer PRIMARY KEY, stop_ids integer[]);
          INSERT INTO colliding_loads
          SELECT n, CASE WHEN n % 5 < 3 THEN NULL WHEN n % 100 = 4 THEN ARRAY[NULL::integer] ELSE ARRAY[n] END
          FROM generate_series(1, 3000) n;
          CREATE TABLE colliding_routes (id integer PRIMARY KEY, stop_ids integer[]);
          INSERT INTO colliding_routes SELECT n, ARRAY[nullif(n, 1)] FROM generate_series(1, 3000) n""");
      client.execute("ANALYZE colliding_loads, colliding_routes");
      String sql =
          "SELECT count(r.id) FROM colliding_loads l LEFT JOIN colliding_routes r USING (stop_ids)";
      StringBuilder plans = new StringBuilder();
      client.execute("SET convoy.enable_cache = off");
      for (int seed = 1; seed <= SEED_COUNT; seed++) {
        client.execute("SET convoy.cost_noise_seed = " + seed);
        plans.append(client.queryRows("EXPLAIN " + sql));
        assertThat(client.queryValue(sql)).as("seed %d", seed).isEqualTo("1200");
      }
      assertThat(plans).contains("spreading [NULL]");
      client.execute("DROP TABLE colliding_loads, colliding_routes");
    }
  }

  /** Only one worker has the customer. The others close the aggregate without reading it. */
  @Test
  void discardsBroadcastBelowUnreadAggregate() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          """
          CREATE TABLE unread_customers (customer_id integer PRIMARY KEY, name text);
          CREATE TABLE unread_lanes (lane_id integer PRIMARY KEY, description text);
          CREATE TABLE unread_shipments (customer_id integer, lane_id integer, cost numeric(10, 2));
          INSERT INTO unread_customers SELECT n, 'c' || n FROM generate_series(0, 9999) n;
          INSERT INTO unread_lanes SELECT n, repeat(md5(n::text), 16) FROM generate_series(0, 19999) n;
          INSERT INTO unread_shipments SELECT n % 10000, n::bigint * 7919 % 20000, 1 FROM generate_series(1, 800000) n""");
      client.execute("ANALYZE unread_customers, unread_lanes, unread_shipments");
      client.execute("SET statement_timeout = '60s'; SET convoy.query_memory_limit = '16MB'");
      assertThat(
              client.queryRows(
                  """
                  SELECT c.name, totals.shipment_count, totals.total_cost, length(totals.description)
                  FROM unread_customers c
                  JOIN (SELECT s.customer_id, l.description, count(*) AS shipment_count, sum(s.cost) AS total_cost
                        FROM unread_shipments s JOIN unread_lanes l USING (lane_id) GROUP BY 1, 2) totals USING (customer_id)
                  WHERE c.name LIKE '%c4711'"""))
          .containsExactly("c4711|40|40.00|512", "c4711|40|40.00|512");
      client.execute("DROP TABLE unread_customers, unread_lanes, unread_shipments");
    }
  }
}
