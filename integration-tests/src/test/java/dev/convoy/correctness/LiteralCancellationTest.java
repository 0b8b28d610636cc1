package dev.convoy.correctness;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A query without a table is evaluated by its session, outside of the workers. */
final class LiteralCancellationTest {
  @Test
  void endsAtTheStatementTimeout() throws SQLException {
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
      client.execute("SET statement_timeout = '500ms'");
      // Such long texts are not folded. The match takes the product of their lengths.
      client.assertFails(
          "57014", "SELECT repeat('z', 600000) LIKE '%' || repeat('z', 60000) || 'yz%'");
    }
  }
}
