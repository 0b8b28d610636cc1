package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
