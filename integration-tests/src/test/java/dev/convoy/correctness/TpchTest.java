package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Compares the 22 TPC-H queries with PostgreSQL. The system property {@code tpch.scaleFactor} sets
 * the size.
 */
final class TpchTest {
  private static final double SCALE_FACTOR =
      Double.parseDouble(System.getProperty("tpch.scaleFactor", "0.01"));

  @Test
  void matchesReference() throws IOException, SQLException {
    try (Connection reference = ReferenceServer.getShared().connect();
        Connection convoy = TestCluster.getShared().connect(1)) {
      for (Connection connection : List.of(reference, convoy)) {
        for (TpchTable<?> table : TpchTable.getTables()) {
          loadTable(table, connection);
        }
      }
      new SqlClient(reference)
          .execute(
              "CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON lineitem (l_orderkey); CREATE INDEX ON partsupp (ps_partkey); ANALYZE");
      for (int number = 1; number <= Tpch.QUERY_COUNT; number++) {
        List<String> statements = Tpch.readStatements(number);
        for (String definition : statements.subList(0, statements.size() - 1)) {
          new SqlClient(reference).execute(definition);
          new SqlClient(convoy).execute(definition);
        }
        compareAnswers(statements.getLast(), reference, convoy);
      }
    }
  }

  private static void compareAnswers(String sql, Connection reference, Connection convoy)
      throws SQLException {
    QueryOutcome expected = QueryOutcome.execute(reference, sql);
    assertThat(expected.getSqlState()).as(sql).isEqualTo("00000");
    for (PlanVariant variant : PlanVariant.listVariants()) {
      new SqlClient(convoy).execute(variant.toSql());
      assertThat(QueryOutcome.execute(convoy, sql)).as("%s %s", variant, sql).isEqualTo(expected);
    }
  }

  private static void loadTable(TpchTable<?> table, Connection connection)
      throws IOException, SQLException {
    new SqlClient(connection).execute(Tpch.createDefinition(table));
    StringWriter rows = new StringWriter();
    Tpch.writeRows(table, SCALE_FACTOR, 1, 1, rows);
    Tpch.copyRows(connection, table, new StringReader(rows.toString()));
  }
}
