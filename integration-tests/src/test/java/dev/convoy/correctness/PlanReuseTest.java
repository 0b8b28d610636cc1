package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Repeats statements while something changes that their cached plans depend on. */
class PlanReuseTest {
  private static final String CREATE_SHAPED =
      """
      CREATE TABLE shaped (id integer PRIMARY KEY, k integer, day date NOT NULL, cost numeric(8, 2));
      INSERT INTO shaped SELECT n, nullif(n % 3 * n % 23, 7), DATE '2020-01-01' + n % 31, nullif(n * 37 % 101, 5) - 20
      FROM generate_series(1, 1000) n""";
  private static final Pattern VARIABLE = Pattern.compile(":(day|factor|count)");
  private static final List<String> SHAPES =
      Stream.of(
              "s.day = :day AND s.cost > :factor * (SELECT avg(p.cost) FROM shaped p WHERE p.k = s.k AND p.day BETWEEN s.day - 7 AND s.day - 1)",
              "s.day >= :day AND s.cost * :factor > (SELECT avg(p.cost) + :factor FROM shaped p WHERE p.k = s.k AND p.day >= s.day - 7 AND p.day < s.day)",
              "s.day BETWEEN :day AND :day AND NOT EXISTS (SELECT FROM shaped p WHERE p.k = s.k AND p.day = :day AND p.cost > s.cost)",
              "s.day = DATE '2020-01-20' AND EXISTS (SELECT FROM shaped p WHERE p.id BETWEEN s.id - :factor AND s.id + :factor AND p.cost > s.cost + :factor)",
              "s.id IN (:count, :count) AND s.cost > ALL (SELECT p.cost - :count FROM shaped p WHERE p.k = s.k AND p.day = :day)",
              "s.k = :count AND (SELECT count(*) FROM shaped p WHERE p.k = s.k AND p.cost > s.cost) < :count",
              "s.k IN (SELECT p.k FROM shaped p GROUP BY p.k HAVING sum(p.id / :count) > 2000 * :factor + max(p.id + :count))",
              "s.day = :day AND s.k NOT IN (SELECT p.k FROM shaped p WHERE p.day = :day ORDER BY p.cost * :factor, p.id LIMIT 3)")
          .map(
              condition ->
                  "SELECT count(*), sum(s.cost * :factor), sum(s.id) FROM shaped s WHERE "
                      + condition)
          .toList();

  @Test
  void repeatedStatementFollowsClockTimeZoneAndSchema() throws IOException, SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TABLE reused (id integer PRIMARY KEY, k integer, seen_at timestamptz)");
      client.execute(
          "INSERT INTO reused SELECT n, n % 50000, TIMESTAMPTZ '2020-01-01 23:00 UTC' FROM generate_series(1, 200000) n");
      client.execute("ANALYZE reused");
      String count = "SELECT count(DISTINCT k) FROM reused WHERE ";

      String onDay = count + "seen_at < TIMESTAMP '2020-01-02'::timestamptz";
      client.execute("SET timezone = 'UTC'");
      assertThat(client.queryValue(onDay)).isEqualTo("50000");
      client.execute("SET timezone = 'Asia/Tokyo'");
      assertThat(client.queryValue(onDay)).isEqualTo("0");

      String past = count + "seen_at <= now()";
      assertThat(client.queryValue(past)).isEqualTo("50000");
      client.execute("INSERT INTO reused VALUES (0, -1, now())");
      assertThat(client.queryValue(past)).isEqualTo("50001");

      String all = count + "k < 99999";
      client.execute("CREATE INDEX reused_by_key ON reused (k)");
      assertThat(client.queryRows("EXPLAIN " + all).toString()).contains("reused_by_key");
      assertThat(client.queryValue(all)).isEqualTo("50001");
      client.execute("DROP INDEX reused_by_key");
      client.execute("DELETE FROM reused WHERE id = 0");
      assertThat(client.queryValue(all)).isEqualTo("50000");
      client.execute("TRUNCATE reused");
      assertThat(client.queryValue(all)).isEqualTo("0");
    }
  }

  /** A generic plan or replayed decisions serve most of these statements. */
  @Test
  void statementsWithRandomConstantsMatchReference() throws IOException, SQLException {
    SplittableRandom random = new SplittableRandom(Long.getLong("random.firstSeed", 0));
    try (SqlClient reference = new SqlClient(ReferenceServer.getShared().connect());
        SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      reference.execute(CREATE_SHAPED);
      client.execute(CREATE_SHAPED);
      client.execute(
          "CREATE INDEX shaped_recent ON shaped (k, day) INCLUDE (id, cost) WHERE day >= DATE '2020-01-15'");
      client.execute("ANALYZE shaped");
      client.execute("SET convoy.false_node_count = 16");
      for (int index = 0; index < Integer.getInteger("random.queryCount", 240); index++) {
        String sql =
            VARIABLE
                .matcher(SHAPES.get(index % SHAPES.size()))
                .replaceAll(variable -> drawConstant(variable.group(), random));
        QueryOutcome expected = QueryOutcome.execute(reference.connection(), sql);
        QueryOutcome actual = QueryOutcome.execute(client.connection(), sql);
        assertThat(expected.getSqlState()).as(sql).isIn("00000", "22003", "22012");
        assertThat(actual.isEquivalent(expected))
            .as(() -> sql + ": " + actual.describeDifference(expected))
            .isTrue();
      }
    }
  }

  private static String drawConstant(String variable, SplittableRandom random) {
    return switch (variable) {
      case ":day" -> "DATE '2020-01-%02d'".formatted(1 + 7 * random.nextInt(5));
      case ":factor" -> "(" + BigDecimal.valueOf(5L * random.nextInt(-2, 5), 1) + ")";
      default -> "(" + (random.nextInt(20) == 0 ? Integer.MAX_VALUE : random.nextInt(-1, 6)) + ")";
    };
  }
}
