package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The second execution of a query after a data error. */
final class ErrorConfirmationTest {
  @Test
  void keepsTheOnlyKeyAfterAnUnrelatedError() throws SQLException {
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
      client.execute(
          """
          BEGIN; SET LOCAL statement_timeout = '2min';
          CREATE TABLE only_key_loads AS SELECT n AS id, n::text AS reference FROM generate_series(1, 400000) AS series(n)""");
      String sql =
          """
          WITH unread AS MATERIALIZED (SELECT 1 / (id - 7) AS ratio FROM only_key_loads)
          SELECT count((SELECT max(id) FROM only_key_loads p WHERE 'x' IS NULL OR p.id = s.reference::integer)),
            count(CASE WHEN id < 0 THEN (SELECT max(ratio) FROM unread) END)
          FROM only_key_loads s""";
      assertThat(client.queryValue(sql)).isEqualTo("400000|0");
      client.execute("ROLLBACK");
    }
  }

  @Test
  void causesNoSideEffectForARowWhoseConditionFails() throws SQLException {
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient other = TestCluster.getShared().connectAs(1, "convoy")) {
      String sql =
          "SELECT pg_terminate_backend(pid) FROM (SELECT %s AS pid, n FROM generate_series(0, 0) n) t WHERE 1 / n > 0"
              .formatted(other.queryValue("SELECT pg_backend_pid()"));
      assertThatThrownBy(() -> client.execute(sql)).hasMessageContaining("division by zero");
      assertThat(other.queryValue("SELECT 1")).isEqualTo("1");
    }
  }
}
