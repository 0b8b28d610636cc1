package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** CREATE INDEX beside an open transaction that has truncated and reloaded the table. */
class TruncateBesideIndexTest {
  @ParameterizedTest
  @Timeout(120)
  @CsvSource(
      delimiter = '|',
      value = {
        "READ COMMITTED | SELECT 1",
        "REPEATABLE READ | GRANT SELECT ON reloaded_rates TO PUBLIC",
        "READ COMMITTED | TRUNCATE reloaded_rates; INSERT INTO reloaded_rates VALUES (0, 2, 2)",
        "READ COMMITTED | ALTER TABLE reloaded_rates DROP note",
        "READ COMMITTED | ROLLBACK TO start; UPDATE reloaded_rates SET id = 2, lane = 2"
      })
  void buildsTheIndexOnTheReloadedRows(String isolationLevel, String laterSql)
      throws SQLException, InterruptedException {
    try (SqlClient loader = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient indexer = TestCluster.getShared().connectAs(2, "convoy")) {
      loader.execute(
          """
          DROP TABLE IF EXISTS reloaded_rates;
          CREATE TABLE reloaded_rates (note integer, id integer, lane integer) WITH (shard_key = 'id');
          CREATE INDEX reloaded_by_id ON reloaded_rates (id) INCLUDE (lane);
          INSERT INTO reloaded_rates VALUES (0, 1, 1)""");
      loader.execute(
          "BEGIN ISOLATION LEVEL %s; SAVEPOINT start; TRUNCATE reloaded_rates; INSERT INTO reloaded_rates VALUES (0, 2, 2)"
              .formatted(isolationLevel));
      PendingStatement creation =
          PendingStatement.assertWaits(
              indexer,
              "CREATE INDEX reloaded_by_lane ON reloaded_rates (lane) INCLUDE (id)",
              loader);
      loader.execute(laterSql);
      loader.execute("INSERT INTO reloaded_rates (id, lane) VALUES (3, 3); COMMIT");
      creation.awaitSuccess();
      String readyCount =
          "SELECT count(*) FROM convoy.indexes WHERE table_name = 'reloaded_rates' AND is_ready";
      while (!indexer.queryValue(readyCount).equals("2")) {
        Thread.sleep(20);
      }
      for (String relation :
          new String[] {
            "reloaded_rates", "convoy_index.reloaded_by_id", "convoy_index.reloaded_by_lane"
          }) {
        assertThat(indexer.queryRows("SELECT id, lane FROM " + relation))
            .as(relation)
            .containsExactlyInAnyOrder("2|2", "3|3");
      }
      loader.execute("DROP TABLE reloaded_rates");
    }
  }
}
