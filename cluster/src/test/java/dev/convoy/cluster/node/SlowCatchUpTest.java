package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.OfferedSnapshot;
import dev.convoy.transport.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 4 catches up from nodes 2 and 3, whose replies with entries or files are delayed. */
final class SlowCatchUpTest {
  private static final int SHARD_COUNT = 12;
  private static final int MAX_IN_FLIGHT_COUNT = 4;

  @TempDir Path directory;

  private final Multiset<Integer> inFlightSourceIds = ConcurrentHashMultiset.create();
  private final AtomicInteger peakInFlightCount = new AtomicInteger();
  private final AtomicInteger fileRequestCount = new AtomicInteger();

  @Test
  void limitsTheFetchesAndFileRequestsToOneSource() throws IOException {
    try (TestCluster cluster = createCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(4);
      cluster.eraseDisk(4);
      int rowCount = insertUntilLogIsTruncated(accounts);
      startWithReplyDelay(cluster, () -> Futures.delay(200));
      cluster.waitUntilUp();
      assertThat(accounts.read(4).size()).isEqualTo(rowCount);
      assertThat(fileRequestCount).hasPositiveValue();
      assertThat(peakInFlightCount).hasValueLessThanOrEqualTo(MAX_IN_FLIGHT_COUNT);
    }
  }

  @Test
  void stopsWithoutWaitingForReplies() throws Exception {
    try (TestCluster cluster = createCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(4);
      accounts.commitInsert(1, 0, 1000);
      CompletableFuture<Void> delivery = new CompletableFuture<>();
      startWithReplyDelay(cluster, () -> delivery);
      try {
        waitUntil(
            "the request limit is reached", () -> peakInFlightCount.get() >= MAX_IN_FLIGHT_COUNT);
        FutureTask<Void> shutdown = new FutureTask<>(() -> cluster.stop(4), null);
        Thread.ofPlatform().start(shutdown);
        waitUntil("node 4 has stopped", shutdown::isDone);
        shutdown.get();
      } finally {
        delivery.complete(null);
      }
    }
  }

  /** A source releases the snapshots of a peer that sends no request for 30 s. */
  @Test
  void keepsAnOfferedSnapshotWhileThePeerFetchesAnotherGroup() throws Exception {
    try (TestCluster cluster = createCluster()) {
      insertUntilLogIsTruncated(Accounts.create(cluster, "accounts"));
      OfferedSnapshot snapshot = OfferedSnapshot.requestOffer(cluster.getTransport(2));
      for (int second = 0; second < 32; second++) {
        Thread.sleep(Duration.ofSeconds(1));
        snapshot.fetchOtherShard();
      }
      assertThat(snapshot.readIndex()).isPositive();
    }
  }

  /** Returns the row count at which nodes 2 and 3 have dropped the start of the log of shard 0. */
  private static int insertUntilLogIsTruncated(Accounts accounts) {
    TestCluster cluster = accounts.cluster();
    int rowCount = 0;
    for (int nodeId : List.of(2, 3)) {
      File log = cluster.getDirectory(nodeId).resolve("replicas/shard-0/log").toFile();
      for (; log.list((_, name) -> name.matches("0+1\\.log")).length > 0; rowCount += 1000) {
        accounts.commitInsert(1, rowCount, rowCount + 1000);
      }
    }
    return rowCount;
  }

  private TestCluster createCluster() {
    return new TestCluster(
        directory, 4, SHARD_COUNT, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  private void startWithReplyDelay(TestCluster cluster, Supplier<CompletableFuture<Void>> delay) {
    cluster.decorateTransports(
        transport ->
            Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> {
                  Object result = method.invoke(transport, arguments);
                  String request = method.getName().equals("call") ? arguments[2].toString() : "";
                  if (request.contains("GET_FILE")) {
                    fileRequestCount.incrementAndGet();
                  } else if (!request.startsWith("Fetch[groupId")) {
                    return result;
                  }
                  Integer sourceId = (Integer) arguments[0];
                  peakInFlightCount.accumulateAndGet(
                      inFlightSourceIds.add(sourceId, 1) + 1, Math::max);
                  return delay
                      .get()
                      .thenCompose(_ -> (CompletableFuture<?>) result)
                      .whenComplete((_, _) -> inFlightSourceIds.remove(sourceId));
                }));
    cluster.start(4);
  }
}
