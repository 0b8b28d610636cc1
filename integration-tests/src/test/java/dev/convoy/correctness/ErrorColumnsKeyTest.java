package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A plan with error columns keeps the only key of a correlation, without which it would compare all pairs. */
final class ErrorColumnsKeyTest {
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
}
