package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A majority that continues on an operator's confirmation, without commits that node 1 holds. */
final class ConfirmedDisksTest {
  @TempDir Path directory;

  @Test
  void reusesNoVersionOfTheDiscardedCommits() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(1, 2, 3);
      cluster.backUpDisk(2);
      cluster.backUpDisk(3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      long discardedVersion = accounts.commitInsert(1, 10, 20);
      cluster.stop(1, 2, 3);
      cluster.restoreDisk(2);
      cluster.restoreDisk(3);
      cluster.start(2, 3);
      waitUntil(
          "the wait names its remedy",
          () ->
              catchThrowable(() -> cluster.getNode(2).acquireSnapshot().close())
                  .getMessage()
                  .contains("confirm-disks"));
      var _ = cluster.getNode(2).confirmDisks(true);
      cluster.waitUntilUp();

      assertThat(accounts.commitInsert(2, 20, 30)).isGreaterThan(discardedVersion);
      assertThat(accounts.read(3)).hasSize(20);
    }
  }
}
