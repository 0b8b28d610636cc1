package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class WriteAtSwitchTest {
  /** Each statement outlasts its retry time, which is its lock_timeout. */
  @Test
  void repeatsASlowWriteThatAReshardingFails() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 2);
        SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("CREATE TABLE totals (n bigint); SET lock_timeout = '1ms'");
      CompletableFuture<CommandResult> command =
          CompletableFuture.supplyAsync(
              () ->
                  TestCluster.runConvoy(
                      "admin",
                      "reshard",
                      "--shards=3",
                      "--hosts=127.0.0.1:" + cluster.getSqlPort(1)));
      int writeCount = 0;
      for (; !command.isDone(); writeCount++) {
        client.execute(
            "INSERT INTO totals SELECT count(*) FROM generate_series(1, 3000000) i WHERE random() < 2");
      }

      assertThat(command.join().getCheckedOutput()).contains("has 3 shards");
      assertThat(client.queryValue("SELECT count(*) FROM totals")).isEqualTo("" + writeCount);
    }
  }
}
