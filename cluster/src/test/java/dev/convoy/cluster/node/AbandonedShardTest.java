package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.Transaction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 is the metadata group, and stays intact. */
final class AbandonedShardTest {
  @TempDir Path directory;

  @Test
  void keepsTheCommitsWhosePreparesAreAllOnTheSurvivor() {
    try (TestCluster cluster = startCluster(4, 3)) {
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
      cluster.start(4);
      assertThat(cluster.getNode(1).abandonNode(2)).contains("discards no write");
      assertThat(cluster.getNode(1).abandonNode(3)).contains("[shard-0] have lost a majority");
      cluster.acceptDataLoss(1);

      waitUntil("the shard is readable", () -> catchThrowable(() -> accounts.read(1)) == null);
      assertThat(accounts.read(1)).containsOnlyKeys(LongStream.range(0, 10).boxed().toList());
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

  private TestCluster startCluster(int nodeCount, int replicaCount) {
    return new TestCluster(
        directory, nodeCount, 1, replicaCount, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }
}
