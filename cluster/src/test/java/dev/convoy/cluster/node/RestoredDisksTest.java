package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.raft.RecoveryProtocol;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes 1 and 2 are restored from backups, and no other reachable node has seen their last commit.
 */
final class RestoredDisksTest {
  /** Members announce what they have synced, and save what they hear, once a second each. */
  private static final Duration EVIDENCE_DELAY = Duration.ofMillis(2500);

  @TempDir Path directory;

  @Test
  void waitsForTheFifthNodeIfPeersHaveSeenLaterDisks() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 1, 3)) {
      backUpAndContinue(cluster);
      cluster.stop(3, 4);
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2, 5);
      restoreAndStart(cluster);
      cluster.start(3, 4);
      assertWaitsForTheFifthNode(accounts);
    }
  }

  @Test
  void waitsForTheFifthNodeIfOnlySomeMembersHaveRestarted() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 1, 3)) {
      cluster.isolate(3);
      cluster.isolate(4);
      cluster.backUpDisk(1);
      cluster.backUpDisk(2);
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2, 5);
      cluster.reconnectAll();
      restoreAndStart(cluster);
      assertWaitsForTheFifthNode(accounts);
    }
  }

  /** The four disks are those of a crash at the time of the backups. */
  @Test
  void waitsForTheFifthNodeIfTheBackupsDateFromWhenTwoOthersStopped() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 1, 3)) {
      cluster.stop(3, 4);
      cluster.backUpDisk(1);
      cluster.backUpDisk(2);
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2, 5);
      restoreAndStart(cluster);
      cluster.start(3, 4);
      TestCluster.waitUntil(
          "the wait names its remedy",
          () ->
              catchThrowable(() -> cluster.getNode(1).acquireSnapshot().close())
                  .getMessage()
                  .contains("confirm-disks"));
      assertThatThrownBy(() -> cluster.getNode(3).confirmDisks(false))
          .hasMessageContainingAll("the nodes [1, 2] were copied", "only the nodes [5] hold");
      assertWaitsForTheFifthNode(accounts);
    }
  }

  /** Each of the two disks confirms the other's shutdown. */
  @Test
  void trustsACleanShutdownOfAMajorityOnlyInItsOriginalDirectories() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts earlier = Accounts.create(cluster, "earlier");
      cluster.stop(3);
      earlier.commitInsert(1, 0, 10);
      for (int nodeId : new int[] {1, 2}) {
        cluster.stopCleanly(nodeId);
        cluster.backUpDisk(nodeId);
      }
      cluster.start(1, 2);
      cluster.waitUntilUp();
      var _ = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2);
      restoreAndStart(cluster);
      Thread.sleep(RecoveryProtocol.GRACE_PERIOD.multipliedBy(2));
      assertThat(cluster.sumMetric("convoy_led_groups")).isZero();

      assertThat(cluster.getNode(1).confirmDisks(true))
          .contains("any commit that only the nodes [3] hold is discarded");
      cluster.waitUntilUp();
      earlier.commitInsert(2, 10, 20);
      assertThat(earlier.read(1)).hasSize(20);
    }
  }

  @Test
  void reportsARestoredMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      backUpAndContinue(cluster);
      cluster.stop(3);
      var _ = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2);
      restoreAndStart(cluster);
      cluster.start(3);
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> cluster.getNode(3).acquireSnapshot().close());
      cluster.acceptDataLoss(3);
      assertThat(Accounts.create(cluster, "accounts").read(3)).isEmpty();
    }
  }

  private static void backUpAndContinue(TestCluster cluster) throws Exception {
    for (int nodeId : new int[] {1, 2}) {
      cluster.stop(nodeId);
      cluster.backUpDisk(nodeId);
    }
    cluster.start(1, 2);
    cluster.waitUntilUp();
    Thread.sleep(EVIDENCE_DELAY);
  }

  private static void restoreAndStart(TestCluster cluster) throws IOException {
    cluster.restoreDisk(1);
    cluster.restoreDisk(2);
    cluster.start(1, 2);
  }

  private static void assertWaitsForTheFifthNode(Accounts accounts) throws InterruptedException {
    TestCluster cluster = accounts.cluster();
    Thread.sleep(RecoveryProtocol.GRACE_PERIOD.multipliedBy(2));
    assertThat(cluster.sumMetric("convoy_led_groups")).isZero();
    assertThat(cluster.getNode(1).getState()).isEqualTo(NodeState.RECOVERING);
    cluster.start(5);
    cluster.waitUntilUp();
    accounts.commitInsert(3, 0, 10);
    assertThat(accounts.read(1)).hasSize(10);
  }
}
