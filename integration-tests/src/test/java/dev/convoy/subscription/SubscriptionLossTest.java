package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SubscriptionLossTest {
  @Test
  void stopsAfterAcceptedLossAndCopiesAgain() throws Exception {
    try (ReferenceServer server = SourceServer.start(15);
        SqlClient source = new SqlClient(server.connect());
        TestCluster cluster = new TestCluster(3, 3, "--replicas", "1");
        SqlClient convoy = new SqlClient(cluster.connect(1))) {
      source.execute(
          "CREATE TABLE t AS SELECT generate_series(1, 99) AS id; CREATE PUBLICATION feed FOR TABLE t");
      convoy.execute(SourceServer.formatCreate("feed", server));
      SourceServer.assertSameRows(source, convoy, "feed", "TABLE t");
      ProcessHandle process = cluster.getProcess(3);
      process.destroyForcibly();
      process.onExit().join();
      MoreFiles.deleteDirectoryContents(cluster.getDataDirectory(3));
      CompletableFuture<Void> start =
          CompletableFuture.runAsync(cluster::startNodes, Thread::startVirtualThread);
      Stopwatch stopwatch = Stopwatch.createStarted();
      while (!convoy.queryValue("SELECT state FROM convoy.subscriptions").equals("failed")) {
        CommandResult result =
            TestCluster.runConvoy(
                "admin", "accept-data-loss", "--url", "http://127.0.0.1:" + cluster.getHttpPort(1));
        assertThat(stopwatch.elapsed()).as("%s", result).isLessThan(Duration.ofMinutes(1));
      }
      start.join();
      convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION WITH (copy_all = true)");
      SourceServer.assertSameRows(source, convoy, "feed", "TABLE t");
    }
  }
}
