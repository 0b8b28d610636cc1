package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.RestoredClusterTest.ROW_COUNT;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.testsupport.KnownIssues;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rolled-back and foreign disks that leave no evidence on any running node. */
final class KnownDiskIssueTest {
  @TempDir Path directory;

  @Test
  void servesOlderStateAfterAllDisksAreRestoredAndRebooted() throws Exception {
    try (TestCluster cluster = RestoredClusterTest.startSeparateNodes(directory)) {
      Accounts accounts = RestoredClusterTest.rollBackNodes(cluster, 1, 2);
      cluster.clearSharedMemory(1, 2);
      cluster.start(1, 2);
      cluster.waitUntilUp();
      Map<Long, Long> rows = accounts.read(1);
      assertThat(rows).hasSize(ROW_COUNT);

      KnownIssues.expectFailure("N1", () -> assertThat(rows).hasSize(2 * ROW_COUNT));
    }
  }

  /** The mark of node 2 shows the commit, but does not name the last process of the backup. */
  @Test
  void servesOlderBackupOfFormat4BesideAMark() throws Exception {
    try (TestCluster cluster = RestoredClusterTest.startSeparateNodes(directory)) {
      Accounts accounts = RestoredClusterTest.rollBackToFormat4(cluster, true);
      cluster.start(1, 2);
      cluster.waitUntilUp();
      Map<Long, Long> rows = accounts.read(2);

      KnownIssues.expectFailure("N1", () -> assertThat(rows).hasSize(ROW_COUNT));
    }
  }

  @Test
  void servesOlderStateOfRebootedMachineBesideErasedDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = RestoredClusterTest.commitWithoutThirdNode(cluster);
      cluster.restoreDisk(2);
      cluster.eraseDisk(1);
      cluster.clearSharedMemory(1, 2);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      Map<Long, Long> rows = accounts.read(3);

      KnownIssues.expectFailure("N5", () -> assertThat(rows).hasSize(ROW_COUNT));
    }
  }

  /** Only the nodes 1 and 2 have the last commit. Node 1 stays down, and node 2 is rolled back. */
  @Test
  void confirmsRolledBackVolumeAfterReboot() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = RestoredClusterTest.commitWithoutThirdNode(cluster);
      cluster.restoreDisk(2);
      cluster.clearSharedMemory(2);
      // As an image of the volume, the directory then does not count as a copy.
      Files.delete(cluster.getDirectory(2).resolve("replicas/metadata/origin"));
      cluster.start(2, 3);
      waitUntil(
          "the disks are confirmed",
          () -> catchThrowable(() -> cluster.getNode(2).confirmDisks(false)) == null);
      cluster.waitUntilUp();
      Map<Long, Long> rows = accounts.read(2);

      KnownIssues.expectFailure("N2", () -> assertThat(rows).hasSize(ROW_COUNT));
    }
  }
}
