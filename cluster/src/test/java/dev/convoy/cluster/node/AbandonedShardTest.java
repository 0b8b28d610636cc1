package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.RecordCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 is the metadata group, and stays intact. */
final class AbandonedShardTest {
  @TempDir Path directory;

  @Test
  void keepsTheCommitsWhosePreparesAreAllOnTheSurvivor() {
    try (TestCluster cluster = startCluster(4, 3)) {
      Accounts accounts = abandonMajority(cluster, UnaryOperator.identity());
      cluster.acceptDataLoss(1);

      assertOnlyCompleteCommitSurvives(accounts);
    }
  }

  @Test
  void keepsTheCommitsIfAnAppendPrecedesTheRecordOfTheSurvivingLog() {
    try (TestCluster cluster = startCluster(4, 3)) {
      AppendDelay delay = new AppendDelay();
      Accounts accounts = abandonMajority(cluster, delay::decorateTransport);
      cluster.acceptDataLoss(1);
      delay.releaseAppends();

      assertOnlyCompleteCommitSurvives(accounts);
    }
  }

  @Test
  void keepsTheCommitsIfTheLossIsAcceptedTwice() {
    try (TestCluster cluster = startCluster(4, 3)) {
      AppendDelay delay = new AppendDelay();
      Accounts accounts = abandonMajority(cluster, delay::decorateTransport);
      cluster.acceptDataLoss(1);
      cluster
          .createMetadataClient()
          .execute(new MetadataCommand.AcceptShardLoss(List.of(0)))
          .join();
      delay.releaseAppends();

      assertOnlyCompleteCommitSurvives(accounts);
    }
  }

  @Test
  void continuesAShardWithoutASurvivorOnAnotherNode() {
    try (TestCluster cluster = startCluster(3, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      int lostId = cluster.getNode(1).getStatus().shards().getFirst().replicaNodeIds().getFirst();
      cluster.stop(lostId);
      var _ = cluster.getNode(1).abandonNode(lostId);
      cluster.acceptDataLoss(1);

      waitUntil("the shard is readable", () -> catchThrowable(() -> accounts.read(1)) == null);
      accounts.commitInsert(1, 10, 15);
      assertThat(accounts.read(1)).hasSize(5);
      waitUntil("the node has left", () -> cluster.getNode(1).getStatus().nodes().size() == 2);
    }
  }

  /** Leaves node 4, which has all prepares of the keys 0 to 9 and a part of another commit. */
  private static Accounts abandonMajority(
      TestCluster cluster, UnaryOperator<Transport> survivorDecorator) {
    Accounts accounts = Accounts.create(cluster, "accounts");
    try (Transaction complete = accounts.begin(1);
        Transaction partial = accounts.begin(1)) {
      accounts.insert(complete, 0, 10, _ -> 1);
      complete.flush();
      accounts.insert(partial, 10, 20, _ -> 1);
      partial.flush();
      // The read waits until every replica has the prepares.
      assertThat(accounts.read(partial)).hasSize(10);
      // A restart makes the replica copy and sync what it lacks.
      cluster.stop(4);
      cluster.start(4);
      cluster.waitUntilUp();
      cluster.stop(4);
      accounts.insert(partial, 20, 30, _ -> 1);
      complete.commit();
      partial.commit();
    }
    waitUntil(
        "the commits are resolved", () -> cluster.sumMetric("convoy_unresolved_outcomes") == 0);
    cluster.stop(2, 3);
    cluster.decorateTransports(survivorDecorator);
    cluster.start(4);
    assertThat(cluster.getNode(1).abandonNode(2)).contains("discards no write");
    assertThat(cluster.getNode(1).abandonNode(3)).contains("[shard-0] have lost a majority");
    return accounts;
  }

  private static void assertOnlyCompleteCommitSurvives(Accounts accounts) {
    waitUntil("the shard is readable", () -> catchThrowable(() -> accounts.read(1)) == null);
    assertThat(accounts.read(1)).containsOnlyKeys(LongStream.range(0, 10).boxed().toList());
  }

  private TestCluster startCluster(int nodeCount, int replicaCount) {
    return new TestCluster(
        directory, nodeCount, 1, replicaCount, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  /**
   * Delays a node's {@code RecordSurvivingLog} until an append has arrived, and that append until
   * {@link #releaseAppends}.
   */
  private static final class AppendDelay {
    private final CompletableFuture<Void> arrival = new CompletableFuture<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private volatile boolean isDelaying;

    Transport decorateTransport(Transport transport) {
      return Reflection.newProxy(
          Transport.class,
          (_, method, arguments) -> {
            if (method.getName().equals("registerHandler")
                && ((Endpoint<?, ?>) arguments[0]).name().equals("shard.append")) {
              arguments[1] = delayHandler((BiFunction<?, ?, ?>) arguments[1]);
            } else if (method.getName().equals("call")
                && ((Endpoint<?, ?>) arguments[1]).name().equals("metadata.execute")
                && decodeCommand(arguments[2]) instanceof MetadataCommand.RecordSurvivingLog) {
              isDelaying = true;
              waitUntil("an append has arrived", arrival::isDone);
            }
            return method.invoke(transport, arguments);
          });
    }

    void releaseAppends() {
      assertThat(arrival).isDone();
      release.complete(null);
    }

    private <S, Q> BiFunction<S, Q, CompletableFuture<?>> delayHandler(
        BiFunction<S, Q, ?> handler) {
      return (senderId, request) -> {
        if (!isDelaying) {
          return (CompletableFuture<?>) handler.apply(senderId, request);
        }
        arrival.complete(null);
        return release.thenCompose(_ -> (CompletableFuture<?>) handler.apply(senderId, request));
      };
    }

    private static MetadataCommand decodeCommand(Object request) {
      return RecordCodec.decode(
          (byte[]) Extractors.byName("body").apply(request), MetadataCommand.class);
    }
  }
}
