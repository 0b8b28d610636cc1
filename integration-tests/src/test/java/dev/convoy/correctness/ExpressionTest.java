package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.Resources;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Evaluates every expression of expressions.txt on rows of boundary values, and compares types,
 * values and errors with PostgreSQL.
 */
final class ExpressionTest {
  private static final int ROW_COUNT = 100;

  private static Connection reference;
  private static Connection convoy;

  @BeforeAll
  static void createSamples() throws IOException, SQLException {
    reference = ReferenceServer.getShared().connect();
    convoy = TestCluster.getShared().connect(1);
    for (Connection connection : List.of(reference, convoy)) {
      new SqlClient(connection).execute(Resources.readText("/expressions/samples.sql"));
    }
  }

  @AfterAll
  static void closeConnections() throws SQLException {
    reference.close();
    convoy.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "America/New_York"})
  void matchesReference(String timeZone) throws SQLException {
    for (Connection connection : List.of(reference, convoy)) {
      new SqlClient(connection).execute("SET TimeZone = '" + timeZone + "'");
    }
    List<String> failures =
        Resources.readText("/expressions/expressions.txt")
            .lines()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .flatMap(line -> Stream.of(line.split(" ; ")))
            .filter(expression -> timeZone.equals("UTC") || expression.contains("tz"))
            .flatMap(expression -> findFailure(expression).stream())
            .toList();
    assertThat(String.join("\n", failures)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-7",
        "'+03'",
        "5.5",
        "0",
        "'+03:00'",
        "'CET'",
        "'EST'",
        "'europe/oslo'",
        "'GMT-05:30'"
      })
  void readsTimeZoneSettingAsReferenceDoes(String value) throws SQLException {
    for (Connection connection : List.of(reference, convoy)) {
      new SqlClient(connection).execute("SET TIME ZONE " + value);
    }
    assertThat(
            compareAnswers(
                "SELECT current_setting('TimeZone'), timestamptz '2026-07-01 12:00+00'::text, timestamptz '2026-01-01 12:00+0530'::text"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 'Infinity'::float8::numeric",
        "SELECT 'NaN'::float8::numeric",
        "SELECT extract(year FROM date 'infinity')",
        "SELECT 'a' ~ '(?e)a'"
      })
  void refusesUnsupportedConstructs(String sql) {
    assertThat(QueryOutcome.execute(convoy, sql).getSqlState()).isEqualTo("0A000");
  }

  /** If some rows fail, checks the others together, and one failing row per SQLSTATE. */
  private static Optional<String> findFailure(String expression) {
    String sql = "SELECT id, " + expression + " FROM expression_samples";
    if (QueryOutcome.execute(reference, sql).error() == null) {
      return compareAnswers(sql);
    }
    return IntStream.range(0, ROW_COUNT)
        .boxed()
        .collect(
            Collectors.groupingBy(
                id -> QueryOutcome.execute(reference, sql + " WHERE id = " + id).getSqlState()))
        .entrySet()
        .stream()
        .map(
            group ->
                group.getValue().stream()
                    .limit(group.getKey().equals("00000") ? ROW_COUNT : 1)
                    .map(String::valueOf)
                    .collect(Collectors.joining(",")))
        .flatMap(ids -> compareAnswers(sql + " WHERE id IN (" + ids + ")").stream())
        .findFirst();
  }

  private static Optional<String> compareAnswers(String sql) {
    QueryOutcome expected = QueryOutcome.execute(reference, sql).sortRows();
    QueryOutcome actual = QueryOutcome.execute(convoy, sql).sortRows();
    return actual.isEquivalent(expected)
        ? Optional.empty()
        : Optional.of(sql + "\n" + actual.describeDifference(expected));
  }
}
