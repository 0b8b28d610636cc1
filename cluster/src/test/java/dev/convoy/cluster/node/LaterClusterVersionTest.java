package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.metadata.CheckpointEditor;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.types.io.ClusterVersion;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node reports a fatal failure for data of a cluster version that its build does not know. */
final class LaterClusterVersionTest {
  private static final ClusterVersion LATER_VERSION =
      new ClusterVersion(ClusterVersion.LATEST.number() + 1);

  @TempDir Path directory;

  @Test
  void stopsAtAMetadataEntry() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      var _ =
          cluster
              .createMetadataClient()
              .execute(new MetadataCommand.BeginTerm(1, 1, 0, 0L, LATER_VERSION, null));
      assertFatalFailure(cluster);

      cluster.stop(1);
      cluster.start(1);
      assertFatalFailure(cluster);
    }
  }

  @Test
  void stopsAtAShardEntry() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      var _ =
          new ShardClient(new LeaderClient(cluster.getTransport(1), _ -> List.of(1)))
              .append(
                  0, new ShardEntry(Resolution.NONE, null, 0, List.of(), List.of(), LATER_VERSION));
      assertFatalFailure(cluster);
    }
  }

  @Test
  void stopsAtAMetadataCheckpoint() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      var _ = Accounts.create(cluster, "accounts").insertUntilLogsAreTruncated(1, 0);
      cluster.stopCleanly(1);
      assertThat(cluster.listFiles(1, "replicas/metadata/snapshot/snapshot_.*/metadata"))
          .isNotEmpty()
          .allSatisfy(file -> CheckpointEditor.setClusterVersion(file, LATER_VERSION));
      cluster.start(1);
      assertFatalFailure(cluster);
    }
  }

  private static void assertFatalFailure(TestCluster cluster) throws Exception {
    assertThat(cluster.getNode(1).getFatalFailure().get(30, TimeUnit.SECONDS))
        .hasMessageContainingAll(
            "the cluster has version " + LATER_VERSION.number(),
            "supports versions up to " + ClusterVersion.LATEST.number(),
            "later build");
  }
}
