package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that fail, join and leave while others keep writing. */
@Tag("latency")
final class FailoverTest {
  private static final Duration MAX_WRITE_PAUSE = Duration.ofSeconds(3);

  @TempDir Path directory;

  @Test
  void resumesWritesAndBreaksLocksOfDeadLeaderAndGateway() {
    try (TestCluster cluster = new TestCluster(directory, 3, 4, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      int survivorId = leaderId % 3 + 1;
      Transaction orphan = accounts.begin(leaderId);
      accounts.insert(orphan, 0, 100, _ -> 1);
      orphan.flush();
      cluster.stop(leaderId);
      long startNanos = System.nanoTime();
      accounts.commitInsert(survivorId, 0, 1);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(MAX_WRITE_PAUSE);
      assertThat(accounts.read(survivorId)).isEqualTo(Map.of(0L, 0L));
      waitUntil("no lock is left", () -> cluster.sumMetric("convoy_pending_transactions") == 0);
    }
  }

  @Test
  void showsOnlyTheDeadNodeAsDownAfterAnElection() {
    try (TestCluster cluster = new TestCluster(directory, 7, 1, 3)) {
      int leaderId = cluster.getNode(7).getStatus().metadataLeaderId();
      cluster.stop(leaderId);
      assertThat(cluster.getNode(7).getStatus().nodes())
          .filteredOn(status -> status.state() == NodeState.DOWN)
          .extracting(status -> status.node().nodeId())
          .containsExactly(leaderId);
    }
  }

  @Test
  void refusesCommitOfGatewayWhoseLocksWereBroken() {
    try (TestCluster cluster = new TestCluster(directory, 3, 4, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction cutOff = accounts.begin(3)) {
        accounts.insert(cutOff, 0, 100, _ -> 1);
        cutOff.flush();
        cluster.isolate(3);
        accounts.commitInsert(1, 0, 1);
        cluster.reconnectAll();
        waitUntil(
            "all its writes are aborted",
            () -> cluster.sumMetric("convoy_pending_transactions") == 0);
        accounts.insert(cutOff, 100, 200, _ -> 1);
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, () -> accounts.read(cutOff));
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, cutOff::commit);
      }
      accounts.commitInsert(3, 1, 100);
      assertThat(accounts.read(3)).hasSize(100).doesNotContainValue(1L);
    }
  }

  @Test
  void givesNoStaleSnapshotFromDeposedLeader() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      cluster.isolate(leaderId);
      long version = accounts.commitInsert(leaderId % 3 + 1, 0, 1);
      CompletableFuture<Snapshot> read =
          CompletableFuture.supplyAsync(cluster.getNode(leaderId)::acquireSnapshot);
      assertThatThrownBy(() -> read.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      cluster.reconnectAll();
      assertThat(read.join().getVersion()).isEqualTo(version);
    }
  }

  @Test
  void reachesLeadersThroughOtherMemberWhenOneLinkIsCut() {
    try (TestCluster cluster = new TestCluster(directory, 3, 6, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      int gatewayId = leaderId % 3 + 1;
      cluster.cutLink(leaderId, gatewayId);
      for (long id = 0; id < 2000; id += 100) {
        assertThat(accounts.commitInsert(gatewayId, id, id + 100))
            .isEqualTo(cluster.getNode(gatewayId).acquireSnapshot().getVersion());
      }
    }
  }

  @Test
  void reportsUnknownOutcomeAndThenSettlesItAtomically() {
    try (TestCluster cluster = new TestCluster(directory, 3, 4, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 0, 100, _ -> 1);
        transaction.flush();
        cluster.stop(2, 3);
        assertFailsWith(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, transaction::commit);
      }
      cluster.start(2, 3);
      cluster.waitUntilUp();
      waitUntil(
          "the outcome is settled",
          () ->
              cluster.sumMetric("convoy_open_write_transactions")
                      + cluster.sumMetric("convoy_pending_transactions")
                  == 0);
      assertThat(accounts.read(2).size()).isIn(0, 100);
    }
  }

  @Test
  void rebuildsReplicasOfLostNodeElsewhere() {
    try (TestCluster cluster = new TestCluster(directory, 4, 6, 3, Duration.ofSeconds(2))) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      runWhileWriting(
          accounts,
          4,
          () -> {
            cluster.stop(1);
            waitUntil(
                "node 1 has no replica",
                () ->
                    !listReplicaNodeIds(cluster, 4).contains(1)
                        && !cluster.getNode(4).getStatus().metadataNodeIds().contains(1));
            cluster.stop(2);
          });
      cluster.start(1, 2);
      waitUntil("node 1 has replicas again", () -> listReplicaNodeIds(cluster, 4).contains(1));
    }
  }

  @Test
  void movesEverythingToNewNodesOnline() {
    try (TestCluster cluster = new TestCluster(directory, 3, 4, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> cluster.getNode(1).removeNode(3));
      cluster.start(4, 5, 6);
      cluster.waitUntilUp();
      long rowCount =
          runWhileWriting(
              accounts,
              4,
              () -> {
                IntStream.of(1, 2, 3).forEach(cluster.getNode(4)::removeNode);
                waitUntil(
                    "the old nodes have left",
                    () -> cluster.getNode(4).getStatus().nodes().size() == 3);
              });
      cluster.stop(1, 2, 3, 4, 5, 6);
      cluster.start(4, 5, 6);
      cluster.waitUntilUp();
      assertThat(accounts.read(5).size()).isEqualTo(rowCount);
    }
  }

  @Test
  void returnsLeadershipToRestartedNode() {
    try (TestCluster cluster = new TestCluster(directory, 3, 6, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(2);
      accounts.commitInsert(1, 0, 100);
      cluster.start(2);
      waitUntil(
          "node 2 leads its share",
          () ->
              cluster.getNode(1).getStatus().shards().stream()
                      .filter(shard -> shard.leaderNodeId() == 2)
                      .count()
                  == 2);
    }
  }

  private static List<Integer> listReplicaNodeIds(TestCluster cluster, int gatewayId) {
    return cluster.getNode(gatewayId).getStatus().shards().stream()
        .flatMap(shard -> shard.replicaNodeIds().stream())
        .toList();
  }

  /** Requires that no write fails, is lost or is applied twice. Returns the row count. */
  private static long runWhileWriting(Accounts accounts, int gatewayId, Runnable faults) {
    CompletableFuture<Void> done = CompletableFuture.runAsync(faults, Thread::startVirtualThread);
    long rowCount = 0;
    for (boolean isLast = false; !isLast; rowCount += 10) {
      isLast = done.isDone();
      accounts.commitInsert(gatewayId, rowCount, rowCount + 10);
    }
    done.join();
    assertThat(accounts.read(gatewayId).size()).isEqualTo(rowCount);
    return rowCount;
  }
}
