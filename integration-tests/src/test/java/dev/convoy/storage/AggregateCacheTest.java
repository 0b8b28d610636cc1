package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/**
 * Compares cached and uncached answers while rows change, at the latest snapshot and at an old one.
 */
class AggregateCacheTest {
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT route, count(*), count(amount), sum(amount), max(label) FROM cached WHERE day BETWEEN DATE '2026-01-01' + %1$d AND DATE '2026-01-04' + %1$d GROUP BY route ORDER BY 1",
          "SELECT count(*), sum(id), avg(amount), min(amount) FROM cached WHERE day >= DATE '2026-01-01' + %d",
          "SELECT label, sum(amount * %d) FILTER (WHERE route > 3) FROM cached WHERE label <> 'label 1' GROUP BY label ORDER BY 1",
          "SELECT label, sum(route) FROM cached WHERE id %% 7 = %d GROUP BY label ORDER BY 1",
          "SELECT count(*), sum(total) FROM (SELECT id / 2, sum(amount) AS total FROM cached WHERE route <> %d GROUP BY 1) pairs",
          "SELECT r, (SELECT sum(amount) FROM cached WHERE route = r) FROM generate_series(%1$d, %1$d + 2) r ORDER BY 1");

  private static void assertCacheChangesNoAnswer(SqlClient client) throws SQLException {
    for (String template : TEMPLATES) {
      for (int parameter = 0; parameter < 3; parameter++) {
        assertCacheChangesNoAnswer(client, String.format(Locale.ROOT, template, parameter));
      }
    }
  }

  private static void assertCacheChangesNoAnswer(SqlClient client, String sql) throws SQLException {
    client.execute("SET convoy.enable_cache = off");
    List<String> expected = client.queryRows(sql);
    client.execute("SET convoy.enable_cache = on");
    // The runs count the groups, record the request, fill the entries and read them.
    for (int run = 0; run < 4; run++) {
      assertThat(client.queryRows(sql)).as(sql).isEqualTo(expected);
    }
  }

  @Test
  void isExactForLongListOfSegments() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 1);
        SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute(
          "CREATE TABLE history (day integer, route integer, amount integer) WITH (sort_key = 'day')");
      // Compaction leaves segments of this size alone.
      for (int day = 0; day < 270; day++) {
        client.execute(
            "INSERT INTO history SELECT " + day + ", i % 20, i FROM generate_series(1, 66000) i");
      }
      for (String change :
          List.of(
              "ANALYZE",
              "DELETE FROM history WHERE day = 100 AND amount = 5",
              "UPDATE history SET amount = 0 WHERE amount = 7")) {
        client.execute(change);
        for (int firstDay = 0; firstDay < 3; firstDay++) {
          String sql =
              "SELECT route, count(*), sum(amount) FROM history WHERE day >= "
                  + firstDay
                  + " GROUP BY 1 ORDER BY 1";
          client.execute("SET convoy.enable_cache = off");
          List<String> expected = client.queryRows(sql);
          client.execute("SET convoy.enable_cache = on");
          // The runs build the entries of the runs, build the entry of the list, and read it.
          for (int run = 0; run < 3; run++) {
            assertThat(client.queryRows(sql)).as(sql).isEqualTo(expected);
          }
        }
      }
    }
  }

  @Test
  void correctsEntriesByDeletedRows() throws IOException, SQLException {
    List<String> queries =
        List.of(
            "SELECT kind, count(*), sum(amount), sum(id) FILTER (WHERE amount > 990) FROM loads WHERE id % 5 < 4 GROUP BY 1 ORDER BY 1",
            "SELECT kind, min(amount), max(id::text) FROM loads WHERE id % 5 < 4 GROUP BY 1 ORDER BY 1",
            "SELECT DISTINCT kind FROM loads WHERE id % 5 < 4 ORDER BY 1",
            "SELECT count(*), sum(amount), max(amount) FROM loads WHERE kind = 'kind 9'");
    try (TestCluster cluster = new TestCluster(1, 1);
        SqlClient writer = new SqlClient(cluster.connect(1));
        SqlClient oldReader = new SqlClient(cluster.connect(1))) {
      writer.execute("CREATE TABLE loads (id bigint PRIMARY KEY, kind text, amount numeric(9, 2))");
      writer.execute(
          "INSERT INTO loads SELECT i, 'kind ' || CASE WHEN i < 3 THEN 9 ELSE i % 3 END, nullif(i % 1000, 2) FROM generate_series(1, 99998) i");
      oldReader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      // No row; ordinary ones; a maximum; the last value of a sum; the last row of a group.
      for (String deleted :
          List.of("id = 0", "id % 1000 = 500", "id = 99998", "id = 1", "id = 2")) {
        writer.execute("DELETE FROM loads WHERE " + deleted);
        double correctionCount = cluster.readMetric(1, "convoy_corrected_aggregates_total");
        for (SqlClient client : List.of(writer, oldReader)) {
          for (String sql : queries) {
            assertCacheChangesNoAnswer(client, sql);
          }
        }
        assertThat(cluster.readMetric(1, "convoy_corrected_aggregates_total") > correctionCount)
            .as(deleted)
            .isEqualTo(!deleted.equals("id = 0"));
      }
    }
  }

  @Test
  void isExactForEverySnapshot() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 2);
        SqlClient writer = new SqlClient(cluster.connect(1));
        SqlClient oldReader = new SqlClient(cluster.connect(1))) {
      writer.execute(
          "CREATE TABLE cached (id bigint PRIMARY KEY, day date, route integer, amount numeric(9, 2), label text) WITH (sort_key = 'day')");
      for (int start = 0; start < 200_000; start += 40_000) {
        writer.execute(
            "INSERT INTO cached SELECT i, DATE '2026-01-01' + i / 25000, i % 50, nullif(i % 1000, 7) / 10.0, 'label ' || i % 5 FROM generate_series("
                + start
                + ", "
                + (start + 39_999)
                + ") i");
      }
      oldReader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertCacheChangesNoAnswer(oldReader);
      for (String change :
          List.of(
              "DELETE FROM cached WHERE id = 30000",
              "UPDATE cached SET amount = amount + 1 WHERE id % 9 = 0",
              "BEGIN",
              "DELETE FROM cached WHERE route = 2",
              "ROLLBACK")) {
        writer.execute(change);
        assertCacheChangesNoAnswer(writer);
        assertCacheChangesNoAnswer(oldReader);
      }
    }
  }
}
