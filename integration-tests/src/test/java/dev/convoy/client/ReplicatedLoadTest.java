package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

final class ReplicatedLoadTest {
  /** The node has 1 GB, and holds a copy of each unfinished write for every shard. */
  @Test
  void loadsReplicatedTableIntoManyShardsOfOneNode() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 64);
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "CREATE TABLE rates (id integer, code text) WITH (distribution = 'replicated')");
      client.execute(
          "INSERT INTO rates SELECT id, md5(id::text) || md5((-id)::text) || md5(id || 'x') FROM generate_series(1, 140000) id");
      assertThat(client.queryValue("SELECT count(*) FROM rates")).isEqualTo("140000");
    }
  }
}
