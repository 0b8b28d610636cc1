package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.testsupport.LogRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts and restores on machines whose shared memory has outlasted the processes. */
final class SyncRecordTest {
  @TempDir Path directory;

  @Test
  void servesAfterCrashesWhileAMemberIsDownButWaitsAfterAReboot() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(3);
      accounts.commitInsert(1, 0, 10);
      cluster.stop(1, 2);
      cluster.start(1, 2);
      cluster.waitUntilUp();
      accounts.commitInsert(2, 10, 20);

      rebootAndConfirmSecondNode(cluster);
      assertThat(accounts.read(2)).hasSize(20);
    }
  }

  @Test
  void servesWithTheFirstFourOfFiveThatStoppedCleanly() {
    try (TestCluster cluster = new TestCluster(directory, 5, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      for (int nodeId = 1; nodeId <= 5; nodeId++) {
        cluster.stopCleanly(nodeId);
      }
      cluster.start(1, 2, 3, 4);
      cluster.waitUntilUp();
      assertThat(accounts.read(4)).hasSize(10);
    }
  }

  @Test
  void refusesToConfirmRolledBackVolumes() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      cluster.stop(1, 2, 3);
      saveImages(cluster, 1, 2);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(3, 0, 10);
      assertThat(accounts.read(3)).hasSize(10);
      cluster.stop(1, 2, 3);
      restoreImages(cluster, 1, 2);
      cluster.start(1, 2);
      waitUntilRefused(cluster, 1, "this disk was rolled back");
      assertThatThrownBy(() -> cluster.getNode(1).confirmDisks(false))
          .hasMessageContaining("the nodes [1, 2] were copied or lack entries");

      // The nodes 1 and 2 may also have committed without node 3.
      cluster.start(3);
      waitUntilRefused(cluster, 1, "accept-data-loss");
      cluster.acceptDataLoss(3);
      assertThat(accounts.read(1)).hasSize(10);
    }
  }

  @Test
  void servesABackupOfAllMembersOnlyOnceTheDataNodesHaveAnswered() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(2, 1);
      saveImages(cluster, 1, 2);
      cluster.start(1, 2);
      cluster.waitUntilUp();
      accounts.commitInsert(1, 10, 20);
      cluster.stop(1, 2);
      restoreImages(cluster, 1, 2);
      cluster.start(1);
      waitUntilRefused(cluster, 1, "waiting for the nodes [2]");
      cluster.start(2);
      waitUntilRefused(cluster, 1, "accept-data-loss");
      cluster.acceptDataLoss(1);
      var _ = LossResult.awaitRecovery(cluster);
      assertThat(accounts.read(1)).hasSize(10);
    }
  }

  /** Node 3 has last met a process of node 2 that is older than the record. */
  @Test
  void servesAfterACrashBesideAPeerThatMissedAReboot() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(3);
      rebootAndConfirmSecondNode(cluster);
      accounts.commitInsert(2, 0, 10);
      cluster.stop(1, 2);
      cluster.start(2, 3);
      cluster.waitUntilUp();
      assertThat(accounts.read(3)).hasSize(10);
    }
  }

  @Test
  void reportsNoLossIfAMajorityHasLostOnlyItsVotes() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(1, 2, 3);
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        Files.delete(cluster.getDirectory(nodeId).resolve("replicas/metadata/vote"));
      }
      cluster.start(1, 2);
      waitUntilRefused(cluster, 1, "confirm-disks --force");
      cluster.start(3);
      cluster.waitUntilUp();
      assertThat(accounts.read(1)).hasSize(10);
    }
  }

  @Test
  void reportsACorruptLastCommitWithoutTheSyncMarker() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts.create(cluster, "accounts").commitInsert(1, 0, 10);
      cluster.stop(1);
      // The evidence is saved once a second, and so may not name the last commit.
      Files.delete(cluster.getDirectory(1).resolve("evidence"));
      Path log = cluster.getDirectory(1).resolve("replicas/metadata/log");
      LogRecords.corruptRecord(log, LogRecords.listIndexes(log).getLast());
      Files.delete(log.resolve("synced"));
      for (int attempt = 0; attempt < 2; attempt++) {
        cluster.start(1);
        waitUntilRefused(cluster, 1, "accept-data-loss");
        cluster.stop(1);
      }
    }
  }

  private static void rebootAndConfirmSecondNode(TestCluster cluster) throws IOException {
    cluster.stop(2);
    cluster.clearSharedMemory(2);
    cluster.start(2);
    waitUntilRefused(cluster, 2, "run 'convoy admin confirm-disks'");
    var _ = cluster.getNode(1).confirmDisks(false);
    cluster.waitUntilUp();
  }

  /** The node continues on a copy, so that the saved files count as original, as an image does. */
  private void saveImages(TestCluster cluster, int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      Path image = Files.move(cluster.getDirectory(nodeId), directory.resolve("image" + nodeId));
      FileUtils.copyDirectory(image.toFile(), cluster.getDirectory(nodeId).toFile());
    }
  }

  private void restoreImages(TestCluster cluster, int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.eraseDisk(nodeId);
      Files.move(directory.resolve("image" + nodeId), cluster.getDirectory(nodeId));
    }
  }

  private static void waitUntilRefused(TestCluster cluster, int nodeId, String expectedText) {
    waitUntil(
        "the error says " + expectedText,
        () -> {
          Throwable failure =
              catchThrowable(() -> cluster.getNode(nodeId).acquireSnapshot().close());
          assertThat(failure).as("the failure of a read").isNotNull();
          return failure.getMessage().contains(expectedText);
        });
  }
}
