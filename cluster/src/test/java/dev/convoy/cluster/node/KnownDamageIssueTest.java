package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.node.FileCorruptionTest.Damage;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.assertj.core.extractor.Extractors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage to a file without rows that keeps a single replica from starting. */
final class KnownDamageIssueTest {
  @TempDir Path directory;

  @Test
  void startsNoSingleReplicaWithCorruptManifest() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      var _ = Accounts.create(cluster, "accounts").insertUntilLogsAreTruncated(1, 0);
      cluster.stop(1);
      assertThat(cluster.listFiles(1, "replicas/shard-0/snapshot/snapshot_[0-9]+/identity"))
          .isNotEmpty()
          .allSatisfy(Damage.FLIPPED_BIT::applyTo);
      String failure = startAndFindShardFailure(cluster);

      KnownIssues.expectFailure("N29", () -> assertThat(failure).isNull());
    }
  }

  @Test
  void startsNoSingleReplicaWithUnreadableLog() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts.create(cluster, "accounts").commitInsert(1, 0, 10);
      cluster.stop(1);
      makeUnreadable(cluster.listFiles(1, "replicas/shard-0/log/[0-9]+[.]log").getLast());
      String failure = startAndFindShardFailure(cluster);

      KnownIssues.expectFailure("N24", () -> assertThat(failure).isNull());
    }
  }

  /** Replaces {@code file} by a link to a directory, which can be replaced but not read. */
  private void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createSymbolicLink(file, directory);
  }

  /** Starts node 1. Returns why its replica of shard 0 cannot run, or null once the node is up. */
  private static @Nullable String startAndFindShardFailure(TestCluster cluster) {
    cluster.start(1);
    ClusterNode node = cluster.getNode(1);
    TestCluster.waitUntil(
        "the replica of shard 0 runs or has failed",
        () -> node.getState() == NodeState.UP || findShardFailure(node) != null);
    return findShardFailure(node);
  }

  private static @Nullable String findShardFailure(ClusterNode node) {
    Object replica = ((Map<?, ?>) Extractors.byName("host.replicas").apply(node)).get(0);
    return replica == null ? null : (String) Extractors.byName("sessionFailure").apply(replica);
  }
}
