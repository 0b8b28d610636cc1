package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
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

  /** Starts one metadata node and one data node. */
  static TestCluster startSeparateNodes(Path directory) {
    return new TestCluster(directory, 2, 2, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  /** Leaves all nodes stopped, on a backup with the first half of the acknowledged rows. */
  static Accounts rollBackNodes(TestCluster cluster, int... nodeIds) throws IOException {
    Accounts accounts = Accounts.create(cluster, "accounts");
    var _ = IndexBuildTest.createIndex(accounts, ROW_COUNT, null);
    IndexBuildTest.waitUntilReady(cluster);
    cluster.stop(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.backUpDisk(nodeId);
    }
    cluster.start(nodeIds);
    cluster.waitUntilUp();
    accounts.commitInsert(1, ROW_COUNT, 2 * ROW_COUNT);
    cluster.stop(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.restoreDisk(nodeId);
    }
    return accounts;
  }
}
