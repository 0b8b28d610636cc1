package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Transaction;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The waits of a write end long before the timeouts of 60 s. */
final class WriteWaitTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Runs {@code action} on another thread. The result is its SQLSTATE. */
  private static CompletableFuture<SqlState> start(Runnable action) {
    return CompletableFuture.runAsync(action, Thread::startVirtualThread)
        .handle(
            (_, failure) ->
                failure == null
                    ? SqlState.SUCCESSFUL_COMPLETION
                    : SqlException.from(failure).getState());
  }

  /** Inserts {@code id} and commits. A failure releases the transaction's locks. */
  private static CompletableFuture<SqlState> startLastInsert(
      Accounts accounts, Transaction transaction, long id) {
    return start(
        () -> {
          try (transaction) {
            accounts.insert(transaction, id, id + 1, _ -> 0);
            transaction.commit();
          }
        });
  }

  private static Transaction beginWithKey(Accounts accounts, int nodeId, long id) {
    Transaction transaction = accounts.begin(nodeId);
    accounts.insert(transaction, id, id + 1, _ -> 0);
    transaction.acquireSnapshot().close();
    return transaction;
  }

  @Test
  void cancelsBulkWriteToShardWithoutMajority() {
    cluster = new TestCluster(directory, 3, 1, 3);
    Accounts accounts = Accounts.create(cluster, "accounts");
    try (Transaction transaction = beginWithKey(accounts, 1, -1)) {
      cluster.stop(2, 3);
      CompletableFuture<SqlState> load =
          start(
              () -> {
                accounts.insert(transaction, 0, 200_000, id -> new SplittableRandom(id).nextLong());
                transaction.flush();
              });
      TestCluster.waitUntil(
          "the write is in flight",
          () -> cluster.getNode(1).getMetrics().get("convoy_leader_retries_total") > 200);
      transaction.cancelWrites(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
      assertThat(load).succeedsWithin(TIMEOUT).isEqualTo(SqlState.QUERY_CANCELED);
    }
  }

  @Test
  void breaksDeadlockAcrossFailedLink() {
    cluster = new TestCluster(directory, 3, 1, 3);
    Accounts accounts = Accounts.create(cluster, "accounts");
    Transaction older = beginWithKey(accounts, 1, 0);
    Transaction younger = beginWithKey(accounts, 2, 1);
    cluster.cutLink(1, 2);
    CompletableFuture<SqlState> olderCommit = startLastInsert(accounts, older, 1);
    assertThat(startLastInsert(accounts, younger, 0))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(olderCommit).succeedsWithin(TIMEOUT).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  /** Each of two gateways misses the notices of one leader, so neither is asked to yield. */
  @Test
  void completesOverlappingRequestsAcrossFailedLink() {
    cluster = new TestCluster(directory, 3, 6, 3);
    Accounts accounts = Accounts.create(cluster, "accounts");
    cluster.cutLink(1, 2);
    long[] ids = LongStream.range(0, 60).toArray();
    List<CompletableFuture<SqlState>> writers = new ArrayList<>();
    for (int nodeId : new int[] {1, 2}) {
      writers.add(
          start(
              () -> {
                for (int round = 0; round < 3; round++) {
                  try (Transaction transaction = accounts.begin(nodeId)) {
                    accounts.lock(transaction, ids);
                  }
                }
              }));
    }
    for (CompletableFuture<SqlState> writer : writers) {
      assertThat(writer).succeedsWithin(TIMEOUT).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWaitForLockedKeyAtLockTimeout(boolean isRangeDelete) {
    cluster = new TestCluster(directory, 1, 1, 1);
    Accounts accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, 2);
    try (Transaction holder = accounts.begin(1);
        Transaction writer = accounts.begin(1)) {
      accounts.lock(holder, 0);
      if (!isRangeDelete) {
        // An earlier write to the table does not exempt the transaction.
        accounts.addToBalance(writer, 1, 5);
      }
      writer.setLockTimeout(Duration.ofMillis(200));
      assertThat(
              start(
                  isRangeDelete
                      ? () -> writer.tryDeleteRange(accounts.table(), 0, 0, 1)
                      : () -> {
                        accounts.addToBalance(writer, 0, 5);
                        writer.flush();
                      }))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  /** A statement has locked a row, and waits for a key of the transaction that waits for it. */
  @Test
  void restartsStatementWhoseLocksCloseCycle() {
    cluster = new TestCluster(directory, 1, 1, 1);
    Accounts locked = Accounts.create(cluster, "locked");
    Accounts other = Accounts.create(cluster, "other");
    locked.commitInsert(1, 0, 1);
    Transaction holder = locked.begin(1);
    holder.setRestartPoint(holder.createSavepoint());
    locked.lock(holder, 0);
    try (Transaction writer = beginWithKey(other, 1, 0)) {
      CompletableFuture<SqlState> holderCommit = startLastInsert(other, holder, 0);
      CompletableFuture<SqlState> update =
          start(
              () -> {
                locked.addToBalance(writer, 0, 5);
                writer.commit();
              });
      assertThat(update).succeedsWithin(TIMEOUT).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
      assertThat(holderCommit).succeedsWithin(TIMEOUT).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }
    assertThat(locked.read(1)).isEqualTo(Map.of(0L, 5L));
  }
}
