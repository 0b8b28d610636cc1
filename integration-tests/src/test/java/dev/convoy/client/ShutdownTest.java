package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

@Timeout(120)
class ShutdownTest {
  @Test
  void finishesItsPartOfAnotherNodesQuery() throws Exception {
    int expectedRowCount = 400_000;
    try (TestCluster cluster = new TestCluster(3, 6);
        SqlClient client = new SqlClient(cluster.connect(1));
        Statement statement = client.connection().createStatement()) {
      client.execute(
          "CREATE TABLE items AS SELECT id, repeat(md5(id::text), 10) AS padding FROM generate_series(1, %d) id"
              .formatted(expectedRowCount));
      client.connection().setAutoCommit(false);
      statement.setFetchSize(20_000);
      int rowCount = 0;
      try (ResultSet rows = statement.executeQuery("TABLE items")) {
        cluster.getProcess(2).destroy();
        // Longer than a shutdown that does not wait for the query.
        Thread.sleep(3000);
        while (rows.next()) {
          rowCount++;
        }
      }
      assertThat(rowCount).isEqualTo(expectedRowCount);
    }
  }

  @Test
  void drainsTransactionsAndCancelsTheRest() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 1);
        ExecutorService executor = Executors.newSingleThreadExecutor();
        SqlClient idle = new SqlClient(cluster.connect(1));
        SqlClient writer = new SqlClient(cluster.connect(1));
        SqlClient endless = new SqlClient(cluster.connect(1))) {
      writer.execute("BEGIN; CREATE TABLE drained (id integer)");
      endless.execute("CREATE TEMP TABLE orphan (id integer)");
      endless.execute("BEGIN");
      Future<String> cancelled =
          executor.submit(
              () ->
                  endless.assertFails(
                      "57P01", "SELECT count(*) FROM generate_series(1, 1000000000000)"));
      ProcessHandle process = cluster.getProcess(1);
      process.destroy();
      assertThatThrownBy(
              () -> {
                while (true) {
                  idle.connection().unwrap(PGConnection.class).getNotifications(100);
                }
              })
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("57P01"));
      writer.execute("INSERT INTO drained VALUES (1); COMMIT");
      assertThat(cancelled.get()).contains("terminating connection");
      process.onExit().get();
      cluster.startNodes();
      try (SqlClient reader = new SqlClient(cluster.connect(1))) {
        assertThat(reader.queryValue("TABLE drained")).isEqualTo("1");
        while (!reader.queryRows("TABLE convoy.temporary_tables").isEmpty()) {
          Thread.sleep(100);
        }
      }
    }
  }
}
