package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MovedNodesTest {
  @Test
  void connectsTwoMembersAtNewAddressesThroughAThird(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(2, 3);
      cluster.changeAddress(2, 4);
      cluster.changeAddress(3, 5);
      cluster.start(2, 3);
      cluster.waitUntilUp();
      assertThat(accounts.read(2)).hasSize(10);
    }
  }
}
