package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.FreightQueries;
import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Runs the freight templates at the tiny size against PostgreSQL, and again after every node is
 * killed.
 */
final class FreightTest {
  private static final int NODE_COUNT = 3;

  @Test
  void matchesReferenceBeforeAndAfterKill() throws Exception {
    Map<String, QueryOutcome> expected = computeExpectedAnswers();
    try (TestCluster cluster = new TestCluster(NODE_COUNT, 8)) {
      TestCluster.runConvoy(
              "bench",
              "freight",
              "load",
              "--size",
              "tiny",
              "--hosts",
              "127.0.0.1:" + cluster.getSqlPort(1))
          .getCheckedOutput();
      for (PlanVariant variant : PlanVariant.listVariants()) {
        assertAnswers(cluster, 1, variant, expected);
      }
      for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
        ProcessHandle process = cluster.getProcess(nodeId);
        process.destroyForcibly();
        process.onExit().get(1, TimeUnit.MINUTES);
      }
      cluster.startNodes();
      for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
        assertAnswers(cluster, nodeId, PlanVariant.listVariants().getFirst(), expected);
      }
    }
  }

  private static Map<String, QueryOutcome> computeExpectedAnswers()
      throws IOException, SQLException {
    ReferenceServer reference = ReferenceServer.getShared();
    TestCluster.runConvoy(
            "bench",
            "freight",
            "load",
            "--size",
            "tiny",
            "--plain-ddl",
            "--database",
            "postgres",
            "--hosts",
            "127.0.0.1:" + reference.getPort())
        .getCheckedOutput();
    try (Connection connection = reference.connect()) {
      new SqlClient(connection)
          .execute(
              "CREATE INDEX ON shipments (lane_id, ship_date); CREATE INDEX ON shipments (lane_id, shipped_at); CREATE INDEX ON shipments (customer_id, shipped_at);"
                  + "CREATE INDEX ON shipments (carrier_id); CREATE INDEX ON invoices (customer_id, issued_on); ANALYZE");
      return FreightQueries.TEMPLATES.stream()
          .collect(
              Collectors.toMap(
                  name -> name, name -> QueryOutcome.execute(connection, readQuery(name))));
    }
  }

  private static void assertAnswers(
      TestCluster cluster, int nodeId, PlanVariant variant, Map<String, QueryOutcome> expected)
      throws SQLException {
    try (Connection connection = cluster.connect(nodeId)) {
      new SqlClient(connection).execute(variant.toSql());
      for (String name : FreightQueries.TEMPLATES) {
        QueryOutcome actual = QueryOutcome.execute(connection, readQuery(name));
        assertThat(actual.getSqlState())
            .as("%s with %s: %s", name, variant, actual.error())
            .isEqualTo("00000");
        assertThat(actual).as("%s with %s", name, variant).isEqualTo(expected.get(name));
      }
    }
  }

  private static String readQuery(String name) {
    return FreightQueries.readQuery(name, "2026-12-29");
  }
}
