package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SharedThreadsTest {
  @Test
  void keepsNoThreadForAnIdleReplica(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 3, 8, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      waitUntil(
          "the threads of the groups have ended",
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(
                      thread ->
                          thread
                              .getName()
                              .matches(".*(Disruptor|ReadOnlyService|replica-shard).*")));
      accounts.commitInsert(1, 0, 100);
      assertThat(accounts.read(2)).hasSize(100);
    }
  }
}
