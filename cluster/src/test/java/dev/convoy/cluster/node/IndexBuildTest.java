package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.NodeResources;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IndexBuildTest {
  private static final int ROW_COUNT = 600_000;

  @Test
  void resumesABuildAfterAllNodesRestart(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 3, 4, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      IndexDescriptor index = createIndex(accounts, ROW_COUNT, null);
      TestCluster.waitUntil(
          "a unit is copied",
          () -> {
            try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
              return snapshot.getTableVersion(index.getIndexId()) > 0;
            }
          });
      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      waitUntilReady(cluster);
      try (Snapshot snapshot = cluster.getNode(3).acquireSnapshot()) {
        assertThat(
                snapshot.getCatalog().findIndex("public", "by_balance").orElseThrow().spreadKeys())
            .containsExactly(0L);
        assertThat(
                cluster.scanTable(snapshot, index.storage(), List.of(1)).stream()
                    .mapToLong(row -> (Long) row.getFirst())
                    .sorted()
                    .toArray())
            .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
      }
    }
  }

  @Test
  void rebuildsAnIndexAfterTheLossOfAShardIsAccepted(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 3, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      var _ = createIndex(accounts, 300, null);
      waitUntilReady(cluster);
      cluster.stop(1);
      cluster.eraseDisk(1);
      cluster.start(1);
      cluster.acceptDataLoss(2);
      waitUntilReady(cluster);
      try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
        TableDescriptor storage =
            snapshot.getCatalog().findIndex("public", "by_balance").orElseThrow().storage();
        assertThat(cluster.scanTable(snapshot, storage, List.of(1, 0)))
            .hasSizeBetween(1, 299)
            .containsExactlyInAnyOrderElementsOf(
                cluster.scanTable(snapshot, accounts.table(), List.of(0, 1)));
      }
    }
  }

  @Test
  void failsAnAwaitedBuildIfTheOnlyReplicaIsCorrupt(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 20_000);
      var _ = accounts.insertUntilLogsAreTruncated(1, 20_000);
      cluster.stopCleanly(1);
      assertThat(cluster.listFiles(1, "replicas/shard-0/snapshot/snapshot_.*[.]segment"))
          .isNotEmpty()
          .allSatisfy(FileCorruptionTest.Damage.TRUNCATION::applyTo);
      cluster.start(1);
      cluster.waitUntilUp();
      IndexDescriptor index = createIndex(accounts, 0, null);

      Stopwatch waitTime = Stopwatch.createStarted();
      assertThatThrownBy(
              () -> {
                while (!cluster.getNode(1).awaitIndex(index)) {
                  assertThat(waitTime.elapsed().toSeconds()).as("build seconds").isLessThan(60);
                }
              })
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertThat(snapshot.getCatalog().findIndex("public", "by_balance")).isEmpty();
      }
    }
  }

  /** With one shard the first step copies rows, and with more it samples keys. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void stopsTheRunningStepWhenItsIndexIsDropped(int shardCount, @TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, 1, shardCount, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      // The whole step would take minutes.
      IndexDescriptor index = createIndex(accounts, ROW_COUNT, SlowPredicate.SQL);
      NodeResources resources = cluster.getResources(1);
      TestCluster.waitUntil("a step runs", () -> resources.getRunnableTaskCount() > 0);
      try (Transaction transaction = accounts.begin(1)) {
        transaction.dropIndex(index);
        transaction.commit();
      }
      Stopwatch idleTime = Stopwatch.createStarted();
      TestCluster.waitUntil(
          "no task has run for 500 ms",
          () -> {
            if (resources.getRunnableTaskCount() > 0) {
              idleTime.reset().start();
            }
            return idleTime.elapsed().toMillis() > 500;
          });
    }
  }

  /** Inserts rows, half of which have the balance 0, and commits an index by balance. */
  static IndexDescriptor createIndex(
      Accounts accounts, int rowCount, @Nullable String predicateSql) {
    TableDescriptor table = accounts.table();
    TableDescriptor storage =
        new TableDescriptor(
            0,
            IndexDescriptor.STORAGE_SCHEMA,
            "by_balance",
            table.columns().reversed(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(0));
    try (Transaction transaction = accounts.begin(1)) {
      accounts.insert(transaction, 0, rowCount, id -> id % 2 == 0 ? 0 : id + 1);
      IndexDescriptor index =
          transaction.createIndex(
              table,
              new IndexDescriptor(
                  table.tableId(), storage, List.of(1, 0), 1, predicateSql, List.of(), false));
      transaction.commit();
      return index;
    }
  }

  static void waitUntilReady(TestCluster cluster) {
    TestCluster.waitUntil(
        "the index is ready",
        () -> {
          try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
            return snapshot.getCatalog().findIndex("public", "by_balance").orElseThrow().isReady();
          }
        });
  }
}
