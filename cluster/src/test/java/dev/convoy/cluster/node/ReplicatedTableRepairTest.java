package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicatedTableRepairTest {
  private static final int SHARD_COUNT = 2;
  private static final int ROW_COUNT = 20;

  /** After a loss of metadata, no shard counts as undamaged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAllCopiesAfterAnAcceptedLoss(boolean isMetadataLost, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            directory, 3, SHARD_COUNT, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts", TableDistribution.REPLICATED);
      accounts.commitInsert(1, 0, ROW_COUNT / 2);
      cluster.getNode(1).getRetainedSnapshots().retainSnapshot(1);
      cluster.stop(1);
      cluster.backUpDisk(1);
      cluster.start(1);
      cluster.waitUntilUp();
      accounts.commitInsert(3, ROW_COUNT / 2, ROW_COUNT);
      TestCluster.waitUntil(
          "the commit is resolved", () -> cluster.sumMetric("convoy_unresolved_outcomes") == 0);
      cluster.stop(1, 2);
      cluster.eraseDisk(2);
      if (isMetadataLost) {
        cluster.restoreDisk(1);
      }
      cluster.start(1, 2);
      cluster.acceptDataLoss(3);

      TestCluster.waitUntil("the table is repaired", () -> isRepaired(accounts));
      assertFailsWith(
          SqlState.SNAPSHOT_TOO_OLD,
          () -> cluster.getNode(1).getRetainedSnapshots().acquireSnapshot(1, 0).close());
      try (Transaction transaction = accounts.begin(1);
          Snapshot snapshot = transaction.acquireSnapshot()) {
        TableDescriptor table = snapshot.getCatalog().findTable("public", "accounts").orElseThrow();
        assertThat(cluster.scanTable(snapshot, table, List.of(0))).hasSize(SHARD_COUNT * ROW_COUNT);
        new Accounts(cluster, table).addToBalance(transaction, 0, 1);
        assertThat(transaction.commit()).isPresent();
      }
    }
  }

  @Test
  void keepsTheRowsThatTheLargestCopyLacks(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            directory, 3, SHARD_COUNT, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts", TableDistribution.REPLICATED);
      accounts.commitInsert(1, 0, ROW_COUNT);
      cluster.stop(1, 2);
      cluster.backUpDisk(1);
      cluster.backUpDisk(2);
      cluster.start(1, 2);
      cluster.waitUntilUp();
      try (Transaction transaction = accounts.begin(3)) {
        accounts.delete(transaction, 0);
        accounts.delete(transaction, 1);
        accounts.insert(transaction, 100, 101, _ -> 0);
        transaction.commit();
      }
      AcceptedShardLossTest.waitUntilResolved(cluster);
      cluster.stop(1, 2);
      cluster.restoreDisk(1);
      cluster.restoreDisk(2);
      cluster.start(1, 2);
      cluster.acceptDataLoss(3);

      assertThat(LossResult.awaitRecovery(cluster).keysBySourceName())
          .isEqualTo(Map.of("accounts", List.of(100L)));
    }
  }

  /** Requires that no statement can use the table before. */
  static boolean isRepaired(Accounts accounts) {
    try (Snapshot snapshot = accounts.cluster().getNode(1).acquireSnapshot()) {
      if (!snapshot.getCatalog().getTables().contains(accounts.table())) {
        return true;
      }
      assertFailsWith(
          SqlState.CANNOT_CONNECT_NOW, () -> snapshot.getCatalog().findTable("public", "accounts"));
      return false;
    }
  }
}
