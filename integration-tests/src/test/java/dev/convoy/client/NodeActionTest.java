package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function with a side effect is called for exactly the rows that reach it. */
@Timeout(120)
final class NodeActionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT EXISTS (SELECT FROM %2$s WHERE %1$s)",
        "SELECT EXISTS (SELECT FROM %2$s WHERE (SELECT %1$s))",
        "SELECT EXISTS (SELECT count(%s) FROM %s)",
        "SELECT EXISTS (SELECT %s FROM %s GROUP BY id)",
        "SELECT id FROM %2$s, %1$s",
        "SELECT pg_typeof(%s) FROM %s",
        "SELECT id FROM %2$s WHERE (SELECT %1$s)",
        "SELECT %s FROM %s LIMIT 1 OFFSET 1",
        "SELECT id FROM (SELECT id, %s FROM %s) calls WHERE id = (SELECT -1)"
      })
  void refusesCallsWhoseNumberDependsOnThePlan(String template) throws SQLException {
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
      client.assertFails(
          "0A000", template.formatted("pg_terminate_backend(id)", "generate_series(-2, -1) id"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH calls AS (SELECT %s FROM %s) SELECT * FROM calls",
        "SELECT %s FROM %s UNION ALL SELECT false",
        "SELECT id FROM %2$s WHERE %1$s",
        "SELECT id FROM (SELECT id, %s FROM %s) calls",
        "SELECT id FROM %2$s JOIN generate_series(-2, -1) other ON other = id AND %1$s",
        "SELECT id FROM (SELECT id FROM %2$s WHERE %1$s) calls",
        "SELECT id FROM %2$s GROUP BY id HAVING %1$s"
      })
  void refusesLimitUnlessAnAggregateReadsAllCalls(String template) throws SQLException {
    String query = template.formatted("pg_terminate_backend(id)", "generate_series(-2, -1) id");
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
      client.assertFails("0A000", query + " LIMIT 1");
      String count = "SELECT count(*) FROM (" + query + ") counted";
      assertThat(client.queryValue(count + " LIMIT 100")).isEqualTo(client.queryValue(count));
      client.assertFails("0A000", count + " LIMIT 0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(%s) FILTER (WHERE is_chosen) FROM %s",
        "SELECT count(%s) FILTER (WHERE is_chosen) OVER () FROM %s",
        "SELECT CASE WHEN is_chosen THEN %s END FROM %s",
        "SELECT is_chosen AND %s FROM %s",
        "SELECT %s FROM %s WHERE is_chosen OFFSET 1",
        "SELECT FROM (SELECT count(%s) FROM %s WHERE is_chosen) calls",
        "SELECT id FROM %2$s WHERE id = (SELECT min(id) FROM %2$s WHERE is_chosen) AND %1$s",
        "SELECT id FROM %2$s WHERE %1$s AND id IN (SELECT id FROM %2$s WHERE is_chosen)",
        "SELECT id FROM %2$s JOIN (SELECT 1) one ON id = (SELECT min(id) FROM %2$s WHERE is_chosen) AND %1$s",
        "SELECT count(*) FROM (SELECT %s FROM %s WHERE is_chosen) calls",
        "WITH calls AS (SELECT %s FROM %s WHERE is_chosen) SELECT count(*) FROM calls"
      })
  void terminatesOnlyChosenSession(String template) throws SQLException, InterruptedException {
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient chosen = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient other = TestCluster.getShared().connectAs(1, "convoy")) {
      String chosenId = chosen.queryValue("SELECT pg_backend_pid()");
      String sessions =
          "(SELECT id, id = %s FROM unnest(ARRAY[%s, %s]) id) ids (id, is_chosen)"
              .formatted(chosenId, other.queryValue("SELECT pg_backend_pid()"), chosenId);
      client.queryRows(template.formatted("pg_terminate_backend(id)", sessions));
      while (!client
          .queryRows("SELECT 1 FROM pg_stat_activity WHERE pid = " + chosenId)
          .isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(other.queryValue("SELECT 1")).isEqualTo("1");
    }
  }
}
