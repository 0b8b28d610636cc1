package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataUpdate;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.types.vector.BatchSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only replica of a shard moves from node 2 to node 3. Node 1 is the metadata group. */
final class ReplicaMoveTest {
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

  private TestCluster cluster;
  private Accounts accounts;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
    cluster.start(3);
    cluster.waitUntilUp();
    accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, 10);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** The removal cancels a move that the group has made, but not yet reported. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesANodeOnlyOnceNoGroupCountsIt(boolean isNodeStopped) throws InterruptedException {
    cluster.moveGroup(0, List.of(3));
    accounts.commitInsert(1, 10, 20);
    if (isNodeStopped) {
      cluster.stop(3);
    }
    MetadataClient metadata = cluster.createMetadataClient();
    Topology moved = metadata.read(new MetadataUpdate.Request(0, 0, 0)).join().topology();
    Topology cancelled =
        moved.withGroup(0, ReplicaSet.createStable(List.of(2))).withLeavingNode(3, false);
    metadata.execute(new MetadataCommand.ReplaceTopology(moved.version(), cancelled)).join();
    if (isNodeStopped) {
      Thread.sleep(OBSERVATION_PERIOD);
      assertThat(cluster.getNode(1).getStatus().nodes()).hasSize(3);
      cluster.start(3);
    }

    waitUntil("node 3 is removed", () -> cluster.getNode(1).getStatus().nodes().size() == 2);
    cluster.stop(3);
    waitUntil("the shard is readable", () -> catchThrowable(() -> accounts.read(1)) == null);
    assertThat(accounts.read(1)).hasSize(20);
  }

  @Test
  void keepsAReplicaUntilItsQueriesHaveEnded() throws InterruptedException {
    Path replica = cluster.getDirectory(2).resolve("replicas/shard-0");
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      TableReader reader = cluster.getNode(2).openShard(snapshot.getReadToken(0)).join();
      cluster.getNode(2).trackQueries(Stopwatch.createStarted()::elapsed);
      cluster.moveGroup(0, List.of(3));
      Thread.sleep(OBSERVATION_PERIOD);
      try (BatchSource rows =
          reader.scan(ScanRequest.createUnfiltered(accounts.table(), List.of(0)))) {
        assertThat(rows.readBatch().getRowCount()).isEqualTo(10);
      }
    }
    // A later query does not keep it.
    cluster.getNode(2).trackQueries(Stopwatch.createStarted()::elapsed);
    waitUntil("the replica is deleted", () -> !Files.exists(replica));
  }
}
