package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Queries on an index return the table's answers while its spread keys grow. */
class IndexQueryTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT k, count(*), sum(amount) FROM growing GROUP BY k HAVING count(*) > 40",
          "SELECT count(*), sum(amount) FROM growing WHERE k = 7",
          "SELECT sum(median * coalesce(k, -1)) FROM (SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) median FROM growing GROUP BY k) t",
          "SELECT k, amount % 2, percentile_cont(0.3) WITHIN GROUP (ORDER BY amount), mode() WITHIN GROUP (ORDER BY amount) FROM growing GROUP BY 1, 2 HAVING count(*) > 15",
          "SELECT sum(mean) FROM (SELECT amount, avg(amount) OVER (PARTITION BY k) mean FROM growing) t WHERE amount > mean",
          "SELECT count(*) FROM growing s WHERE amount + 90 NOT IN (SELECT amount FROM growing WHERE k = s.k)",
          "SELECT count(*) FROM growing s WHERE amount + 5 > ALL (SELECT amount FROM growing WHERE k = s.k)",
          "SELECT count(*) FROM growing s WHERE amount > (SELECT avg(amount) FROM growing WHERE k IS NOT DISTINCT FROM s.k)",
          """
          SELECT sum((SELECT count(*) FROM growing WHERE k = s.k AND at >= s.at - interval '2 days' AND at < s.at))
          FROM growing s WHERE at >= '2026-01-05' AND at < '2026-01-06'""");

  @Test
  void matchesTheTableWhileKeysBecomeSpread() throws SQLException {
    try (SqlClient reader = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient writer = new SqlClient(TestCluster.getShared().connect(2))) {
      writer.execute("CREATE TABLE growing (id integer, k integer, at timestamp, amount integer)");
      writer.execute(createInsert("n % 5000", 100_000));
      writer.execute("CREATE INDEX growing_by_key ON growing (k, at) INCLUDE (amount)");
      writer.execute("ANALYZE growing");
      assertThat(compareAnswers(reader))
          .contains("growing_by_key", "Shards:")
          .doesNotContain("spread keys");

      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      compareAnswers(reader);
      writer.execute(createInsert("7", 20_000));
      compareAnswers(reader);
      reader.execute(createInsert("7", 100));
      compareAnswers(reader);
      reader.execute(createInsert("NULL", 20_000));
      compareAnswers(reader);
      reader.execute("COMMIT");

      writer.execute("ANALYZE growing");
      assertThat(compareAnswers(reader))
          .contains("2 spread keys", "RangeSlices")
          .doesNotContain("Shards:");
      writer.execute("UPDATE growing SET id = -id WHERE k = 7");
      compareAnswers(reader);
      writer.execute("DROP TABLE growing");
    }
  }

  @Test
  void suggestsAnIndexForTheQueriesOfAnotherNode() throws SQLException {
    String sql =
        "SELECT count(*) FROM advised s WHERE amount > ? * (SELECT avg(amount) FROM advised WHERE k = s.k)";
    String suggestions = " FROM convoy.index_suggestions WHERE table_name = 'advised'";
    // Only the 50 slowest statements count, and a shared cluster has those of other tests.
    try (TestCluster cluster = new TestCluster(3, 8);
        Connection analyst = cluster.connect(1);
        PreparedStatement query = analyst.prepareStatement(sql);
        SqlClient administrator = new SqlClient(cluster.connect(2))) {
      administrator.execute(
          "CREATE TABLE advised AS SELECT n AS id, n % 50000 AS k, n % 97 AS amount, 0 AS unused FROM generate_series(1, 500000) n");
      administrator.execute("ANALYZE advised");
      for (int factor = 1; factor <= 3; factor++) {
        query.setInt(1, factor);
        query.execute();
      }
      new SqlClient(analyst).queryRows("TABLE convoy.last_query");
      assertThat(
              administrator.queryRows(
                  "SELECT query_count"
                      + suggestions
                      + " AND estimated_saving_ms <= duration_ms AND estimated_bytes BETWEEN 1e6 AND 1e7"))
          .containsExactly("3");
      String definition = administrator.queryRows("SELECT definition" + suggestions).getFirst();
      assertThat(definition).endsWith("(\"k\") INCLUDE (\"amount\")");
      administrator.execute(definition);
      assertThat(administrator.queryRows("EXPLAIN " + sql.replace('?', '2')).toString())
          .contains("advised_by_k");
      assertThat(administrator.queryRows("SELECT definition" + suggestions)).isEmpty();
      administrator.execute("DROP TABLE advised");
      assertThat(administrator.queryRows("SELECT definition" + suggestions)).isEmpty();
    }
  }

  private static String createInsert(String key, int rowCount) {
    return "INSERT INTO growing SELECT n, %s, timestamp '2026-01-01' + n * 7919 %% 10007 * interval '1 minute', nullif(n %% 9973, 0) %% 97 FROM generate_series(1, %d) n"
        .formatted(key, rowCount);
  }

  /** Repeats each query, so that results are cached, under several plans. Returns the plans. */
  private static String compareAnswers(SqlClient client) throws SQLException {
    StringBuilder plans = new StringBuilder();
    for (String sql : QUERIES) {
      client.execute("SET convoy.enable_indexes = off; SET convoy.cost_noise_seed = 0");
      List<String> expected = client.queryRows(sql);
      assertThat(client.queryRows("EXPLAIN " + sql).toString()).doesNotContain("growing_by_key");
      for (int seed : new int[] {0, 0, 0, 1, 2}) {
        client.execute("SET convoy.enable_indexes = on; SET convoy.cost_noise_seed = " + seed);
        String plan = String.join("\n", client.queryRows("EXPLAIN " + sql));
        assertThat(client.queryRows(sql)).as(plan).containsExactlyInAnyOrderElementsOf(expected);
        plans.append(plan);
      }
    }
    return plans.toString();
  }
}
