package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway, node 3, is cut off while the reply to its commit is under way. */
final class LateCommitReplyTest {
  private static final int DATA_ID = 2;
  private static final int GATEWAY_ID = 3;
  private static final Duration MIN_REPLY_DELAY = Duration.ofMillis(1100);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheCommitUnlessLossWasAccepted(boolean isDiskErased, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster =
        new TestCluster(
            directory,
            2,
            1,
            1,
            Duration.ofHours(1),
            id -> id == GATEWAY_ID ? List.of() : TestCluster.listSeparateRoles(id))) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      AtomicBoolean isDelaying = new AtomicBoolean();
      CompletableFuture<Void> logged = new CompletableFuture<>();
      CompletableFuture<Void> released = new CompletableFuture<>();
      AcceptedShardLossTest.decorateReplies(
          cluster,
          "metadata.execute",
          reply ->
              isDelaying.getAndSet(false)
                  ? reply.thenCombine(
                      reply.thenRun(() -> logged.complete(null)).thenCompose(_ -> released),
                      (result, _) -> result)
                  : reply);
      cluster.start(GATEWAY_ID);
      cluster.waitUntilUp();
      try (Transaction transaction = accounts.begin(GATEWAY_ID)) {
        accounts.insert(transaction, 0, 10, _ -> 1);
        transaction.flush();
        isDelaying.set(true);
        CompletableFuture<?> commit =
            CompletableFuture.supplyAsync(transaction::commit, Thread::startVirtualThread);
        waitUntil("the commit is logged", logged::isDone);
        cluster.isolate(GATEWAY_ID);
        if (isDiskErased) {
          cluster.stop(DATA_ID);
          cluster.eraseDisk(DATA_ID);
          cluster.start(DATA_ID);
          waitUntil(
              "the loss is accepted",
              () -> catchThrowable(cluster.getNode(1)::acceptDataLoss) == null);
        }
        Thread.sleep(MIN_REPLY_DELAY);
        released.complete(null);
        cluster.reconnectAll();

        if (isDiskErased) {
          assertFailsWith(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, () -> Futures.await(commit));
        } else {
          assertThat(commit).succeedsWithin(Duration.ofSeconds(30));
        }
      }
    }
  }
}
