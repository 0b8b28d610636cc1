package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.Snapshot;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes return to one file backup, on machines that have kept their sync records. */
final class RestoredClusterTest {
  static final int ROW_COUNT = 100;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void servesTheBackupOnlyAfterTheLossIsAccepted(int nodeCount, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        nodeCount == 2 ? startSeparateNodes(directory) : new TestCluster(directory, 3, 2, 3)) {
      int[] nodeIds = IntStream.rangeClosed(1, nodeCount).toArray();
      Accounts accounts = rollBackNodes(cluster, nodeIds);
      cluster.start(nodeIds);
      TestCluster.waitUntil("node 1 has found the loss", () -> cluster.countLostReplicas(1) > 0);
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> accounts.read(1));
      cluster.acceptDataLoss(1);

      LossResult result = LossResult.awaitRecovery(cluster);
      assertThat(result.damagedNames()).isEmpty();
      assertThat(result.recoveredTables()).isEmpty();
      IndexBuildTest.waitUntilReady(cluster);
      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(accounts.read(snapshot)).hasSize(ROW_COUNT);
        ShardMapTest.assertIndexMatchesTable(accounts, snapshot);
      }
    }
  }

  /** Without the sync record of node 1, only the marks of the data nodes show the loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesTheRowsOfANodeThatWasRemovedAfterTheBackup(
      boolean isMetadataRebooted, @TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 3, 2, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, ROW_COUNT);
      backUpNodes(cluster, 1, 2, 3);
      cluster.getNode(1).removeNode(3);
      TestCluster.waitUntil("node 3 knows of its removal", () -> cluster.getNode(3).isRetired(3));
      restoreNodes(cluster, 1, 2, 3);
      if (isMetadataRebooted) {
        cluster.clearSharedMemory(1);
      }
      cluster.start(1, 2, 3);
      cluster.acceptDataLoss(1);

      assertThat(LossResult.awaitRecovery(cluster).damagedNames()).isEmpty();
      assertThat(accounts.read(1)).hasSize(ROW_COUNT);
      cluster.waitUntilUp();
    }
  }

  /** The backup is restored twice, and then node 3 returns to the history between the restores. */
  @Test
  void repeatsNoEraAfterASecondRestoreOfOneBackup(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      backUpNodes(cluster, 1, 2, 3);
      accounts.commitInsert(1, 0, 1);
      restoreNodes(cluster, 1, 2, 3);
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.backUpDisk(nodeId);
      }
      cluster.start(1, 2, 3);
      cluster.acceptDataLoss(1);
      LossResult.awaitRecovery(cluster);
      long discardedVersion = 0;
      for (int id = 10; id < 20; id++) {
        discardedVersion = accounts.commitInsert(1, id, id + 1);
      }
      cluster.stop(1, 2, 3);
      Path discardedDisk = Files.move(cluster.getDirectory(3), directory.resolve("discarded"));
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.restoreDisk(nodeId);
      }
      cluster.start(1, 2, 3);
      cluster.acceptDataLoss(1);
      LossResult.awaitRecovery(cluster);
      assertThat(accounts.commitInsert(1, 1, 2)).isGreaterThan(discardedVersion);

      cluster.stop(3);
      cluster.eraseDisk(3);
      FileUtils.copyDirectory(discardedDisk.toFile(), cluster.getDirectory(3).toFile());
      cluster.start(3);
      cluster.waitUntilUp();
      cluster.stop(1);
      assertThat(accounts.read(3)).containsOnlyKeys(1L);
    }
  }

  @Test
  void reportsTheLossAfterARestoreFromBeforeFinalization(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = startSeparateNodes(directory)) {
      Accounts accounts = rollBackToFormat4(cluster, false);
      cluster.start(1, 2);
      TestCluster.waitUntil(
          "a read reports the loss",
          () ->
              catchThrowable(() -> accounts.read(2)) instanceof SqlException failure
                  && failure.getState() == SqlState.DATA_CORRUPTED);
    }
  }

  /** The process without shared memory stands for release 0.3.0, which leaves the mark as it is. */
  @Test
  void ignoresAMarkThatAProcessOfFormat4HasNotUpdated(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = startSeparateNodes(directory)) {
      Accounts accounts = rollBackToFormat4(cluster, false);
      Path memory = cluster.getSharedMemoryDirectory(2);
      Path hiddenMemory = Files.move(memory, directory.resolve("hidden"));
      cluster.start(1, 2);
      cluster.waitUntilUp();
      cluster.stop(2);
      cluster.clearSharedMemory(2);
      Files.move(hiddenMemory, memory);
      cluster.writeFormat4Identity(2);
      cluster.start(2);
      cluster.waitUntilUp();

      assertThat(accounts.read(2)).isEmpty();
    }
  }

  /**
   * Leaves the nodes of {@link #startSeparateNodes} stopped, on a backup without the acknowledged
   * rows. Node 1 has rebooted, and the directory of node 2 has format 4.
   */
  static Accounts rollBackToFormat4(TestCluster cluster, boolean isRebootedAfterBackup)
      throws IOException {
    Accounts accounts = Accounts.create(cluster, "accounts");
    backUpNodes(cluster, 1, 2);
    if (isRebootedAfterBackup) {
      cluster.stop(2);
      cluster.clearSharedMemory(2);
      cluster.start(2);
      cluster.waitUntilUp();
    }
    accounts.commitInsert(2, 0, ROW_COUNT);
    restoreNodes(cluster, 1, 2);
    cluster.clearSharedMemory(1);
    cluster.writeFormat4Identity(2);
    return accounts;
  }

  @Test
  void recoversFromAnIntactRebootedDiskBesideAnErasedOne(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = commitWithoutThirdNode(cluster);
      cluster.clearSharedMemory(2);
      cluster.eraseDisk(1);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();

      assertThat(accounts.read(1)).hasSize(ROW_COUNT);
    }
  }

  /** Only the sync record of node 1 shows the commit. An erased disk is the second case. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheLossIfOneMachineHasNotRebooted(boolean isErased, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = commitWithoutThirdNode(cluster);
      cluster.restoreDisk(1);
      cluster.restoreDisk(2);
      cluster.clearSharedMemory(2);
      if (isErased) {
        // The start on the old disk must keep the record.
        cluster.start(1);
        cluster.stop(1);
        cluster.eraseDisk(1);
      }
      cluster.start(1, 2, 3);
      TestCluster.waitUntil("node 2 has found the loss", () -> cluster.countLostReplicas(2) > 0);
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> accounts.read(3));
      cluster.acceptDataLoss(1);
      assertThat(LossResult.awaitRecovery(cluster).damagedNames()).isEmpty();
      accounts.commitInsert(1, 0, 1);

      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      assertThat(accounts.read(3)).hasSize(1);
    }
  }

  /** Leaves all nodes stopped. Node 3 and the backups of the others lack the acknowledged rows. */
  static Accounts commitWithoutThirdNode(TestCluster cluster) throws IOException {
    Accounts accounts = Accounts.create(cluster, "accounts");
    cluster.stop(1, 2, 3);
    cluster.backUpDisk(1);
    cluster.backUpDisk(2);
    cluster.start(1, 2);
    TestCluster.waitUntil(
        "a majority serves", () -> catchThrowable(() -> accounts.read(1)) == null);
    accounts.commitInsert(1, 0, ROW_COUNT);
    cluster.stop(1, 2);
    return accounts;
  }

  /** Starts one metadata node and one data node. */
  static TestCluster startSeparateNodes(Path directory) {
    return new TestCluster(directory, 2, 2, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  /** Leaves all nodes stopped, on a backup with the first half of the acknowledged rows. */
  static Accounts rollBackNodes(TestCluster cluster, int... nodeIds) throws IOException {
    Accounts accounts = Accounts.create(cluster, "accounts");
    var _ = IndexBuildTest.createIndex(accounts, ROW_COUNT, null);
    IndexBuildTest.waitUntilReady(cluster);
    backUpNodes(cluster, nodeIds);
    accounts.commitInsert(1, ROW_COUNT, 2 * ROW_COUNT);
    restoreNodes(cluster, nodeIds);
    return accounts;
  }

  static void backUpNodes(TestCluster cluster, int... nodeIds) throws IOException {
    cluster.stop(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.backUpDisk(nodeId);
    }
    cluster.start(nodeIds);
    cluster.waitUntilUp();
  }

  static void restoreNodes(TestCluster cluster, int... nodeIds) throws IOException {
    cluster.stop(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.restoreDisk(nodeId);
    }
  }
}
