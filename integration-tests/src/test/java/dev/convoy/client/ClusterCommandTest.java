package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.PortRange;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  @Test
  void restartsAddsAndRemovesNodes() throws Exception {
    try (TestCluster cluster = new TestCluster(3, 4)) {
      String directory = "--directory=" + cluster.getDirectory();
      String hosts = "--hosts=127.0.0.1:" + cluster.getSqlPort(1);
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        client.execute("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id");
      }
      long pid = cluster.getProcess(1).pid();
      assertThat(TestCluster.runConvoy("cluster", "status", directory, "--json").getCheckedOutput())
          .contains(
              "{\"node_id\": 1, \"pid\": %d, \"state\": \"up\", \"sql_port\": %d, \"http_port\": %d, \"data_directory\": \"%s\"}"
                  .formatted(
                      pid,
                      cluster.getSqlPort(1),
                      cluster.getHttpPort(1),
                      cluster.getDataDirectory(1)));
      cluster.getProcess(2).destroyForcibly();
      assertThat(TestCluster.runConvoy("cluster", "status", directory, "--json").getCheckedOutput())
          .contains("{\"node_id\": 2, \"pid\": null, \"state\": \"down\"");
      assertThat(TestCluster.runConvoy("cluster", "start", directory, "--shards=5").output())
          .contains("--shards 5 differs from 4");
      assertThat(
              TestCluster.runConvoy("node", "--directory=" + cluster.getDataDirectory(1)).output())
          .contains("another node is using the data directory");

      cluster.startNodes("--nodes=4", "--cores=2");
      assertThat(cluster.getProcess(1).pid()).isEqualTo(pid);
      TestCluster.runConvoy("admin", "remove-node", hosts, "3").getCheckedOutput();
      assertThat(
              TestCluster.runConvoy("admin", "nodes", hosts)
                  .getCheckedOutput()
                  .lines()
                  .skip(1)
                  .map(line -> line.substring(0, 1)))
          .containsExactly("1", "2", "4");
      TestCluster.runConvoy("cluster", "stop", directory).getCheckedOutput();
      cluster.startNodes("--cores=2");
      assertThat(TestCluster.runConvoy("cluster", "status", directory, "--json").getCheckedOutput())
          .contains("{\"node_id\": 3, \"pid\": null");
      try (SqlClient client = new SqlClient(cluster.connect(4))) {
        assertThat(client.queryValue("SELECT sum(id) FROM items")).isEqualTo("500500");
      }
    }
  }

  @Test
  @Timeout(300)
  void adoptsZonesInARollingRestart() throws Exception {
    try (TestCluster cluster = new TestCluster(4, 4)) {
      String directory = "--directory=" + cluster.getDirectory();
      String hosts = "--hosts=127.0.0.1:" + cluster.getSqlPort(1);
      String query = "SELECT count(*) FROM convoy.shards WHERE survives_zone_loss";
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        client.execute("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id");
        assertThat(client.queryValue(query)).isEqualTo("0");
      }
      assertThat(
              TestCluster.runConvoy("cluster", "start", directory, "--zones=2").getCheckedOutput(1))
          .contains("half or more of 3 replicas");

      cluster.startNodes("--zones=3");
      assertThat(
              TestCluster.runConvoy(
                      "cluster", "restart", directory, "--pause-s=0", "--", "--warm-up-rounds=0")
                  .getCheckedOutput())
          .contains("Nodes restarted: 4");
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        while (!client.queryValue(query).equals("4")
            || !readPage(cluster, "/metrics")
                .contains("convoy_survives_zone_loss{zone=\"zone-1\"} 1")) {
          Thread.sleep(100);
        }
        assertThat(
                client.queryValue(
                    "SELECT string_agg(zone, ' ' ORDER BY node_id) FROM convoy.nodes"))
            .isEqualTo("zone-1 zone-2 zone-3 zone-1");
        assertThat(client.queryValue("SELECT sum(id) FROM items")).isEqualTo("500500");
      }
      TestCluster.runConvoy("admin", "check-stop", hosts, "--zone=zone-1", "--timeout-s=30")
          .getCheckedOutput();
      assertThat(TestCluster.runConvoy("admin", "remove-node", hosts, "2").getCheckedOutput(1))
          .contains("in zone zone-2");

      cluster.getProcess(2).destroyForcibly();
      while (!readPage(cluster, "/").contains("needed by the metadata group, shard 0")) {
        Thread.sleep(100);
      }
      assertThat(TestCluster.runConvoy("admin", "finalize-upgrade", hosts).getCheckedOutput(1))
          .contains("node 2 is unknown");
    }
  }

  private static String readPage(TestCluster cluster, String path) throws IOException {
    return Resources.toString(
        URI.create("http://127.0.0.1:" + cluster.getHttpPort(1) + path).toURL(),
        StandardCharsets.UTF_8);
  }

  @Test
  void runsTheDemo(@TempDir Path directory) {
    try {
      assertThat(
              TestCluster.runConvoy(
                      "demo",
                      "--directory=" + directory,
                      "--port=" + PortRange.reserve().getFirstPort(),
                      "--shipments-per-day=500",
                      "--stream-s=2")
                  .getCheckedOutput())
          .containsPattern(
              "(?s)[1-9]\\d* rows in \\d+ ms.*round trips.*rows in \\d+ ms.*Connect: +psql.*cluster"
                  + " stop")
          .containsPattern("(?s)query ms.*\\n( +[1-9]\\d*){3}( +\\d+){4}\\n\\nConnect:");
    } finally {
      TestCluster.runConvoy("cluster", "stop", "--directory=" + directory);
    }
  }
}
