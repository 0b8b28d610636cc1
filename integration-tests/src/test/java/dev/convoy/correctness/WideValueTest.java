package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose batches of 2,048 rows would not fit in a node's heap. */
final class WideValueTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(ascii(repeat('a', 1100000 + g))) = 97 * 2048 FROM generate_series(1, 2048) g",
        "SELECT sum(ascii(s || g)) = 97 FROM (SELECT g, repeat('a', 1100000) s FROM generate_series(1, 2048) g UNION ALL SELECT 0, 'a' ORDER BY g LIMIT 1) wide",
        "SELECT sum(g) = 1024 * 1025 FROM generate_series(1, 2048) g WHERE ascii(repeat(chr(97 + g % 2), 1100000)) = 97",
        "SELECT sum(ascii(s || g)) = 97 * 2048 FROM (SELECT repeat('a', 1100000 * max(n)) FROM generate_series(1, 1) n) wide(s), generate_series(1, 2048) g"
      })
  void dividesBatchesOfWideValues(String sql) throws SQLException {
    try (Connection connection = TestCluster.getShared().connect(1)) {
      QueryOutcome actual = QueryOutcome.execute(connection, sql);
      QueryOutcome expected = QueryOutcome.execute(connection, "SELECT 1 = 1");
      assertThat(actual.isEquivalent(expected))
          .as(() -> actual.describeDifference(expected))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT length(replace(repeat('a', 50000), 'a', repeat('b', 40000)))",
        "SELECT length(replace(repeat('a', 50000), 'a', repeat('b', 40000 + g))) FROM generate_series(1, 2) g"
      })
  void refusesValueBeforeBuildingIt(String sql) throws SQLException {
    try (Connection connection = TestCluster.getShared().connect(1)) {
      assertThatThrownBy(() -> new SqlClient(connection).execute(sql))
          .hasMessageContainingAll("out of memory", "needs 6000");
    }
  }

  /** In {@code template}, {@code term} is repeated 20,000 times, with its number for {@code #}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT sum(CASE %s ELSE 0 END) FROM numbers | WHEN n + # = 20000 THEN 2 | 6000
          SELECT count(*) FROM numbers WHERE true %s | AND n <> greatest(m, #) | 1500
          """)
  void dividesBatchesOfLongExpressions(String template, String term, String expected)
      throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TEMP TABLE numbers AS SELECT 0 k, n, n % 2 * 5000 m FROM generate_series(1, 3000) n");
      String terms =
          IntStream.range(0, 20_000)
              .mapToObj(number -> term.replace("#", Integer.toString(number)))
              .collect(Collectors.joining(" "));
      assertThat(client.queryValue(template.formatted(terms))).isEqualTo(expected);
    }
  }

  @Test
  void releasesAnExpandedValueAfterEachIteration() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TEMP TABLE documents AS SELECT jsonb_build_array(1, repeat('x', 4000000)) AS body");
      assertThat(
              client.queryValue(
                  """
                  WITH RECURSIVE steps(n) AS (
                    SELECT 1 UNION ALL SELECT n + 1 FROM steps, documents,
                      jsonb_array_elements(CASE WHEN n > 0 THEN body END) WITH ORDINALITY elements(element, ordinal)
                    WHERE ordinal = 1 AND n < 150)
                  SELECT count(*) FROM steps"""))
          .isEqualTo("150");
    }
  }

  @Test
  void releasesTheMemoryOfFunctionsAfterEachIteration() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      assertThat(
              client.queryValue(
                  """
                  WITH RECURSIVE steps(n, size) AS (
                    SELECT 1, 0 UNION ALL
                    SELECT n + 1, octet_length(repeat(chr(65 + n % 20), 4000000)) FROM steps WHERE n < 150)
                  SELECT sum(size) FROM steps"""))
          .isEqualTo("596000000");
    }
  }

  @Test
  void dividesBatchesOfLongConcatenations() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TEMP TABLE notes AS SELECT 0 k, rpad(n::text, 50) s FROM generate_series(1, 2048) n");
      assertThat(
              client.queryValue(
                  "SELECT sum(length(s%s)) FROM notes".formatted(" || s".repeat(199))))
          .isEqualTo(Integer.toString(2048 * 50 * 200));
    }
  }

  @Test
  void refusesRangeAggregatesWhoseResultsExceedTheQueryMemory() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TEMP TABLE notes AS SELECT 0 k, n, rpad(n::text, 3000) s FROM generate_series(1, 2048) n; ANALYZE notes");
      assertThat(
              client.assertFails(
                  "53200",
                  "SELECT max(length((SELECT string_agg(b.s, ',') FROM notes b WHERE b.k = a.k AND b.n < a.n))) FROM notes a"))
          .contains("cannot spill");
    }
  }

  @Test
  void comparesLongArraysAsSets() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      assertThat(
              client.queryValue(
                  "SELECT a @> b, b <@ a, b @> a, a && c, c @> c, (c || 7) && a FROM (SELECT array_agg(n) a, array_agg(1 + (300000 - n) / 2) b, array_agg(nullif(-n, -5)) c FROM generate_series(1, 300000) n) t"))
          .isEqualTo("t|t|f|f|f|t");
    }
  }

  @Test
  void refusesToStoreAnOversizedRow() throws SQLException {
    try (Connection connection = TestCluster.getShared().connect(1)) {
      assertThatThrownBy(
              () ->
                  new SqlClient(connection)
                      .execute(
                          "CREATE TEMP TABLE oversized AS SELECT s a, s b, s c, s d, s e, s f, s g FROM (SELECT repeat('x', 10000000 + n) s FROM generate_series(1, 1) n) wide"))
          .hasMessageContainingAll("row is too big", "maximum size 67108864");
    }
  }
}
