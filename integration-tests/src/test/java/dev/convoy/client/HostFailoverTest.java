package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class HostFailoverTest {
  @Test
  void skipsAStoppedHostOnce(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster cluster = new TestCluster(1, 1);
        PortRange unusedPorts = PortRange.reserve();
        SqlClient client = cluster.connectAs(1, "convoy")) {
      String runningHost = "127.0.0.1:" + cluster.getSqlPort(1);
      String stoppedHost = "127.0.0.1:" + unusedPorts.getFirstPort();
      String hosts = "--hosts=" + stoppedHost + "," + runningHost;
      String backup = "--directory=" + directory.resolve("backup");
      Path file = Files.writeString(directory.resolve("lanes.csv"), "id,name\n7,north\n");

      assertSkipsHost(stoppedHost, "admin", "nodes", hosts);
      assertSkipsHost(stoppedHost, "import", hosts, file.toString());
      assertSkipsHost(stoppedHost, "backup", hosts, backup);
      client.execute("DROP TABLE lanes");
      assertSkipsHost(stoppedHost, "restore", hosts, backup);
      assertThat(client.queryRows("SELECT name FROM lanes")).containsExactly("north");

      CommandResult unreachable = TestCluster.runConvoy("admin", "nodes", "--hosts=" + stoppedHost);
      assertThat(unreachable.exitStatus()).isEqualTo(1);
      assertThat(unreachable.output()).contains(stoppedHost + " refused");

      CommandResult denied =
          TestCluster.runConvoy(
              "admin", "nodes", "--user=unknown", "--hosts=" + runningHost + "," + stoppedHost);
      assertThat(denied.exitStatus()).isEqualTo(1);
      assertThat(denied.output()).contains("unknown").doesNotContain(stoppedHost);
    }
  }

  private static void assertSkipsHost(String host, String... arguments) {
    assertThat(TestCluster.runConvoy(arguments).getCheckedOutput())
        .containsOnlyOnce("skipping host " + host);
  }
}
