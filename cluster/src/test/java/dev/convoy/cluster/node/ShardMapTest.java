package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ShardFunction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clusters whose group ids differ from their shard indexes. The two ranges overlap, so a confusion
 * either fails or reaches another shard.
 */
final class ShardMapTest {
  private static final ShardMap SHARD_MAP = new ShardMap(0, 2, 3);
  private static final int ROW_COUNT = 6000;

  @TempDir Path directory;

  @Test
  void keepsTablesAndIndexesAcrossARestartAndARepair() throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            directory, 4, SHARD_MAP, 3, Duration.ofSeconds(3), _ -> List.of(NodeRole.values()))) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      Accounts rates = Accounts.create(cluster, "rates", TableDistribution.REPLICATED);
      var _ = IndexBuildTest.createIndex(accounts, ROW_COUNT, null);
      IndexBuildTest.waitUntilReady(cluster);
      try (Transaction transaction = accounts.begin(2)) {
        transaction.acquireSnapshot().close();
        accounts.insert(transaction, ROW_COUNT, ROW_COUNT + 100, id -> id);
        deleteIndexedRows(accounts, transaction, 100);
        assertThat(accounts.read(transaction)).hasSize(ROW_COUNT).doesNotContainKey(99L);
        assertThat(transaction.commit()).isPresent();
      }
      long rateCount = rates.insertUntilLogsAreTruncated(1, 0) + 10;
      rates.commitInsert(3, rateCount - 10, rateCount);
      assertContents(accounts, rates, rateCount);

      cluster.stop(1, 2, 3, 4);
      cluster.eraseDisk(4);
      cluster.start(1, 2, 3, 4);
      cluster.waitUntilUp();
      assertContents(accounts, rates, rateCount);

      cluster.stop(3);
      TestCluster.waitUntil(
          "the replicas of node 3 are replaced",
          () ->
              cluster.getNode(1).getStatus().shards().stream()
                  .noneMatch(shard -> shard.replicaNodeIds().contains(3)));
      assertContents(accounts, rates, rateCount);
      assertThat(cluster.getNode(1).getStatus().shards())
          .map(ClusterStatus.ShardStatus::shardId)
          .containsExactly(2, 3, 4);
      assertThat(cluster.getNode(1).measureTableBytes())
          .map(ShardSize::shardId)
          .containsExactly(2, 3, 4);
    }
  }

  @Test
  void repairsAReplicatedTableAndAnIndexAfterAnAcceptedLoss() throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            directory, 4, SHARD_MAP, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts replicated = Accounts.create(cluster, "accounts", TableDistribution.REPLICATED);
      replicated.commitInsert(1, 0, 20);
      Accounts sharded = Accounts.create(cluster, "sharded");
      var _ = IndexBuildTest.createIndex(sharded, 300, null);
      IndexBuildTest.waitUntilReady(cluster);

      cluster.stop(2);
      cluster.eraseDisk(2);
      cluster.start(2);
      cluster.acceptDataLoss(3);
      TestCluster.waitUntil(
          "the table is repaired", () -> ReplicatedTableRepairTest.isRepaired(replicated));
      IndexBuildTest.waitUntilReady(cluster);

      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        TableDescriptor table = snapshot.getCatalog().findTable("public", "accounts").orElseThrow();
        assertThat(cluster.scanTable(snapshot, table, List.of(0)))
            .hasSize(SHARD_MAP.shardCount() * 20);
        assertThat(sharded.read(snapshot)).hasSizeBetween(1, 299);
        assertIndexMatchesTable(sharded, snapshot);
      }
    }
  }

  /** Deletes the ids below {@code endId}, with the routing columns of the index by balance. */
  static void deleteIndexedRows(Accounts accounts, Transaction transaction, long endId) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      BatchBuilder addresses =
          new BatchBuilder(List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT));
      accounts
          .cluster()
          .scanTable(snapshot, accounts.table(), List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1))
          .stream()
          .filter(row -> (Long) row.get(1) < endId)
          .forEach(
              row ->
                  addresses.appendValues(List.of(row.get(0), row.get(1), row.get(2), row.get(2))));
      transaction.deleteRows(accounts.table(), addresses.toBatch());
    }
  }

  private static void assertContents(Accounts accounts, Accounts rates, long rateCount) {
    TestCluster cluster = accounts.cluster();
    cluster.getNode(1).analyzeTables(List.of(accounts.table(), rates.table()));
    try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
      assertThat(snapshot.getShardMap()).isEqualTo(SHARD_MAP);
      for (int shardIndex = 0; shardIndex < SHARD_MAP.shardCount(); shardIndex++) {
        int nodeId = snapshot.getReplicaNodeIds(shardIndex).getFirst();
        assertThat(cluster.scanReplica(snapshot, accounts.table(), List.of(0), shardIndex, nodeId))
            .map(
                row ->
                    ShardFunction.getShardOfValue(
                        SqlType.BIGINT, row.getFirst(), SHARD_MAP.shardCount()))
            .containsOnly(shardIndex);
        assertThat(cluster.scanReplica(snapshot, rates.table(), List.of(0), shardIndex, nodeId))
            .hasSize((int) rateCount);
      }
      assertThat(accounts.read(snapshot)).hasSize(ROW_COUNT);
      assertThat(snapshot.getCatalog().getStatistics(accounts.table().tableId()).rowCount())
          .isEqualTo(ROW_COUNT);
      assertThat(snapshot.getCatalog().findIndex("public", "by_balance").orElseThrow().spreadKeys())
          .containsExactly(0L);
      assertIndexMatchesTable(accounts, snapshot);
    }
  }

  static void assertIndexMatchesTable(Accounts accounts, Snapshot snapshot) {
    IndexDescriptor index = snapshot.getCatalog().findIndex("public", "by_balance").orElseThrow();
    assertThat(
            accounts.cluster().scanTable(snapshot, index.storage(), List.of(1, 0)).stream()
                .collect(Collectors.toMap(List::getFirst, List::getLast)))
        .isEqualTo(accounts.read(snapshot));
  }
}
