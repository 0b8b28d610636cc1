package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 4 has an empty disk, and copies the snapshot of a shard from node 2 or 3. */
final class InterruptedCopyTest {
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;

  private final AtomicLong nextId = new AtomicLong();
  private final AtomicInteger fileRequestCount = new AtomicInteger();

  /** The node that got the first request for a file after the manifest. */
  private final CompletableFuture<Integer> sourceId = new CompletableFuture<>();

  @Test
  void deletesTheSnapshotOfACopyThatFinishedFromAnotherSource() throws Exception {
    try (TestCluster cluster = createCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      CompletableFuture<Void> copyEnd = new CompletableFuture<>();
      startCopy(
          accounts,
          (receiverId, endpointName) -> {
            if (endpointName.equals("raft.releaseSnapshot")) {
              copyEnd.complete(null);
            }
            return !copyEnd.isDone() && receiverId.equals(sourceId.getNow(0));
          });
      waitUntil("the copy has ended", copyEnd::isDone);
      cluster.waitUntilUp();
      File snapshots =
          cluster.getDirectory(sourceId.join()).resolve("replicas/shard-0/snapshot").toFile();
      List<File> oldSnapshots =
          List.of(snapshots.listFiles((_, name) -> name.startsWith("snapshot_")));
      assertThat(oldSnapshots).isNotEmpty();

      Thread.sleep(OFFER_TIMEOUT);
      waitUntil(
          "the first source has deleted its old snapshots",
          () -> {
            long id = nextId.getAndAdd(100);
            accounts.commitInsert(1, id, id + 100);
            return oldSnapshots.stream().noneMatch(File::exists);
          });
      assertThat(accounts.read(4).size()).isEqualTo(nextId.get());
    }
  }

  @Test
  void finishesACopyWhoseSourceDeletesItsReplica() throws Exception {
    try (TestCluster cluster = createCluster()) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.start(5);
      cluster.waitUntilUp();
      CompletableFuture<Void> deletion = new CompletableFuture<>();
      startCopy(
          accounts,
          (receiverId, endpointName) -> {
            if (receiverId.equals(sourceId.getNow(0)) && endpointName.equals("raft.bulkCall")) {
              deletion.join();
            }
            return false;
          });
      try {
        waitUntil("the copy has begun", sourceId::isDone);
        cluster.moveGroup(0, List.of(sourceId.join() == 2 ? 3 : 2, 4, 5));
        Path replica = cluster.getDirectory(sourceId.join()).resolve("replicas/shard-0");
        waitUntil("the source has deleted its replica", () -> Files.notExists(replica));
      } finally {
        deletion.complete(null);
      }
      cluster.waitUntilUp();
      assertThat(accounts.read(4).size()).isEqualTo(nextId.get());
    }
  }

  private TestCluster createCluster() {
    return new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  /** {@code isFailed} gets the receiver and the endpoint name of each request of node 4. */
  private void startCopy(Accounts accounts, BiPredicate<Integer, String> isFailed)
      throws IOException {
    TestCluster cluster = accounts.cluster();
    cluster.stop(4);
    cluster.eraseDisk(4);
    for (int nodeId : List.of(2, 3)) {
      File log = cluster.getDirectory(nodeId).resolve("replicas/shard-0/log").toFile();
      while (log.list((_, name) -> name.matches("0+1\\.log")).length > 0) {
        long id = nextId.getAndAdd(100);
        accounts.commitInsert(1, id, id + 100);
      }
    }
    cluster.decorateTransports(
        transport ->
            Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("call")) {
                    int receiverId = (int) arguments[0];
                    if (arguments[2].toString().contains("GET_FILE")
                        && fileRequestCount.incrementAndGet() == 2) {
                      sourceId.complete(receiverId);
                    }
                    if (isFailed.test(receiverId, ((Endpoint<?, ?>) arguments[1]).name())) {
                      return CompletableFuture.failedFuture(
                          Futures.createUnavailable("the test failed this request"));
                    }
                  }
                  return method.invoke(transport, arguments);
                }));
    cluster.start(4);
  }
}
