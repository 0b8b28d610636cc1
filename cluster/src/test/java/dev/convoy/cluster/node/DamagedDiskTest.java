package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.node.FileCorruptionTest.Damage;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that leaves one copy of a file, or none. */
final class DamagedDiskTest {
  private static final String SNAPSHOT_FILES = "replicas/shard-0/snapshot/snapshot_[0-9]+/";
  static final int ROW_COUNT = 20_000;

  @TempDir Path directory;

  @Test
  void replacesTheUnreadableMarkersOfSingleReplicas(@TempDir Path root) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stop(1);
      for (Path marker : cluster.listFiles(1, "replicas/[^/]+/log/synced")) {
        // A link to a directory can be replaced, but not read.
        Files.delete(marker);
        Files.createSymbolicLink(marker, root);
      }
      cluster.start(1);
      cluster.waitUntilUp();

      assertThat(accounts.read(1)).hasSize(10);
    }
  }

  @Test
  void repairsSegmentFromSnapshotWhoseManifestIsCorrupt() throws IOException {
    try (TestCluster cluster =
        new TestCluster(directory, 3, 1, 2, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, ROW_COUNT);
      long rowCount =
          accounts.insertUntilLogsAreTruncated(
              3, accounts.insertUntilLogsAreTruncated(2, ROW_COUNT));
      cluster.stop(2, 3);
      assertThat(cluster.listFiles(2, SNAPSHOT_FILES + "identity"))
          .isNotEmpty()
          .allSatisfy(Damage.FLIPPED_BIT::applyTo);
      assertThat(cluster.listFiles(3, SNAPSHOT_FILES + "0.segment"))
          .isNotEmpty()
          .allSatisfy(Damage.FLIPPED_BIT::applyTo);
      cluster.start(2, 3);
      cluster.waitUntilUp();

      assertThat(accounts.read(1)).hasSize((int) rowCount);
      assertThat(cluster.listFiles(2, ".*damaged-snapshot.*")).isEmpty();
    }
  }

  @Test
  void failsOnlyTheTableOfMissingSegmentWithoutPeer() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts damaged = Accounts.create(cluster, "damaged");
      damaged.commitInsert(1, 0, ROW_COUNT);
      Accounts intact = Accounts.create(cluster, "intact");
      long rowCount = intact.insertUntilLogsAreTruncated(1, 0);
      cluster.stop(1);
      assertThat(cluster.listFiles(1, SNAPSHOT_FILES + "0.segment"))
          .isNotEmpty()
          .allSatisfy(Damage.DELETION::applyTo);
      cluster.start(1);
      cluster.waitUntilUp();

      assertThat(intact.read(1)).hasSize((int) rowCount);
      assertFailsWith(SqlState.DATA_CORRUPTED, () -> damaged.read(1));
    }
  }

  @Test
  void truncatesTheLogAfterMappedSegmentIsDeleted() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, ROW_COUNT);
      Accounts other = Accounts.create(cluster, "other");
      AtomicLong nextId = new AtomicLong(other.insertUntilLogsAreTruncated(1, 0));
      assertThat(cluster.listFiles(1, "replicas/shard-0/work/.*"))
          .isNotEmpty()
          .allSatisfy(Damage.DELETION::applyTo);
      Path lastLogFile = cluster.listFiles(1, "replicas/shard-0/log/.*[.]log").getLast();

      TestCluster.waitUntil(
          lastLogFile + " is deleted",
          () -> {
            // A commit can fail while the replica restarts.
            var _ =
                catchThrowable(() -> other.commitInsert(1, nextId.get(), nextId.addAndGet(100)));
            return Files.notExists(lastLogFile);
          });
      assertThat(accounts.read(1)).hasSize(ROW_COUNT);
    }
  }

  /** A link to a directory stands for a bad block: it can be replaced, but not read. */
  @Test
  void repairsUnreadableControlFiles() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, 10);
      cluster.stopCleanly(3);
      List<Path> files =
          cluster.listFiles(3, "replicas/.*/(synced|vote|shutdown|origin|sync-token)");
      assertThat(files).hasSize(9);
      for (Path file : files) {
        Files.delete(file);
        Files.createSymbolicLink(file, directory);
      }
      cluster.start(3);
      cluster.waitUntilUp();

      assertThat(accounts.read(3)).hasSize(10);
    }
  }

  /** Only a synced marker tells a damaged last batch from a torn write after a power loss. */
  @Test
  void syncsTheMarkersOfMetadataMajorityBeforeCommitReturns() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      cluster.stop(3);
      for (int id = 0; id < 10; id++) {
        List<Long> writeCounts =
            IntStream.of(1, 2)
                .mapToObj(node -> readMarkerField(cluster, node, "writeCount"))
                .toList();
        accounts.commitInsert(1, id, id + 1);
        for (int nodeId = 1; nodeId <= 2; nodeId++) {
          assertThat(readMarkerField(cluster, nodeId, "syncedWriteCount"))
              .isGreaterThan(writeCounts.get(nodeId - 1));
        }
      }
    }
  }

  private static long readMarkerField(TestCluster cluster, int nodeId, String name) {
    return (Long)
        Extractors.byName("metadataService.replica.session.disk.log.marker." + name)
            .apply(cluster.getNode(nodeId));
  }
}
