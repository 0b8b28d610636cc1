package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Repeats statements while something changes that their cached plans depend on. */
class PlanReuseTest {
  @Test
  void repeatedStatementFollowsClockTimeZoneAndSchema() throws IOException, SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TABLE reused (id integer PRIMARY KEY, k integer, seen_at timestamptz)");
      client.execute(
          "INSERT INTO reused SELECT n, n % 50000, TIMESTAMPTZ '2020-01-01 23:00 UTC' FROM generate_series(1, 200000) n");
      client.execute("ANALYZE reused");
      String count = "SELECT count(DISTINCT k) FROM reused WHERE ";

      String onDay = count + "seen_at < TIMESTAMP '2020-01-02'::timestamptz";
      client.execute("SET timezone = 'UTC'");
      assertThat(client.queryValue(onDay)).isEqualTo("50000");
      client.execute("SET timezone = 'Asia/Tokyo'");
      assertThat(client.queryValue(onDay)).isEqualTo("0");

      String past = count + "seen_at <= now()";
      assertThat(client.queryValue(past)).isEqualTo("50000");
      client.execute("INSERT INTO reused VALUES (0, -1, now())");
      assertThat(client.queryValue(past)).isEqualTo("50001");

      String all = count + "k < 99999";
      client.execute("CREATE INDEX reused_by_key ON reused (k)");
      assertThat(client.queryRows("EXPLAIN " + all).toString()).contains("reused_by_key");
      assertThat(client.queryValue(all)).isEqualTo("50001");
      client.execute("DROP INDEX reused_by_key");
      client.execute("DELETE FROM reused WHERE id = 0");
      assertThat(client.queryValue(all)).isEqualTo("50000");
      client.execute("TRUNCATE reused");
      assertThat(client.queryValue(all)).isEqualTo("0");
    }
  }
}
