package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RowAddress;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.UpsertAction;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 has the metadata group, and the nodes 2 to 4 have the only shard. */
@Timeout(60)
final class WriteBufferTest {
  /** Selects the requests that fail, by sender and endpoint name. */
  private volatile BiPredicate<Integer, String> isDropped = (_, _) -> false;

  private volatile CompletableFuture<Void> replication = CompletableFuture.allOf();

  /** The commands of each entry that node 1 has sent. */
  private final List<Integer> commandCounts = new CopyOnWriteArrayList<>();

  private TestCluster cluster;
  private Accounts accounts;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
    cluster.stop(1, 2, 3, 4);
    cluster.decorateTransports(this::decorateTransport);
    cluster.start(1, 2, 3, 4);
    cluster.waitUntilUp();
    accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, 3);
    TestCluster.waitUntil(
        "the insert is resolved", () -> cluster.getStore(2, 0).getPendingTransactions().isEmpty());
    accounts.commitInsert(1, 3, 4);
  }

  @AfterEach
  void stopCluster() {
    replication.complete(null);
    cluster.close();
  }

  @Test
  void endsAStatementWithoutReplicationAndHoldsItsLocks() {
    try (Transaction first = accounts.begin(1);
        Transaction updater = accounts.begin(2);
        Transaction inserter = accounts.begin(3)) {
      accounts.addToBalance(updater, 1, 7);
      accounts.insert(inserter, 9, 10, _ -> 7);

      replication = new CompletableFuture<>();
      bufferDelete(first, 1);
      bufferInsert(first, 9, 10);
      CompletableFuture<Void> update =
          CompletableFuture.runAsync(updater::flush, Thread::startVirtualThread);
      CompletableFuture<Void> insert =
          CompletableFuture.runAsync(inserter::flush, Thread::startVirtualThread);
      CompletableFuture<?> commit =
          CompletableFuture.supplyAsync(first::commit, Thread::startVirtualThread);
      assertThat(
              Futures.awaitCompletion(
                  CompletableFuture.anyOf(update, insert, commit), Duration.ofMillis(300)))
          .isFalse();
      replication.complete(null);

      commit.join();
      assertFailsWith(SqlState.SERIALIZATION_FAILURE, () -> Futures.await(update));
      assertFailsWith(SqlState.UNIQUE_VIOLATION, () -> Futures.await(insert));
    }
    assertThat(accounts.read(1)).containsOnlyKeys(0L, 2L, 3L, 9L).containsEntry(9L, 5L);
  }

  @Test
  void commitsTheTableAndIndexRowsOfAllStatementsInOneEntry() {
    IndexDescriptor index = IndexBuildTest.createIndex(accounts, 0, null);
    IndexBuildTest.waitUntilReady(cluster);
    commandCounts.clear();
    try (Transaction transaction = accounts.begin(1)) {
      bufferDelete(transaction, 1);
      bufferInsert(transaction, 100, 110);
      bufferDelete(transaction, 2);
      var _ = transaction.commit();
    }

    assertThat(commandCounts).containsExactly(2);
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      assertThat(cluster.scanTable(snapshot, index.storage(), List.of(1, 0)))
          .hasSize(12)
          .containsExactlyInAnyOrderElementsOf(
              cluster.scanTable(snapshot, accounts.table(), List.of(0, 1)));
    }
  }

  /** The lock request neither waits nor finds a row, so nothing shows that the row has changed. */
  @Test
  void hidesARowThatWasDeletedBetweenASnapshotAndItsFlush() {
    List<Column> proposed =
        List.of(new Column(1, "id", SqlType.BIGINT), new Column(2, "balance", SqlType.BIGINT));
    List<Column> stored =
        List.of(new Column(3, "id", SqlType.BIGINT), new Column(4, "balance", SqlType.BIGINT));
    Batch input =
        new Batch(
            1,
            FlatVector.of(SqlType.BIGINT, List.of(1L)),
            FlatVector.of(SqlType.BIGINT, List.of(5L)));
    UpsertAction action = new UpsertAction(proposed, stored, List.copyOf(proposed));
    try (Transaction transaction = accounts.begin(1)) {
      transaction.acquireSnapshot().close();
      assertThat(
              transaction.tryDeferUpsert(
                  new DeferredUpsert(accounts.table(), input, action, Long.MAX_VALUE)))
          .isTrue();

      try (Snapshot snapshot = transaction.acquireSnapshot();
          Transaction deleter = accounts.begin(2)) {
        var _ = accounts.delete(deleter, 1);
        var _ = deleter.commit();
        TestCluster.waitUntil(
            "the delete is resolved",
            () -> cluster.getStore(findLeader(), 0).getPendingTransactions().isEmpty());
        snapshot.awaitOwnWrites();

        assertThat(accounts.read(snapshot)).hasSize(4).containsEntry(1L, 5L);
      }
    }
  }

  @Test
  void sendsTheWritesOfAnIdleTransactionAndReleasesItsSnapshot() {
    try (Transaction transaction = accounts.begin(1)) {
      commandCounts.clear();
      bufferInsert(transaction, 9, 10);

      TestCluster.waitUntil("the write is sent", () -> !commandCounts.isEmpty());
      TestCluster.waitUntil(
          "no snapshot is open", () -> cluster.sumMetric("convoy_open_snapshots") == 0);
      var _ = transaction.commit();
    }
    assertThat(commandCounts).containsExactly(1);
    assertThat(accounts.read(1)).containsEntry(9L, 5L);
  }

  @Test
  void flushesOnlyForTheLookupOfABufferedKey() {
    try (Transaction transaction = accounts.begin(1)) {
      replication = new CompletableFuture<>();
      bufferInsert(transaction, 100, 200);
      bufferInsert(transaction, 200, 300);
      assertThat(startLookup(transaction, 2)).succeedsWithin(Duration.ofSeconds(5)).isEqualTo(1);
      CompletableFuture<Integer> ownRowCount = startLookup(transaction, 150);
      assertThat(Futures.awaitCompletion(ownRowCount, Duration.ofMillis(100))).isFalse();
      replication.complete(null);
      assertThat(ownRowCount.join()).isEqualTo(1);
      var _ = transaction.commit();
    }
    assertThat(accounts.read(1)).hasSize(204);
  }

  private CompletableFuture<Integer> startLookup(Transaction transaction, long id) {
    return CompletableFuture.supplyAsync(
        () -> {
          Batch keys = new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(id)));
          try (Snapshot snapshot = transaction.acquireSnapshot();
              BatchSource rows =
                  snapshot
                      .startLookups(accounts.table(), List.of(0), Map.of(0, keys))
                      .get(0)
                      .join()
                      .get()) {
            return rows.readBatch().getRowCount();
          }
        },
        Thread::startVirtualThread);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterTheLossOfTheLeaderUnlessItsKeyWasTaken(boolean isKeyTaken) {
    int leaderId = findLeader();
    try (Transaction transaction = accounts.begin(1)) {
      isDropped = (senderId, name) -> senderId == 1 && name.equals("shard.append");
      bufferInsert(transaction, 9, 10);
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      cluster.stop(leaderId);
      if (isKeyTaken) {
        accounts.commitInsert(leaderId == 2 ? 3 : 2, 9, 10);
      }
      isDropped = (_, _) -> false;

      if (isKeyTaken) {
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::flush);
        assertFailsWith(
            SqlState.SERIALIZATION_FAILURE, () -> transaction.rollbackToSavepoint(savepoint));
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
      } else {
        transaction.commit();
      }
    }
    assertThat(accounts.read(1)).containsEntry(9L, isKeyTaken ? 0L : 5L);
  }

  @Test
  void failsOnlyTheTransactionThatLostItsLock() {
    var _ = IndexBuildTest.createIndex(accounts, 0, null);
    IndexBuildTest.waitUntilReady(cluster);
    int leaderId = findLeader();
    try (Transaction older = accounts.begin(1);
        Transaction younger = accounts.begin(leaderId == 2 ? 3 : 2)) {
      isDropped = (senderId, name) -> senderId == 1 && name.equals("shard.append");
      bufferDelete(older, 1);
      bufferDelete(older, 2);
      cluster.stop(leaderId);
      bufferDelete(younger, 2);
      younger.flush();

      // The writes of older take row 1 and its index row, and meet those of younger on row 2.
      isDropped = (_, _) -> false;
      CompletableFuture<?> commit =
          CompletableFuture.supplyAsync(older::commit, Thread::startVirtualThread);
      bufferDelete(younger, 1);

      assertFailsWith(SqlState.SERIALIZATION_FAILURE, () -> Futures.await(commit));
      younger.commit();
    }
    assertThat(accounts.read(1)).containsOnlyKeys(0L, 3L);
  }

  private void bufferInsert(Transaction transaction, long firstId, long endId) {
    try (var _ = transaction.acquireSnapshot()) {
      accounts.insert(transaction, firstId, endId, _ -> 5);
      transaction.bufferWrites();
    }
  }

  private void bufferDelete(Transaction transaction, long id) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      List<Integer> addressOrdinals =
          ImmutableLists.concatenate(
              List.of(TableDescriptor.ROW_ID_ORDINAL, 0),
              RowAddress.listOrdinals(
                  accounts.table(),
                  snapshot.getCatalog().getIndexes(accounts.table().tableId()),
                  _ -> List.of(),
                  false));
      List<Integer> ordinals = List.of(0, 1, TableDescriptor.ROW_ID_ORDINAL);
      KeyedRead read =
          new KeyedRead(
              accounts.table(), ordinals, new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(id))));
      Batch row =
          transaction.lockRows(snapshot, List.of(read), null).rowsByRead().getFirst().getFirst();
      transaction.deleteRows(
          accounts.table(),
          row.selectColumns(addressOrdinals.stream().mapToInt(ordinals::indexOf).toArray()));
      transaction.bufferWrites();
    }
  }

  private int findLeader() {
    return IntStream.of(2, 3, 4)
        .filter(nodeId -> cluster.getReplica(nodeId, 0).isLeader())
        .findFirst()
        .orElseThrow();
  }

  private void recordEntry(ShardEntry entry) {
    if (!entry.commands().isEmpty()) {
      commandCounts.add(entry.commands().size());
    }
  }

  private Transport decorateTransport(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("call")) {
            return method.invoke(transport, arguments);
          }
          @SuppressWarnings("unchecked") // The request has the endpoint's type.
          Endpoint<Object, Object> endpoint = (Endpoint<Object, Object>) arguments[1];
          if (isDropped.test(transport.getLocalNodeId(), endpoint.name())) {
            return CompletableFuture.failedFuture(
                Futures.createUnavailable("the test drops this request"));
          }
          if (transport.getLocalNodeId() == 1 && endpoint.name().equals("shard.append")) {
            recordEntry(AppendFilter.decodeEntry(arguments[2]));
          }
          return arguments[2].toString().contains("hasEntries=true")
              ? replication.thenCompose(
                  _ ->
                      transport.call(
                          (Integer) arguments[0], endpoint, arguments[2], (Duration) arguments[3]))
              : method.invoke(transport, arguments);
        });
  }
}
