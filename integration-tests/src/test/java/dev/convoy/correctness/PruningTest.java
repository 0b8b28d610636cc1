package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares with PostgreSQL the queries whose scans skip rows by derived ranges or by the first rows
 * so far.
 */
final class PruningTest {
  @BeforeAll
  static void createTable() throws IOException, SQLException {
    for (Connection connection :
        List.of(TestCluster.getShared().connect(1), ReferenceServer.getShared().connect())) {
      try (SqlClient client = new SqlClient(connection)) {
        client.execute(
            "CREATE TABLE pruned_readings (id bigint PRIMARY KEY, day date NOT NULL, taken timestamp NOT NULL, sent timestamptz, level integer)");
        for (int start = 0; start < 120_000; start += 40_000) {
          client.execute(
              """
              INSERT INTO pruned_readings SELECT n, DATE '2026-03-20' + n / 7200, TIMESTAMP '2026-03-20' + n * INTERVAL '12 seconds',
                CASE WHEN n %% 11 > 0 THEN TIMESTAMPTZ '2026-03-20 00:00+00' + (n + n %% 7 * 3600) * INTERVAL '12 seconds' END, nullif(n * 7919 %% 1000, 999)
              FROM generate_series(%d, %d) n"""
                  .formatted(start, start + 39_999));
        }
        client.execute(
            "DELETE FROM pruned_readings WHERE id > 119000 OR id < 500; ANALYZE pruned_readings");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM pruned_readings ORDER BY taken DESC LIMIT 7 OFFSET 3",
        "SELECT id FROM pruned_readings WHERE level = 5 ORDER BY id DESC LIMIT 20",
        "SELECT id FROM pruned_readings ORDER BY day DESC, level, id LIMIT 10",
        "SELECT id FROM pruned_readings ORDER BY day, id DESC LIMIT 7000",
        "SELECT id FROM pruned_readings ORDER BY level DESC, id LIMIT 10",
        "SELECT count(*) FROM (SELECT FROM pruned_readings ORDER BY day DESC FETCH FIRST 2 ROWS WITH TIES) newest",
        "SELECT (SELECT max(sent) FROM pruned_readings), (SELECT min(taken) FROM pruned_readings WHERE level = 3), (SELECT max(level) FROM pruned_readings WHERE level IS NULL)",
        "SELECT count(*) FROM pruned_readings WHERE day = (SELECT max(day) - 1 FROM pruned_readings)",
        "SELECT count(*) FROM pruned_readings WHERE sent > (SELECT min(sent) FROM pruned_readings WHERE id < 0)",
        "SELECT count(*) FROM pruned_readings WHERE sent::date IN ('2026-03-29', '2026-04-01')",
        "SELECT count(*) FROM pruned_readings WHERE NOT sent::date IN ('2026-03-29', '2026-04-01')",
        "SELECT count(*) FROM pruned_readings WHERE DATE '2026-04-01' - day BETWEEN 2 AND 4",
        "SELECT count(*) FROM pruned_readings WHERE TIMESTAMPTZ '2026-04-30 12:00+00' - sent > INTERVAL '1 month 3 days'",
        "SELECT count(*) FROM pruned_readings WHERE (sent - sent) IS NOT DISTINCT FROM INTERVAL '0'",
        "SELECT id, (SELECT count(*) FROM pruned_readings p WHERE p.level = s.level AND s.sent - p.sent BETWEEN '1 hour' AND '2 days') FROM pruned_readings s WHERE id % 3000 = 0 AND sent::date = '2026-03-30' ORDER BY id",
        "SELECT id, (SELECT count(*) FROM pruned_readings p WHERE p.level = s.level AND p.sent::date BETWEEN s.sent::date - 2 AND s.sent::date) FROM pruned_readings s WHERE id % 500 = 0 AND sent::date = '2026-03-29' ORDER BY id",
        "SELECT id, (SELECT count(*) FROM pruned_readings p WHERE date_trunc('day', p.sent) = date_trunc('day', s.sent) - INTERVAL '1 day') FROM pruned_readings s WHERE id % 500 = 0 AND sent::date IN ('2026-03-29', '2026-03-30') ORDER BY id"
      })
  void matchesReference(String sql) throws IOException, SQLException {
    try (Connection convoy = TestCluster.getShared().connect(1);
        Connection reference = ReferenceServer.getShared().connect()) {
      for (String zone : List.of("UTC", "Europe/Berlin")) {
        new SqlClient(convoy)
            .execute("SET convoy.enable_cache = off; SET TimeZone = '" + zone + "'");
        new SqlClient(reference).execute("SET TimeZone = '" + zone + "'");
        QueryOutcome expected = QueryOutcome.execute(reference, sql);
        assertThat(expected.getSqlState()).isEqualTo("00000");
        assertThat(QueryOutcome.execute(convoy, sql)).as(zone).isEqualTo(expected);
      }
    }
  }
}
