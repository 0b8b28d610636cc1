package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares plans that divide a shard among several workers with PostgreSQL. */
class ScanSplitTest {
  /** Each shard gets several segments, deleted rows and recent rows. */
  private static final String SCHEMA =
      """
      CREATE TABLE split_orders (id bigint PRIMARY KEY, k integer, code text);
      CREATE TABLE split_items (order_id integer NOT NULL, amount integer) %s;
      CREATE TABLE split_codes (code text NOT NULL, amount integer) %s;
      CREATE TABLE split_audits (k integer NOT NULL, order_id bigint, day date DEFAULT '2026-01-01') %s;
      INSERT INTO split_orders SELECT n, n %% 89, 'c' || n %% 301 FROM generate_series(-6000, 0) n;
      INSERT INTO split_orders SELECT n, n %% 89, 'c' || n %% 301 FROM generate_series(1, 6000) n;
      INSERT INTO split_orders SELECT n, NULL, NULL FROM generate_series(6001, 6100) n;
      INSERT INTO split_items SELECT n * 7 %% 5003, n FROM generate_series(-3000, 3000) n;
      INSERT INTO split_items SELECT n, n FROM generate_series(1, 6050) n;
      INSERT INTO split_codes SELECT 'c' || n %% 400, n FROM generate_series(1, 900) n;
      INSERT INTO split_audits SELECT greatest(1, n %% 40 - 20), n FROM generate_series(1, 6000) n;
      DELETE FROM split_orders WHERE id %% 101 = 0;
      ANALYZE split_orders;
      ANALYZE split_items;
      ANALYZE split_codes;
      ANALYZE split_audits
      """;

  @BeforeAll
  static void createTables() throws IOException, SQLException {
    Object[] options =
        Stream.of("order_id", "code", "k").map("WITH (shard_key = '%s')"::formatted).toArray();
    runScript(TestCluster.getShared().connect(1), SCHEMA.formatted(options));
    runScript(ReferenceServer.getShared().connect(), SCHEMA.formatted("", "", ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          segments   | SELECT k, count(*), max(id) FROM split_orders GROUP BY k
          key ranges | SELECT k, sum(amount) FROM split_orders o LEFT JOIN split_items i ON i.order_id = o.id GROUP BY k
          key hash   | SELECT k, count(*), sum(order_id) FROM split_audits GROUP BY k
          key hash   | SELECT n, count(*) FROM (SELECT count(*) AS n FROM split_items GROUP BY order_id) g GROUP BY n
          key hash   | SELECT k, sum(amount) FROM split_orders o FULL JOIN split_codes c USING (code) GROUP BY k
          key hash   | SELECT count(*), count(amount) FROM split_orders o FULL JOIN split_items i ON i.amount = o.id
          key hash   | SELECT sum(r) FROM (SELECT rank() OVER (PARTITION BY code ORDER BY amount) AS r FROM split_codes) w
          key ranges | SELECT count(*) FROM (SELECT id FROM split_orders WHERE k > 3 UNION SELECT id FROM split_orders WHERE k < 9) u
          """)
  void dividesShardAmongWorkers(String expectedSplit, String sql) throws IOException, SQLException {
    assertThat(FrequentKeyTest.compareUnderRandomCosts(sql)).contains("split by " + expectedSplit);
  }

  @Test
  void readsOwnWritesOnce() throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1))) {
      convoy.execute(
          "SET convoy.cost_noise_seed = 2; BEGIN; INSERT INTO split_codes SELECT * FROM split_codes");
      assertThat(convoy.queryValue("SELECT count(*) FROM split_codes")).isEqualTo("1800");
      convoy.execute("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"split_over_replicas", "split by"})
  void cachesQueryWithSplitScan(String split) throws IOException, SQLException {
    String sql =
        "SELECT count(*), max(a.k) FROM split_orders o JOIN split_audits a ON a.order_id = o.id";
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1))) {
      int seed = 0;
      do {
        assertThat(++seed).as("a seed whose plan has " + split).isLessThan(50);
        convoy.execute("SET convoy.cost_noise_seed = " + seed);
      } while (!convoy.queryRows("EXPLAIN " + sql).toString().contains(split));
      int hitCount = 0;
      for (int run = 0; run < 8; run++) {
        assertThat(convoy.queryValue(sql)).isEqualTo("5941|19");
        hitCount +=
            Integer.parseInt(
                convoy.queryValue("SELECT cached_subplan_count FROM convoy.last_query"));
      }
      assertThat(hitCount).isPositive();
    }
  }

  private static void runScript(Connection connection, String script) throws SQLException {
    try (SqlClient client = new SqlClient(connection)) {
      for (String statement : script.split(";", -1)) {
        client.execute(statement);
      }
    }
  }
}
