package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares windows and range joins with PostgreSQL when the rows of one key exceed the memory
 * limit.
 */
class OversizedKeyTest {
  /** Key 1 has 9,000 rows, which fill five pages. */
  private static final String SCHEMA =
      """
      DROP TABLE IF EXISTS oversized_events;
      CREATE TABLE oversized_events (id integer PRIMARY KEY, k integer, kind text, position integer, amount numeric(8, 2));
      INSERT INTO oversized_events
      SELECT n, CASE WHEN n % 10 < 9 THEN 1 ELSE nullif(n % 7, 1) END, nullif(chr(97 + n * 7 % 5), 'd'),
             CASE WHEN n % 41 > 0 THEN n * 7919 % 3001 - 1500 END, nullif(n * 31 % 997 - 300, 5) * 0.25
      FROM generate_series(1, 10000) n
      """;

  @BeforeAll
  static void createTable() throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      for (String statement : SCHEMA.split(";", -1)) {
        convoy.execute(statement);
        reference.execute(statement);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "row_number() OVER w, ntile(7) OVER w, lag(kind, 2500, 'none') OVER w, lead(amount, id % 3) OVER w FROM oversized_events WINDOW w AS (PARTITION BY k ORDER BY position, id)",
        "rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(amount) OVER w FROM oversized_events WINDOW w AS (ORDER BY position DESC)",
        "sum(amount) OVER w, count(kind) OVER w, nth_value(id, 2100) OVER w, last_value(kind) OVER w FROM oversized_events WINDOW w AS (PARTITION BY k ORDER BY position, id ROWS BETWEEN 5000 PRECEDING AND 9 FOLLOWING)",
        "avg(amount) OVER w, count(*) FILTER (WHERE kind = 'a') OVER w FROM oversized_events WINDOW w AS (PARTITION BY k ORDER BY position DESC RANGE BETWEEN 1600 PRECEDING AND 3 PRECEDING)",
        "min(amount) OVER w, max(kind) OVER w FROM oversized_events WINDOW w AS (ORDER BY position GROUPS BETWEEN 2 PRECEDING AND 3 FOLLOWING EXCLUDE TIES)",
        "string_agg(kind, '') OVER w FROM oversized_events WINDOW w AS (ORDER BY position, id ROWS 4 PRECEDING)",
      })
  void evaluatesWindow(String query) throws IOException, SQLException {
    assertMatchesReference("SELECT id, " + query, "Window");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "RangeSelfJoin | SELECT sum(p.amount), max(p.kind) FROM oversized_events p WHERE p.k = s.k AND p.position >= s.position - 2000 AND p.position < s.position",
        "RangeGroupJoin | SELECT count(*), min(p.amount) FROM oversized_events p WHERE p.k IS NOT DISTINCT FROM s.k - 1 AND p.position > s.position AND p.position <= s.id - 3000",
        "RangeSelfJoin | SELECT p.id, p.kind FROM oversized_events p WHERE p.k = s.k AND p.position < s.position ORDER BY p.position DESC, p.id LIMIT 1",
        "AsOfJoin | SELECT p.id, p.kind FROM oversized_events p WHERE p.k = s.k AND p.position >= s.position ORDER BY p.position, p.id DESC LIMIT 30",
        "AsOfJoin | SELECT p.id FROM oversized_events p WHERE p.k = s.k AND p.position BETWEEN s.position - 9 AND s.position ORDER BY p.amount, p.id LIMIT 2",
        "Range | SELECT count(DISTINCT p.amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY p.id) FROM oversized_events p WHERE p.k = s.k AND p.position BETWEEN s.position - s.id % 50 AND s.position",
        "Range | SELECT count(DISTINCT p.kind) FROM oversized_events p WHERE p.k = s.k AND p.position BETWEEN s.position - 3 AND s.position",
        "RangeGroupJoin | SELECT count(*), max(p.id) FROM oversized_events p WHERE p.k = s.k AND p.position > s.position AND p.amount < s.amount",
      })
  void evaluatesRangeJoin(String operator, String subquery) throws IOException, SQLException {
    assertMatchesReference(
        "SELECT s.id, r.* FROM oversized_events s LEFT JOIN LATERAL ("
            + subquery
            + ") r ON true WHERE s.id % 23 = 0",
        operator);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k, percentile_cont(0.37) WITHIN GROUP (ORDER BY amount DESC), percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY position) FILTER (WHERE kind > 'a'), mode() WITHIN GROUP (ORDER BY kind), sum(id) FROM oversized_events GROUP BY k",
        "string_agg(kind, '' ORDER BY position, id), array_agg(DISTINCT amount) FILTER (WHERE id % 3 = 0), count(DISTINCT position), count(*) FROM oversized_events"
      })
  void evaluatesOrderedAggregates(String query) throws IOException, SQLException {
    assertMatchesReference("SELECT " + query, "Aggregate");
  }

  private static void assertMatchesReference(String sql, String operator)
      throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      List<String> expected = reference.queryRows(sql).stream().sorted().toList();
      StringBuilder plans = new StringBuilder();
      for (int seed = 0; seed < 6; seed++) {
        convoy.execute(new PlanVariant("unnest", false, seed > 0, false, seed).toSql());
        plans.append(convoy.queryRows("EXPLAIN " + sql));
        assertThat(convoy.queryRows(sql).stream().sorted().toList())
            .as("seed %d", seed)
            .isEqualTo(expected);
      }
      assertThat(plans).contains(operator);
    }
  }
}
