package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 is the gateway and has the metadata group, and node 2 has the shards. */
@Timeout(120)
final class RolledBackWriteTest {
  @TempDir Path directory;
  private TestCluster cluster;
  private CallInterceptor calls;
  private Accounts accounts;

  private void startCluster(int shardCount) {
    cluster =
        new TestCluster(
            directory, 2, shardCount, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
    calls = new CallInterceptor(cluster, 1, 2);
    accounts = Accounts.create(cluster, "accounts");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesTheCommitIfAShardStillHoldsARolledBackWrite() {
    startCluster(1);
    AtomicReference<CompletableFuture<?>> lastReply = new AtomicReference<>();
    try (Transaction transaction = accounts.begin(1)) {
      accounts.insert(transaction, 0, 10, _ -> 0);
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      accounts.insert(transaction, 10, 20, _ -> 0);
      calls.setHandler(
          call -> {
            CompletableFuture<?> reply = call.send();
            if (hasCommands(call)) {
              lastReply.set(reply);
            }
            return reply;
          });
      transaction.flush();

      // The rollback is acknowledged, but does not reach the shard.
      calls.setHandler(call -> hasCommands(call) ? lastReply.get() : call.send());
      transaction.rollbackToSavepoint(savepoint);
      calls.setHandler(CallInterceptor.Call::send);

      assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
    }
    assertThat(accounts.read(1)).isEmpty();
  }

  @Test
  void awaitsAnEncoderThatOutlastsTheAbandonedWrites() {
    startCluster(2);
    IndexDescriptor index = IndexBuildTest.createIndex(accounts, 100, null);
    IndexBuildTest.waitUntilReady(cluster);
    CompletableFuture<Void> shardReplies = new CompletableFuture<>();
    CompletableFuture<Void> metadataWrites = new CompletableFuture<>();
    CompletableFuture<Void> encoderStall = new CompletableFuture<>();
    try (Transaction transaction = accounts.begin(1)) {

      transaction.acquireSnapshot().close();
      accounts.insert(transaction, 100, 110, id -> id);
      Transaction.Savepoint savepoint = transaction.createSavepoint();

      // The encoder finds the frequent key 0, and waits for the commit that spreads it.
      calls.setHandler(
          call -> {
            if (hasCommands(call)) {
              // The next write of each shard waits for this reply.
              return call.send().thenCombine(shardReplies, (reply, _) -> reply);
            }
            if (!call.endpointName().equals("metadata.execute") || call.senderId() != 1) {
              return call.send();
            }
            encoderStall.complete(null);
            return metadataWrites.thenCompose(_ -> call.send());
          });
      accounts.insert(transaction, 1000, 601_000, _ -> 0);
      encoderStall.join();
      CompletableFuture<Void> rollback =
          CompletableFuture.runAsync(
              () -> transaction.rollbackToSavepoint(savepoint), Thread::startVirtualThread);
      // Requests are abandoned 500 ms after a failure.
      Futures.await(Futures.delay(1000));
      shardReplies.complete(null);
      boolean hasOvertakenEncoder = Futures.awaitCompletion(rollback, Duration.ofSeconds(1));
      metadataWrites.complete(null);
      rollback.join();
      assertThat(hasOvertakenEncoder).isFalse();
      transaction.commit();
    }
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      assertThat(cluster.scanTable(snapshot, index.storage(), List.of(1, 0)))
          .hasSize(110)
          .containsExactlyInAnyOrderElementsOf(
              cluster.scanTable(snapshot, accounts.table(), List.of(0, 1)));
    }
  }

  private static boolean hasCommands(CallInterceptor.Call call) {
    return call.endpointName().equals("shard.append")
        && !AppendFilter.decodeEntry(call.request()).commands().isEmpty();
  }
}
