package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.Resharding;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.node.FileCorruptionTest.Damage;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ReshardingTest {
  @TempDir Path directory;

  @Test
  void servesOldSnapshotsAndThenReleasesTheirShards() {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      var _ = IndexBuildTest.createIndex(accounts, 150_000, null);
      IndexBuildTest.waitUntilReady(cluster);
      Map<Long, Long> expected = accounts.read(1);
      cluster.getNode(1).getRetainedSnapshots().retainSnapshot(7);
      try (Snapshot old = cluster.getNode(2).acquireSnapshot();
          Transaction committer = accounts.begin(3);
          Transaction reader = accounts.begin(3)) {
        accounts.insert(committer, -1, 0, _ -> 1);
        accounts.insert(reader, -2, -1, _ -> 1);
        reshard(cluster, 5);
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, committer::commit);
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, () -> accounts.read(reader));
        assertThat(accounts.read(1)).isEqualTo(expected);
        try (Transaction transaction = accounts.begin(1)) {
          ShardMapTest.deleteIndexedRows(accounts, transaction, 1000);
          transaction.commit();
        }
        reshard(cluster, 3);
        assertThat(old.getShardMap().shardCount()).isEqualTo(2);
        assertThat(accounts.read(old)).isEqualTo(expected);
      }
      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      try (Snapshot retained = cluster.getNode(3).getRetainedSnapshots().acquireSnapshot(7, 0)) {
        assertThat(accounts.read(retained)).isEqualTo(expected);
      }
      cluster.getNode(1).getRetainedSnapshots().releaseSnapshot(7);
      waitUntilOnlyGroups(cluster, 2, List.of(7, 8, 9));
      try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
        assertThat(accounts.read(snapshot)).hasSize(149_000);
        ShardMapTest.assertIndexMatchesTable(accounts, snapshot);
      }
    }
  }

  @Test
  void copiesChangesAcrossARestartAndFinishesWithoutANode() {
    try (TestCluster cluster = new TestCluster(directory, 3, 3, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      Accounts rates = Accounts.create(cluster, "rates", TableDistribution.REPLICATED);
      accounts.commitInsert(1, 0, 5000);
      rates.commitInsert(1, 0, 10);
      IndexDescriptor blocker = startBlockedResharding(cluster, 2);
      long rowCount = accounts.insertUntilLogsAreTruncated(1, 5000);
      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      cluster.stop(3);
      for (long id = 0; id < 10; id++) {
        try (Transaction transaction = accounts.begin(2)) {
          accounts.addToBalance(transaction, id % 3, 1);
          rates.addToBalance(transaction, id, 1);
          transaction.commit();
        }
      }
      Map<Long, Long> expected = accounts.read(1);
      dropIndex(accounts, blocker);
      waitUntilState(cluster, ReshardStatus.State.FINISHED);
      cluster.start(3);
      waitUntilOnlyGroups(cluster, 3, List.of(3, 4));
      cluster.waitUntilUp();
      try (Snapshot snapshot = cluster.getNode(3).acquireSnapshot()) {
        assertThat(accounts.read(snapshot)).hasSize((int) rowCount).isEqualTo(expected);
        assertThat(cluster.scanTable(snapshot, rates.table(), List.of(1)))
            .hasSize(20)
            .containsOnly(List.of(1L));
      }
    }
  }

  @Test
  void releasesTheNewShardsAfterACancellation() {
    try (TestCluster cluster = new TestCluster(directory, 3, 2, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 100);
      Resharding resharding = cluster.getNode(2).getResharding();
      assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> resharding.startResharding(0));
      IndexDescriptor blocker = startBlockedResharding(cluster, 4);
      resharding.startResharding(4);
      assertFailsWith(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> resharding.startResharding(5));
      resharding.cancelResharding();
      waitUntilState(cluster, ReshardStatus.State.CANCELLED);
      waitUntilOnlyGroups(cluster, 1, List.of(0, 1));
      dropIndex(accounts, blocker);
      cluster.stop(3);
      reshard(cluster, 1);
      waitUntilOnlyGroups(cluster, 1, List.of(6));
      assertThat(accounts.read(1)).hasSize(100);
    }
  }

  @Test
  void failsWhenALossIsAccepted() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 3, 2, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 100);
      var _ = startBlockedResharding(cluster, 4);
      cluster.stop(2);
      cluster.eraseDisk(2);
      cluster.start(2);
      TestCluster.waitUntil(
          "all replicas have found the loss", () -> cluster.countLostReplicas(2) == 3);
      cluster.acceptDataLoss(3);
      waitUntilState(cluster, ReshardStatus.State.FAILED);
      waitUntilOnlyGroups(cluster, 2, List.of(0));
      TestCluster.waitUntil(
          "the shard has logged the loss",
          () -> {
            try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
              return snapshot.getContents().getMap(CatalogMap.PENDING_LOSSES).isEmpty();
            }
          });
      assertThat(accounts.read(1)).hasSizeBetween(1, 99);
    }
  }

  @Test
  void keepsTheNewShardsIfTheMetadataLosesTheSwitch() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 2, 2, 1, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 100);
      cluster.stop(1);
      cluster.backUpDisk(1);
      cluster.start(1);
      cluster.waitUntilUp();
      reshard(cluster, 3);
      accounts.commitInsert(1, 100, 120);
      long version = Accounts.create(cluster, "forgotten").commitInsert(1, 0, 40);
      waitUntilOnlyGroups(cluster, 2, List.of(2, 3, 4));
      TestCluster.waitUntil(
          "all shards have resolved version " + version,
          () ->
              IntStream.range(2, 5)
                  .allMatch(
                      groupId -> cluster.getStore(2, groupId).getResolvedVersion() >= version));
      cluster.stop(1);
      cluster.restoreDisk(1);
      cluster.start(1);
      cluster.acceptDataLoss(2);

      LossResult result = LossResult.awaitRecovery(cluster);
      assertThat(result.damagedNames()).isEmpty();
      assertThat(result.keysBySourceName())
          .isEqualTo(Map.of("forgotten", LongStream.range(0, 40).boxed().toList()));
      reshard(cluster, 2);
      assertThat(accounts.read(1)).hasSize(120);
    }
  }

  @Test
  void recoversTheOldShardsOfTheOnlySurvivor() {
    try (TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = accounts.insertUntilLogsAreTruncated(4, 0);
      Accounts.create(cluster, "rates", TableDistribution.REPLICATED).commitInsert(1, 0, 10);
      try (Transaction undecided = accounts.begin(1);
          Transaction deleter = accounts.begin(1)) {
        accounts.insert(undecided, rowCount, rowCount + 5, _ -> 1);
        undecided.flush();
        var _ = accounts.delete(deleter, 0);
        long version = deleter.commit().orElseThrow();
        TestCluster.waitUntil(
            "node 4 has resolved version " + version,
            () -> cluster.getStore(4, 0).getResolvedVersion() >= version);
        cluster.stop(4);
      }
      reshardAndLoseNewShards(cluster);
      assertThat(LossResult.awaitRecovery(cluster).keysBySourceName())
          .isEqualTo(
              Map.of(
                  "accounts",
                  LongStream.range(1, rowCount + 5).boxed().toList(),
                  "rates",
                  LongStream.range(0, 10).boxed().toList()));
      waitUntilOnlyGroups(cluster, 4, List.of(1, 2));
      assertThat(cluster.getDirectory(4).resolve("replicas/shard-0.recovered")).isDirectory();
    }
  }

  /** relapse-1 and outage-2. */
  @ParameterizedTest
  @EnumSource(Damage.class)
  void recoversTheIntactRowsOfAnOldShardAndReportsTheOthers(Damage damage) {
    try (TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      damageOldShardAndLoseNewShards(cluster, "0[.]segment", damage);
      LossResult result = LossResult.awaitRecovery(cluster);

      assertThat(result.keysBySourceName().get("intact"))
          .isEqualTo(LongStream.range(0, 10).boxed().toList());
      assertThat(result.keysBySourceName().get("damaged"))
          .doesNotHaveDuplicates()
          .containsAll(
              LongStream.range(DamagedDiskTest.ROW_COUNT, DamagedDiskTest.ROW_COUNT + 10)
                  .boxed()
                  .toList());
      assertThat(result.unrecoveredNames()).containsExactly("damaged");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATION", "DELETION"})
  void reportsAnOldShardWithoutAReadableManifest(Damage damage) {
    try (TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      damageOldShardAndLoseNewShards(cluster, "manifest", damage);

      assertThat(LossResult.awaitRecovery(cluster).unrecoveredNames())
          .containsExactly("(any table)");
    }
  }

  /** The table "damaged" has 10 rows outside the segment that gets {@code damage}. */
  private static void damageOldShardAndLoseNewShards(
      TestCluster cluster, String filePattern, Damage damage) {
    Accounts damaged = Accounts.create(cluster, "damaged");
    damaged.commitInsert(1, 0, DamagedDiskTest.ROW_COUNT);
    damaged.commitInsert(1, DamagedDiskTest.ROW_COUNT, DamagedDiskTest.ROW_COUNT + 10);
    Accounts.create(cluster, "intact").commitInsert(1, 0, 10);
    var _ = Accounts.create(cluster, "filler").insertUntilLogsAreTruncated(4, 0);
    cluster.stop(4);
    assertThat(cluster.listFiles(4, "replicas/shard-0/snapshot/snapshot_.*/" + filePattern))
        .isNotEmpty()
        .allSatisfy(damage::applyTo);
    reshardAndLoseNewShards(cluster);
  }

  /** Node 4 is stopped, and then becomes the only data node. */
  private static void reshardAndLoseNewShards(TestCluster cluster) {
    reshard(cluster, 2);
    waitUntilOnlyGroups(cluster, 2, List.of(1, 2));
    cluster.stop(2, 3);
    cluster.start(4);
    var _ = cluster.getNode(1).abandonNode(2);
    var _ = cluster.getNode(1).abandonNode(3);
    TestCluster.waitUntil(
        "both replicas have found the loss", () -> cluster.countLostReplicas(4) == 2);
    cluster.acceptDataLoss(1);
  }

  /** Returns an index whose build takes minutes, and delays the switch. */
  static IndexDescriptor startBlockedResharding(TestCluster cluster, int shardCount) {
    IndexDescriptor index =
        IndexBuildTest.createIndex(Accounts.create(cluster, "blocker"), 600_000, SlowPredicate.SQL);
    try (Transaction transaction =
        cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      transaction.changeSchema(
          new SchemaChange.PlanIndexBuild(index.getIndexId(), new IndexBuild.ShardUnits(1)));
      transaction.commit();
    }
    cluster.getNode(1).getResharding().startResharding(shardCount);
    waitUntilState(cluster, ReshardStatus.State.WAITING_FOR_INDEX);
    return index;
  }

  static void dropIndex(Accounts accounts, IndexDescriptor index) {
    try (Transaction transaction = accounts.begin(1)) {
      transaction.dropIndex(index);
      transaction.commit();
    }
  }

  static void reshard(TestCluster cluster, int shardCount) {
    cluster.getNode(1).getResharding().startResharding(shardCount);
    waitUntilState(cluster, ReshardStatus.State.FINISHED);
    assertThat(cluster.getNode(1).getStatus().shards()).hasSize(shardCount);
  }

  static void waitUntilState(TestCluster cluster, ReshardStatus.State expected) {
    TestCluster.waitUntil(
        "the resharding is " + expected,
        () -> cluster.getNode(1).getResharding().findStatus().orElseThrow().state() == expected);
  }

  static void waitUntilOnlyGroups(TestCluster cluster, int nodeId, List<Integer> expected) {
    TestCluster.waitUntil(
        "node " + nodeId + " stores only the groups " + expected,
        () ->
            IntStream.range(0, 20)
                .filter(
                    id ->
                        Files.exists(cluster.getDirectory(nodeId).resolve("replicas/shard-" + id)))
                .boxed()
                .toList()
                .equals(expected));
  }
}
