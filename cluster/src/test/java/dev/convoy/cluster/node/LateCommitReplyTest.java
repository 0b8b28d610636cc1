package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The gateway, node 3, hears from no node but the metadata leader while the reply to its commit is
 * under way.
 */
final class LateCommitReplyTest {
  private static final int DATA_ID = 2;
  private static final int GATEWAY_ID = 3;
  private static final Duration MIN_REPLY_DELAY = Duration.ofMillis(1100);

  private final AtomicBoolean isDelaying = new AtomicBoolean();
  private final CompletableFuture<Void> logged = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile boolean isCutOff;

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
      cluster.decorateTransports(this::decorateGateway);
      cluster.start(GATEWAY_ID);
      cluster.decorateTransports(UnaryOperator.identity());
      cluster.waitUntilUp();
      try (Transaction transaction = accounts.begin(GATEWAY_ID)) {
        accounts.insert(transaction, 0, 10, _ -> 1);
        transaction.flush();
        isDelaying.set(true);
        CompletableFuture<?> commit =
            CompletableFuture.supplyAsync(transaction::commit, Thread::startVirtualThread);
        waitUntil("the commit is logged", logged::isDone);
        isCutOff = true;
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

        if (isDiskErased) {
          assertFailsWith(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, () -> Futures.await(commit));
        } else {
          assertThat(commit).succeedsWithin(Duration.ofSeconds(30));
        }
      }
    }
  }

  private Transport decorateGateway(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("registerHandler")) {
            arguments[1] = refuseWhileCutOff((BiFunction<?, ?, ?>) arguments[1]);
          }
          if (!method.getName().equals("call")) {
            return method.invoke(transport, arguments);
          }
          String name = ((Endpoint<?, ?>) arguments[1]).name();
          if (isCutOff && !name.startsWith("metadata.")) {
            return createRefusal();
          }
          CompletableFuture<?> reply = (CompletableFuture<?>) method.invoke(transport, arguments);
          return name.equals("metadata.execute") && isDelaying.getAndSet(false)
              ? reply
                  .whenComplete((_, _) -> logged.complete(null))
                  .thenCombine(released, (result, _) -> result)
              : reply;
        });
  }

  private <S, Q> BiFunction<S, Q, Object> refuseWhileCutOff(BiFunction<S, Q, ?> handler) {
    return (senderId, request) -> isCutOff ? createRefusal() : handler.apply(senderId, request);
  }

  private static CompletableFuture<?> createRefusal() {
    return CompletableFuture.failedFuture(Futures.createUnavailable("the gateway is cut off"));
  }
}
