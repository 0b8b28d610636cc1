package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class RemovedNodeQueryTest {
  /** The horizon ignores the snapshots of a removed node. */
  @Test
  @Timeout(300)
  void namesTheRemovalOnceItsSnapshotIsCollected() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 2)) {
      cluster.startNodes("--nodes=2");
      try (SqlClient writer = new SqlClient(cluster.connect(1));
          SqlClient reader = new SqlClient(cluster.connect(2))) {
        writer.execute("CREATE TABLE shipments AS SELECT 1 AS id");
        reader.execute("SET convoy.enable_cache = off");
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE shipments");
        TestCluster.runConvoy(
                "admin", "remove-node", "--hosts=127.0.0.1:" + cluster.getSqlPort(1), "2")
            .getCheckedOutput();
        writer.execute("INSERT INTO shipments SELECT generate_series(2, 20)");

        assertThatThrownBy(
                () -> {
                  while (reader.queryRows("TABLE shipments").size() == 1) {
                    Thread.sleep(100);
                  }
                })
            .hasMessageContaining("node 2 was removed from the cluster")
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P01"));
        assertThatThrownBy(() -> cluster.connect(2).close())
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
      }
    }
  }
}
