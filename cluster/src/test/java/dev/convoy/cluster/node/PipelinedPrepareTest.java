package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
final class PipelinedPrepareTest {
  /** Selects the requests that fail, by sender, and by endpoint name followed by the request. */
  private volatile BiPredicate<Integer, String> isDropped = (_, _) -> false;

  private volatile CompletableFuture<Void> replication = CompletableFuture.allOf();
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
  void endsAStatementBeforeItsReplicationAndHoldsItsLocks() {
    try (Transaction first = beginPipelined(1);
        Transaction updater = beginPipelined(2);
        Transaction inserter = beginPipelined(3)) {
      accounts.addToBalance(updater, 1, 7);
      accounts.insert(inserter, 9, 10, _ -> 7);
      var _ = accounts.delete(first, 1);
      accounts.insert(first, 9, 10, _ -> 5);
      replication = new CompletableFuture<>();
      first.flush();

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
  void runsBatchesOfOtherKeysBeforeTheReplicationOfEarlierOnes() {
    try (Transaction transaction = beginPipelined(1)) {
      accounts.insert(transaction, 100, 200, _ -> 5);
      replication = new CompletableFuture<>();
      transaction.flush();
      accounts.insert(transaction, 200, 300, _ -> 5);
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
    try (Transaction transaction = beginPipelined(1)) {
      accounts.insert(transaction, 9, 10, _ -> 5);
      replication = new CompletableFuture<>();
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      isDropped = (senderId, name) -> senderId == 1 && name.startsWith("shard.append");
      cluster.stop(leaderId);
      replication.complete(null);
      if (isKeyTaken) {
        accounts.commitInsert(leaderId == 2 ? 3 : 2, 9, 10);
      }
      isDropped = (_, _) -> false;

      if (isKeyTaken) {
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
  void failsOnlyTheTransactionThatLostItsLockInAnIndexDeadlock() {
    var _ = IndexBuildTest.createIndex(accounts, 0, null);
    IndexBuildTest.waitUntilReady(cluster);
    List<Batch> addresses = List.of(readAddress(1), readAddress(2));
    int leaderId = findLeader();
    int followerId = leaderId == 2 ? 3 : 2;
    try (Transaction older = beginPipelined(1);
        Transaction younger = accounts.begin(followerId)) {
      replication = new CompletableFuture<>();
      addresses.forEach(address -> deleteRow(older, address));
      isDropped = (senderId, name) -> senderId == 1 && name.startsWith("shard.append");
      cluster.stop(leaderId);
      replication.complete(null);
      deleteRow(younger, addresses.getLast());
      // The deferred index writes of older arrive: one is accepted, and one waits for younger.
      isDropped =
          (senderId, request) ->
              senderId == 1
                  && request.startsWith("shard.append")
                  && !request.endsWith("previewId=0]");
      TestCluster.waitUntil(
          "both transactions hold an index row",
          () -> cluster.getStore(followerId, 0).getPendingTransactions().size() == 2);
      CompletableFuture<Void> delete =
          CompletableFuture.runAsync(
              () -> deleteRow(younger, addresses.getFirst()), Thread::startVirtualThread);
      assertThat(Futures.awaitCompletion(delete, Duration.ofMillis(500))).isFalse();

      isDropped = (_, _) -> false;
      assertFailsWith(SqlState.SERIALIZATION_FAILURE, older::commit);
      delete.join();
      younger.commit();
    }
    assertThat(accounts.read(1)).containsOnlyKeys(0L, 3L);
  }

  private Batch readAddress(long id) {
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      BatchBuilder address = new BatchBuilder(Collections.nCopies(3, SqlType.BIGINT));
      cluster
          .scanTable(snapshot, accounts.table(), List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1))
          .stream()
          .filter(row -> row.get(1).equals(id))
          .forEach(address::appendValues);
      return address.toBatch();
    }
  }

  private void deleteRow(Transaction transaction, Batch address) {
    transaction.acquireSnapshot().close();
    transaction.deleteRows(accounts.table(), address);
    transaction.flush();
  }

  private int findLeader() {
    return IntStream.of(2, 3, 4)
        .filter(nodeId -> cluster.getReplica(nodeId, 0).isLeader())
        .findFirst()
        .orElseThrow();
  }

  private Transaction beginPipelined(int nodeId) {
    Transaction transaction = accounts.begin(nodeId);
    transaction.setUsesBackgroundWrites(true);
    return transaction;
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
          if (isDropped.test(transport.getLocalNodeId(), endpoint.name() + " " + arguments[2])) {
            return CompletableFuture.failedFuture(
                Futures.createUnavailable("the test drops this request"));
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
