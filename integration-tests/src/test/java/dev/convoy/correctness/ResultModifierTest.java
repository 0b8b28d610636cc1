package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result reports the precision and scale of a numeric only if the query declares them. */
final class ResultModifierTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT cost, cost * 2, cost::numeric(5, 1), 1.50, round(cost, 1) FROM modifier_costs ORDER BY 1",
        "SELECT cost, sum(cost), max(cost), array_agg(cost) FROM modifier_costs GROUP BY cost",
        "SELECT DISTINCT c.cost, (SELECT cost FROM modifier_costs) FROM modifier_costs c LIMIT 3",
        "SELECT cost FROM modifier_costs UNION SELECT cost FROM modifier_costs",
        "SELECT cost, count(*) FROM modifier_costs GROUP BY ROLLUP (cost)",
        "WITH c AS MATERIALIZED (SELECT cost FROM modifier_costs) SELECT * FROM c LEFT JOIN c d USING (cost)",
        "UPDATE modifier_costs SET cost = 2 RETURNING cost, cost + 1",
        "INSERT INTO modifier_costs VALUES (3) RETURNING cost, cost + 1",
        "INSERT INTO modifier_costs VALUES (3) ON CONFLICT DO NOTHING RETURNING cost",
        "DELETE FROM modifier_costs RETURNING cost, cost + 1"
      })
  void matchesReference(String sql) throws IOException, SQLException {
    try (Connection reference = ReferenceServer.getShared().connect();
        Connection convoy = TestCluster.getShared().connect(1)) {
      assertThat(describeResults(convoy, sql)).isEqualTo(describeResults(reference, sql));
    }
  }

  /** Returns the columns of the prepared statement, and then those of its result. */
  private static List<String> describeResults(Connection connection, String sql)
      throws SQLException {
    connection.setAutoCommit(false);
    List<String> columns = new ArrayList<>();
    try (Statement setup = connection.createStatement();
        PreparedStatement prepared = connection.prepareStatement(sql)) {
      setup.execute("CREATE TABLE modifier_costs (cost numeric(12, 2) PRIMARY KEY)");
      addColumns(prepared.getMetaData(), columns);
      try (ResultSet rows = setup.executeQuery(sql)) {
        addColumns(rows.getMetaData(), columns);
      }
    }
    connection.rollback();
    return columns;
  }

  private static void addColumns(ResultSetMetaData result, List<String> columns)
      throws SQLException {
    for (int column = 1; column <= result.getColumnCount(); column++) {
      columns.add(result.getPrecision(column) + "," + result.getScale(column));
    }
  }
}
