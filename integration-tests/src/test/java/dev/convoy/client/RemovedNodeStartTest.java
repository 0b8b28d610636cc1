package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class RemovedNodeStartTest {
  @Test
  void startsNoRemovedFounderWithOrWithoutItsDirectory() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 2)) {
      String directory = "--directory=" + cluster.getDirectory();
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        client.execute("CREATE TABLE shipments AS SELECT 1 AS id");
      }
      cluster.startNodes("--nodes=2");
      TestCluster.runConvoy(
              "admin", "remove-node", "--hosts=127.0.0.1:" + cluster.getSqlPort(2), "1")
          .getCheckedOutput();
      ProcessHandle founder = cluster.getProcess(1);
      founder.destroyForcibly();
      founder.onExit().get();
      assertOnlySecondNodeStarts(cluster);

      TestCluster.runConvoy("cluster", "stop", directory).getCheckedOutput();
      Files.move(cluster.getDataDirectory(1), cluster.getDirectory().resolve("discarded"));
      CommandResult refused = TestCluster.runConvoy("cluster", "start", directory, "--memory=1.5g");
      assertThat(refused.output()).contains("--memory 1.5g");
      assertOnlySecondNodeStarts(cluster);
      assertThat(cluster.getDataDirectory(1)).doesNotExist();
      try (SqlClient client = new SqlClient(cluster.connect(2))) {
        assertThat(client.queryRows("TABLE shipments")).containsExactly("1");
      }
    }
  }

  private static void assertOnlySecondNodeStarts(TestCluster cluster) {
    String directory = "--directory=" + cluster.getDirectory();
    assertThat(TestCluster.runConvoy("cluster", "start", directory).getCheckedOutput())
        .contains("Node 1 was removed", "-p " + cluster.getSqlPort(2));
    assertThat(TestCluster.runConvoy("cluster", "status", directory, "--json").getCheckedOutput())
        .contains("{\"node_id\": 1, \"pid\": null");
  }
}
