package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the plans that treat frequent keys specially with PostgreSQL. Random costs select them
 * on small tables.
 */
class FrequentKeyTest {
  private static final int SEED_COUNT = 24;

  /**
   * Half of the keys are 1 and a fifth are NULL. Positions repeat, and include negative values and
   * NULL.
   */
  private static final String SCHEMA =
      """
      DROP TABLE IF EXISTS skewed_events, skewed_labels, skewed_shards, skewed_copies;
      CREATE TABLE skewed_events (id integer PRIMARY KEY, k integer, position integer, amount numeric(8, 2));
      CREATE TABLE skewed_labels (id integer PRIMARY KEY, k integer, amount numeric(8, 2));
      INSERT INTO skewed_events
      SELECT n, CASE WHEN n % 10 < 5 THEN 1 WHEN n % 10 > 6 THEN n % 37 END,
             nullif(n * 7919 % 503 - 250, 7), nullif(n * 31 % 97, 5) * 0.25
      FROM generate_series(1, 1500) n;
      INSERT INTO skewed_labels SELECT n, nullif(n % 23, 4), n * 0.5 FROM generate_series(1, 60) n;
      ANALYZE skewed_events;
      ANALYZE skewed_labels
      """;

  private static final String PLACED_TABLES =
      """
      CREATE TABLE skewed_shards (id integer, k integer NOT NULL, position integer, amount numeric(8, 2)) %s;
      CREATE TABLE skewed_copies (id integer, k integer) %s;
      INSERT INTO skewed_shards SELECT id, coalesce(k, 2), position, amount FROM skewed_events;
      INSERT INTO skewed_copies SELECT id, k FROM skewed_labels
      """;

  @BeforeAll
  static void createTables() throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      for (String statement : SCHEMA.split(";", -1)) {
        convoy.execute(statement);
        reference.execute(statement);
      }
      convoy.execute(
          PLACED_TABLES.formatted("WITH (shard_key = 'k')", "WITH (distribution = 'replicated')"));
      reference.execute(PLACED_TABLES.formatted("", ""));
      convoy.execute("ANALYZE skewed_shards");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT e.id, l.id FROM skewed_events e JOIN skewed_labels l ON e.k = l.k",
        "SELECT e.id, l.id FROM skewed_labels l LEFT JOIN skewed_events e ON e.k = l.k AND e.amount < l.amount",
        "SELECT e.id, l.id FROM skewed_events e FULL JOIN skewed_labels l ON e.k = l.k AND e.amount < l.amount",
        "SELECT e.id, l.id FROM skewed_events e LEFT JOIN skewed_labels l ON e.k IS NOT DISTINCT FROM l.k",
        "SELECT id FROM skewed_events e WHERE NOT EXISTS (SELECT FROM skewed_labels l WHERE l.k = e.k AND l.amount = e.amount + e.id % 2)",
        "SELECT id, amount IN (SELECT l.amount FROM skewed_labels l WHERE l.k = e.k) FROM skewed_events e",
      })
  void joinsWithFrequentKeysInPlace(String sql) throws IOException, SQLException {
    assertThat(compareUnderRandomCosts(sql)).contains("spreading");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY position * 3 + 99000), avg(amount) FROM skewed_events GROUP BY k",
        "SELECT k, id % 2, percentile_cont(ARRAY[0, 0.37, 1]) WITHIN GROUP (ORDER BY position * amount DESC) FILTER (WHERE id > 9) FROM skewed_events GROUP BY 1, 2",
        "SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY (position - 9000) * interval '1 hour'), count(*) FROM skewed_events",
        "SELECT k, percentile_cont(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY position DESC), count(*) FROM skewed_events GROUP BY k",
        "SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY amount), count(*) FROM skewed_events WHERE id % 2 = 2",
        "SELECT percentile_disc(0.2) WITHIN GROUP (ORDER BY e.position / l.amount) FROM skewed_events e JOIN skewed_labels l USING (k)"
      })
  void findsPercentilesOfLargeGroupsInTwoPasses(String sql) throws IOException, SQLException {
    assertThat(compareUnderRandomCosts(sql)).contains("coarsen");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITION BY k ORDER BY position, id",
        "PARTITION BY k ORDER BY position DESC, id",
        "ORDER BY position NULLS FIRST, id",
        "ORDER BY amount DESC NULLS LAST, id"
      })
  void splitsLargePartitionsOfOrderedWindow(String window) throws IOException, SQLException {
    String sql =
        "SELECT id, row_number() OVER w, sum(amount) OVER w, count(amount) FILTER (WHERE id > 9) OVER w, min(amount) OVER w FROM skewed_events WINDOW w AS ("
            + window
            + ")";
    assertThat(compareUnderRandomCosts(sql)).contains("position_bucket");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM skewed_events e WHERE amount NOT IN (SELECT p.amount FROM skewed_events p WHERE p.position = e.position AND p.id > 600)",
        "SELECT id FROM skewed_events e WHERE position NOT IN (SELECT p.position FROM skewed_events p WHERE p.k = e.k AND p.id > 600)",
        "SELECT id FROM skewed_events e WHERE amount >= ALL (SELECT p.amount FROM skewed_events p WHERE p.position = e.position AND p.k = e.k)"
      })
  void excludesKeysWithNullBeforeQuantifiedComparison(String sql) throws IOException, SQLException {
    assertThat(compareUnderRandomCosts(sql)).containsPattern("(amount|position) IS NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM skewed_events e WHERE id < 500 AND EXISTS (SELECT FROM skewed_events p WHERE p.position = e.position AND p.id <> e.id AND p.id + e.id < 900 AND p.id < 600)",
        "SELECT e.id, p.id FROM skewed_events e JOIN skewed_events p ON p.amount = e.amount AND p.id < e.id WHERE e.id < 120 AND p.k = 1",
        "SELECT e.id, p.id FROM skewed_events e LEFT JOIN skewed_events p ON p.position = e.position AND p.k > e.k AND p.id < 700"
      })
  void findsRepeatedKeysBeforeSelfJoin(String sql) throws IOException, SQLException {
    assertThat(compareUnderRandomCosts(sql, "unnest")).contains("key_hash");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(*), sum(amount) FROM skewed_events e WHERE position > 0 OR amount > (SELECT l.amount FROM skewed_labels l WHERE l.id = e.position + 100) GROUP BY k",
        "SELECT count(*), max(id) FROM skewed_events e WHERE EXISTS (SELECT FROM skewed_labels l WHERE l.k = e.k) OR amount IN (SELECT l.amount FROM skewed_labels l WHERE l.id = e.position)"
      })
  void aggregatesAcceptedRowsWithoutJoiningThem(String sql) throws IOException, SQLException {
    assertThat(compareUnderRandomCosts(sql, "unnest")).contains("NOT coalesce(");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(amount) FROM skewed_shards WHERE position > -100",
        "SELECT k, count(*), max(id) FROM skewed_shards GROUP BY k",
        "SELECT e.id, c.id FROM skewed_shards e JOIN skewed_copies c ON e.k = c.k WHERE e.id < 400",
        "SELECT e.id FROM skewed_shards e WHERE NOT EXISTS (SELECT FROM skewed_shards p WHERE p.k = e.k AND p.position = e.position + 1)"
      })
  void splitsTheShardOfAFrequentKeyOverItsReplicas(String sql) throws IOException, SQLException {
    assertThat(compareUnderRandomCosts(sql)).contains("split_over_replicas");
  }

  @Test
  void keepsPeersTogetherInSplitWindow() throws IOException, SQLException {
    String sql =
        "SELECT id, rank() OVER w, sum(id) OVER w FROM skewed_events WINDOW w AS (PARTITION BY k ORDER BY position)";
    assertThat(compareUnderRandomCosts(sql)).contains("position_bucket");
  }

  /** Asserts that every seed gives PostgreSQL's rows, and returns the plans. */
  static String compareUnderRandomCosts(String sql) throws IOException, SQLException {
    return compareUnderRandomCosts(sql, "auto");
  }

  private static String compareUnderRandomCosts(String sql, String strategy)
      throws IOException, SQLException {
    StringBuilder plans = new StringBuilder();
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      List<String> expected = reference.queryRows(sql).stream().sorted().toList();
      convoy.execute("SET convoy.subquery_strategy = " + strategy);
      for (int seed = 1; seed <= SEED_COUNT; seed++) {
        convoy.execute("SET convoy.cost_noise_seed = " + seed);
        plans.append(convoy.queryRows("EXPLAIN " + sql));
        assertThat(convoy.queryRows(sql).stream().sorted().toList())
            .as("seed %d", seed)
            .isEqualTo(expected);
      }
    }
    return plans.toString();
  }
}
