package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 is the metadata group and the gateway. Of the shard's replicas, only node 4 survives. */
final class AcceptedShardLossTest {
  @TempDir Path directory;

  private final AppendFilter appends = new AppendFilter();

  @Test
  void refusesTheCommitOfALostPrepareOnceTheLossIsReported() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(4);
      accounts.commitInsert(1, 0, 10);
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 10, 20, _ -> 1);
        transaction.flush();
        abandonMajority(cluster);
        waitUntil(
            "the loss is reported",
            () ->
                String.valueOf(catchThrowable(() -> accounts.read(1)))
                    .contains("accept-data-loss"));

        assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
      }
    }
  }

  @Test
  void recoversTheSurvivingPrefixOfACommitInAnotherTable() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = loseMajorityWithUnresolvedCommits(cluster);
      appends.blockEntries(_ -> false);
      cluster.acceptDataLoss(1);

      assertKeysBelow(accounts, 10);
      assertThat(LossResult.awaitRecovery(cluster).keysBySourceName())
          .isEqualTo(Map.of("accounts", LongStream.range(20, 30).boxed().toList()));
    }
  }

  @Test
  void omitsThatCommitIfAGatewaySendsItBeforeTheLossEntry() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = loseMajorityWithUnresolvedCommits(cluster);
      appends.blockEntries(ShardEntry::isLossAccepted);
      cluster.acceptDataLoss(1);
      CompletableFuture<Long> insert =
          CompletableFuture.supplyAsync(
              () -> accounts.commitInsert(1, 10, 11), Thread::startVirtualThread);
      waitUntil("the shard has answered the prepare", () -> appends.hasReplyFrom(4));
      appends.blockEntries(_ -> false);
      insert.join();

      assertKeysBelow(accounts, 11);
    }
  }

  @Test
  void movesTheRowsOfATableWhoseDropTheSurvivorMissed() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      Accounts dropped = Accounts.create(cluster, "dropped");
      dropped.commitInsert(1, 0, 100_000);
      waitUntilResolved(cluster);
      stopCurrentSurvivor(cluster);
      try (Transaction transaction = dropped.begin(1)) {
        transaction.dropTable(dropped.table());
        transaction.commit();
      }
      // The entry that resolves this commit follows or carries the drop.
      accounts.commitInsert(1, 0, 1);
      waitUntilResolved(cluster);
      abandonMajority(cluster);
      cluster.acceptDataLoss(1);

      assertKeysBelow(accounts, 0);
      assertDroppedRowsAreMoved(accounts);
    }
  }

  @Test
  void movesTheRowsOfADroppedTableWithAPendingWrite() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      Accounts dropped = Accounts.create(cluster, "dropped");
      try (Transaction transaction = dropped.begin(1)) {
        dropped.insert(transaction, 0, 100_000, _ -> 0);
        transaction.flush();
        stopCurrentSurvivor(cluster);
        transaction.commit();
      }
      try (Transaction transaction = dropped.begin(1)) {
        transaction.dropTable(dropped.table());
        transaction.commit();
      }
      accounts.commitInsert(1, 0, 1);
      waitUntilResolved(cluster);
      abandonMajority(cluster);
      cluster.acceptDataLoss(1);

      assertKeysBelow(accounts, 0);
      assertDroppedRowsAreMoved(accounts);
    }
  }

  @Test
  void writesAfterAFenceWithoutReadingTheFloor() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 1);
      waitUntilResolved(cluster);
      appends.blockEntries(_ -> true);
      AtomicInteger readCount = new AtomicInteger();
      cluster.stop(2, 3, 4);
      decorateReplies(
          cluster,
          "metadata.readFloor",
          reply -> {
            readCount.incrementAndGet();
            return reply;
          });
      cluster.start(2, 3, 4);
      cluster.waitUntilUp();
      assertThat(readCount.getAndSet(0)).as("reads of the recovery gates").isPositive();
      appends.blockEntries(_ -> false);
      accounts.commitInsert(1, 1, 2);

      assertThat(readCount).hasValue(0);
    }
  }

  @Test
  void reportsAnUnknownOutcomeIfTheReplyToACommitFollowsTheLoss() {
    try (TestCluster cluster = startCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      AtomicBoolean isDelaying = new AtomicBoolean();
      CompletableFuture<Void> logged = new CompletableFuture<>();
      CompletableFuture<Void> released = new CompletableFuture<>();
      decorateReplies(
          cluster,
          "metadata.execute",
          reply ->
              isDelaying.get()
                  ? reply
                      .whenComplete((_, _) -> logged.complete(null))
                      .thenCombine(released, (result, _) -> result)
                  : reply);
      cluster.start(5);
      cluster.waitUntilUp();
      cluster.stop(4);
      try (Transaction transaction = accounts.begin(5)) {
        accounts.insert(transaction, 0, 10, _ -> 1);
        transaction.flush();
        isDelaying.set(true);
        CompletableFuture<?> commit =
            CompletableFuture.supplyAsync(transaction::commit, Thread::startVirtualThread);
        waitUntil("the commit is logged", logged::isDone);
        isDelaying.set(false);
        abandonMajority(cluster);
        waitUntil(
            "the loss is accepted",
            () -> catchThrowable(cluster.getNode(1)::acceptDataLoss) == null);
        released.complete(null);

        assertFailsWith(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, () -> Futures.await(commit));
      }
    }
  }

  /** Applies {@code decorator} to the calls of the nodes that start from now on. */
  private static void decorateReplies(
      TestCluster cluster, String endpointName, UnaryOperator<CompletableFuture<?>> decorator) {
    cluster.decorateTransports(
        transport ->
            Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> {
                  Object result = method.invoke(transport, arguments);
                  return method.getName().equals("call")
                          && ((Endpoint<?, ?>) arguments[1]).name().equals(endpointName)
                      ? decorator.apply((CompletableFuture<?>) result)
                      : result;
                }));
  }

  static void waitUntilResolved(TestCluster cluster) {
    waitUntil(
        "the commits are resolved", () -> cluster.sumMetric("convoy_unresolved_outcomes") == 0);
  }

  static void stopCurrentSurvivor(TestCluster cluster) {
    // A restart makes the replica copy and sync what it lacks.
    cluster.stop(4);
    cluster.start(4);
    cluster.waitUntilUp();
    cluster.stop(4);
  }

  /** Node 4 has all prepares of the keys 0 to 9, and one of the two of another commit. */
  private Accounts loseMajorityWithUnresolvedCommits(TestCluster cluster) {
    Accounts accounts = Accounts.create(cluster, "accounts");
    try (Transaction complete = accounts.begin(1);
        Transaction partial = accounts.begin(1)) {
      accounts.insert(complete, 0, 10, _ -> 1);
      complete.flush();
      accounts.insert(partial, 20, 30, _ -> 1);
      partial.flush();
      stopCurrentSurvivor(cluster);
      accounts.insert(partial, 30, 40, _ -> 1);
      partial.flush();
      appends.blockEntries(_ -> true);
      complete.commit();
      partial.commit();
    }
    abandonMajority(cluster);
    return accounts;
  }

  static void abandonMajority(TestCluster cluster) {
    cluster.stop(2, 3);
    cluster.start(4);
    var _ = cluster.getNode(1).abandonNode(2);
    var _ = cluster.getNode(1).abandonNode(3);
  }

  private static void assertDroppedRowsAreMoved(Accounts accounts) {
    TestCluster cluster = accounts.cluster();
    LossResult result = LossResult.awaitRecovery(cluster);
    // All its rows are lost, and its columns are those of the dropped table: it may be a copy.
    assertThat(result.damagedNames()).containsOnly("accounts");
    assertThat(result.keysBySourceName().get("dropped")).hasSize(100_000);
    try (Transaction transaction = accounts.begin(1)) {
      result.recoveredTables().forEach(transaction::dropTable);
      transaction.commit();
    }
    waitUntil("all rows are deleted", () -> cluster.sumMetric("convoy_stored_bytes") == 0);
  }

  private static void assertKeysBelow(Accounts accounts, long endKey) {
    waitUntil("the shard is readable", () -> catchThrowable(() -> accounts.read(1)) == null);
    assertThat(accounts.read(1).keySet())
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, endKey).boxed().toList());
  }

  private TestCluster startCluster() {
    TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
    cluster.stop(1);
    cluster.decorateTransports(appends::decorateTransport);
    cluster.start(1);
    cluster.waitUntilUp();
    return cluster;
  }
}
