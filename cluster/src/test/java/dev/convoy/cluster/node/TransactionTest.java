package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TransactionTest {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory, 3, 4, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void showsWriteExactlyToSnapshotsFromItsVersionOn() {
    Accounts accounts = Accounts.create(cluster, "visibility");
    for (int round = 0; round < 50; round++) {
      try (Snapshot before = cluster.getNode(3).acquireSnapshot()) {
        long version = accounts.commitInsert(1, 10L * round, 10L * round + 10);
        try (Snapshot after = cluster.getNode(2).acquireSnapshot()) {
          assertThat(before.getVersion()).isLessThan(version);
          assertThat(after.getTableVersion(accounts.table().tableId())).isEqualTo(version);
          assertThat(accounts.read(after)).hasSize(10 * round + 10);
          assertThat(accounts.read(before)).hasSize(10 * round);
        }
      }
    }
  }

  @Test
  void storesNothingOfStatementWithDuplicateKey() {
    Accounts accounts = Accounts.create(cluster, "duplicates");
    accounts.commitInsert(1, 50, 51);
    assertFailsWith(SqlState.UNIQUE_VIOLATION, () -> accounts.commitInsert(2, 0, 100));
    assertThat(accounts.read(3)).containsOnlyKeys(50L);
    accounts.commitInsert(3, 0, 50);
  }

  @Test
  void insertsKeyRightAfterItsDeleteOnAnotherGateway() {
    Accounts accounts = Accounts.create(cluster, "reinsert");
    for (int round = 0; round < 20; round++) {
      accounts.commitInsert(1, 0, 1);
      try (Transaction transaction = accounts.begin(2)) {
        accounts.delete(transaction, 0);
        transaction.commit();
      }
    }
    assertThat(accounts.read(3)).isEmpty();
  }

  @Test
  void readsOwnWritesAndRollsBackToSavepoint() {
    Accounts accounts = Accounts.create(cluster, "savepoints");
    try (Transaction transaction = accounts.begin(1)) {
      accounts.insert(transaction, 0, 2, _ -> 5);
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      accounts.addToBalance(transaction, 0, 1);
      accounts.insert(transaction, 2, 40, _ -> 5);
      assertThat(accounts.read(transaction)).hasSize(40).containsEntry(0L, 6L);
      assertThat(accounts.read(2)).isEmpty();
      accounts.insert(transaction, 1, 2, _ -> 5);
      assertFailsWith(SqlState.UNIQUE_VIOLATION, transaction::flush);
      transaction.rollbackToSavepoint(savepoint);
      accounts.insert(transaction, 2, 3, _ -> 7);
      transaction.commit();
    }
    assertThat(accounts.read(3)).isEqualTo(Map.of(0L, 5L, 1L, 5L, 2L, 7L));
  }

  @Test
  void refusesLostUpdateUnderRepeatableRead() {
    Accounts accounts = Accounts.create(cluster, "repeatable");
    accounts.commitInsert(1, 0, 1);
    try (Transaction reader = cluster.getNode(2).beginTransaction(IsolationLevel.REPEATABLE_READ);
        Transaction writer = accounts.begin(3)) {
      assertThat(accounts.read(reader)).containsEntry(0L, 0L);
      accounts.addToBalance(writer, 0, 1);
      writer.commit();
      assertThat(accounts.read(reader)).containsEntry(0L, 0L);
      accounts.addToBalance(reader, 0, 10);
      assertFailsWith(SqlState.SERIALIZATION_FAILURE, reader::commit);
    }
    assertThat(accounts.read(1)).containsEntry(0L, 1L);
  }

  @Test
  void waitsForLockUntilHolderAborts() {
    Accounts accounts = Accounts.create(cluster, "locks");
    CompletableFuture<Long> waiter;
    try (Transaction holder = accounts.begin(1)) {
      accounts.insert(holder, 0, 1, _ -> 9);
      holder.flush();
      waiter = CompletableFuture.supplyAsync(() -> accounts.commitInsert(2, 0, 20));
      assertThatThrownBy(() -> waiter.get(3, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
    }
    waiter.join();
    assertThat(accounts.read(3)).hasSize(20).containsEntry(0L, 0L);
  }

  @Test
  void breaksDeadlockByFailingYoungerTransaction() {
    Accounts accounts = Accounts.create(cluster, "deadlock");
    try (Transaction older = accounts.begin(1)) {
      accounts.insert(older, 0, 1, _ -> 1);
      CompletableFuture<?> olderCommit;
      try (Transaction younger = accounts.begin(1)) {
        accounts.insert(younger, 1, 2, _ -> 2);
        younger.acquireSnapshot().close();
        older.acquireSnapshot().close();
        accounts.insert(older, 1, 2, _ -> 1);
        olderCommit = CompletableFuture.runAsync(older::commit);
        accounts.insert(younger, 0, 1, _ -> 2);
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, younger::flush);
        assertThatThrownBy(younger::flush)
            .hasFieldOrPropertyWithValue("conflictReason", ConflictReason.DEADLOCK);
      }
      olderCommit.join();
    }
    assertThat(accounts.read(2)).isEqualTo(Map.of(0L, 1L, 1L, 1L));
  }

  @Test
  void conservesSumUnderConcurrentTransfers() {
    Accounts accounts = Accounts.create(cluster, "transfers");
    accounts.commitInsert(1, 0, 24);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> clients =
          IntStream.range(0, 6)
              .mapToObj(
                  client -> CompletableFuture.runAsync(() -> transfer(accounts, client), executor))
              .toList();
      CompletableFuture<List<Void>> all = Futures.collectAll(clients);
      do {
        assertThat(accounts.read(2).values().stream().mapToLong(Long::longValue).sum()).isZero();
      } while (!all.isDone());
      all.join();
    }
    assertThat(accounts.read(1)).hasSize(24).containsEntry(0L, -6 * 15L);
  }

  private static void transfer(Accounts accounts, int client) {
    Random random = new Random(client);
    for (int commitCount = 0; commitCount < 15; ) {
      try (Transaction transaction = accounts.begin(1 + client % 3)) {
        accounts.addToBalance(transaction, 0, -1);
        accounts.addToBalance(transaction, random.nextInt(1, 24), 1);
        transaction.commit();
        commitCount++;
      } catch (SqlException e) {
        assertThat(e.getState()).as(e.getMessage()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      }
    }
  }

  @Test
  void abortsWriteToTableThatWasTruncatedFirst() {
    Accounts accounts = Accounts.create(cluster, "truncated");
    try (Transaction writer = accounts.begin(1);
        Transaction truncater = accounts.begin(2)) {
      accounts.insert(writer, 0, 10, _ -> 0);
      writer.flush();
      Accounts emptied = new Accounts(cluster, truncater.truncateTable(accounts.table()));
      truncater.commit();
      assertFailsWith(SqlState.SERIALIZATION_FAILURE, writer::commit);
      assertThat(emptied.read(3)).isEmpty();
    }
  }

  @Test
  void makesSchemaChangesPartOfTheSnapshot() {
    TableDescriptor table = Accounts.describeTable("created", TableDistribution.SHARDED);
    try (Transaction first = cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED);
        Transaction second = cluster.getNode(2).beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot before = cluster.getNode(3).acquireSnapshot()) {
      Accounts accounts = new Accounts(cluster, first.createTable(table));
      accounts.insert(first, 0, 10, _ -> 0);
      first.putEntry(CatalogMap.ROLES, "ann", Role.create("ann", 1));
      second.createTable(table);
      first.commit();
      assertFailsWith(SqlState.DUPLICATE_TABLE, second::commit);
      try (Snapshot after = cluster.getNode(3).acquireSnapshot()) {
        assertThat(before.getCatalog().findTable("public", "created")).isEmpty();
        assertThat(after.getCatalog().findTable("public", "created")).contains(accounts.table());
        assertThat(after.getContents().getMap(CatalogMap.ROLES))
            .isEqualTo(Map.of("ann", Role.create("ann", 1)));
        assertThat(accounts.read(after)).hasSize(10);
      }
    }
  }

  @Test
  void givesAllCopiesOfReplicatedTableTheSameRowIds() {
    Accounts accounts = Accounts.create(cluster, "replicated", TableDistribution.REPLICATED);
    accounts.commitInsert(1, 0, 10);
    try (Transaction transaction = accounts.begin(2)) {
      accounts.addToBalance(transaction, 3, 1);
      transaction.commit();
    }
    try (Snapshot snapshot = cluster.getNode(3).acquireSnapshot()) {
      List<List<Object>> rows =
          cluster.scanTable(
              snapshot, accounts.table(), List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1));
      assertThat(rows).hasSize(40);
      assertThat(Set.copyOf(rows)).hasSize(10);
    }
  }

  @Test
  void loadsLargePayloadsFromSeveralThreadsAndCollectsStatistics() {
    Accounts accounts = Accounts.create(cluster, "bulk");
    try (Transaction transaction = accounts.begin(1)) {
      LongStream.range(0, 12)
          .parallel()
          .forEach(
              part ->
                  accounts.insert(
                      transaction,
                      part * 100_000,
                      (part + 1) * 100_000,
                      id -> new SplittableRandom(id).nextLong()));
      transaction.commit();
    }
    assertThat(accounts.read(2).size()).isEqualTo(1_200_000);
    TestCluster.waitUntil(
        "statistics are collected", () -> !readStatistics(accounts).columns().isEmpty());
    assertThat(readStatistics(accounts).rowCount()).isEqualTo(1_200_000);
    assertThat(readStatistics(accounts).columns().getFirst().distinctCount())
        .isBetween(1_000_000.0, 1_400_000.0);
  }

  @Test
  void analyzesRowsCommittedJustBefore() {
    Accounts accounts = Accounts.create(cluster, "analyzed");
    accounts.commitInsert(1, 0, 100);
    cluster.getNode(2).analyzeTables(List.of(accounts.table()));
    assertThat(readStatistics(accounts).columns().getFirst().distinctCount())
        .isBetween(90.0, 110.0);
  }

  private static TableStatistics readStatistics(Accounts accounts) {
    try (Snapshot snapshot = cluster.getNode(3).acquireSnapshot()) {
      return snapshot.getCatalog().getStatistics(accounts.table().tableId());
    }
  }

  @Test
  void keepsDroppedTableForOpenSnapshotAndThenCollectsIt() {
    Accounts accounts = Accounts.create(cluster, "dropped");
    accounts.commitInsert(1, 0, 100);
    Snapshot snapshot = cluster.getNode(2).acquireSnapshot();
    try (Transaction transaction = accounts.begin(1)) {
      transaction.dropTable(accounts.table());
      transaction.commit();
    }
    for (int round = 0; round < 30; round++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      assertThat(accounts.read(snapshot)).hasSize(100);
    }
    snapshot.close();
    TestCluster.waitUntil("the snapshot is below the horizon", () -> isTooOld(accounts, snapshot));
  }

  private static boolean isTooOld(Accounts accounts, Snapshot snapshot) {
    try {
      assertThat(accounts.read(snapshot)).hasSize(100);
      return false;
    } catch (SqlException e) {
      assertThat(e.getState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
      return true;
    }
  }

  @Test
  void keepsTheCatalogAfterDroppingItsOwnEmptyTable() {
    try (Snapshot before = cluster.getNode(1).acquireSnapshot();
        Transaction transaction =
            cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      transaction.dropTable(
          transaction.createTable(Accounts.describeTable("transient", TableDistribution.SHARDED)));
      transaction.commit();
      try (Snapshot after = cluster.getNode(1).acquireSnapshot()) {
        assertThat(after.getContents()).isSameAs(before.getContents());
      }
    }
  }
}
