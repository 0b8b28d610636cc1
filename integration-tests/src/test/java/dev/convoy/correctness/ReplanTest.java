package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Runs queries whose statistics are wrong, and checks the plan that they end with. */
class ReplanTest {
  private static final String ROWS =
      "INSERT INTO %s SELECT n, %s, n %% 7 FROM generate_series(%d, %d) n";

  @Test
  void replansEachQueryAtMostTwiceWithinTheBound() throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1))) {
      convoy.execute("CREATE TABLE replanned (id integer PRIMARY KEY, k integer, v integer)");
      convoy.execute(ROWS.formatted("replanned", "n % 100", 1, 5000));
      convoy.execute("SET convoy.enable_cache = off; SET convoy.replan_row_count = 1");

      assertThat(
              convoy.queryRows("SELECT count(*) FROM replanned a JOIN replanned b ON a.k = b.id"))
          .containsExactly("4950");
      assertThat(
              convoy.queryRows(
                  "SELECT replan_count = 2 AND attempt_count = 1 AND round_trip_count <= round_trip_bound FROM convoy.last_query"))
          .containsExactly("t");
    }
  }

  @Test
  void keepsThePlanWhileReplanningIsOff() throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1))) {
      convoy.execute("CREATE TABLE not_replanned (id integer PRIMARY KEY, k integer, v integer)");
      convoy.execute(ROWS.formatted("not_replanned", "1", 1, 5000));
      convoy.execute("SET convoy.replan_row_count = 0");

      assertThat(
              convoy.queryRows(
                  "SELECT count(*) FROM not_replanned a JOIN not_replanned b ON a.k = b.id"))
          .containsExactly("5000");
      assertThat(convoy.queryRows("SELECT replan_count FROM convoy.last_query"))
          .containsExactly("0");
    }
  }
}
