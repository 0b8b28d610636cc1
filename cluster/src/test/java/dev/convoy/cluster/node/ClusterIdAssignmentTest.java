package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.plan.catalog.TableDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts a metadata node and three data nodes on directories that release 0.1.0 wrote. The fixture
 * has four clusters, named for their replica count. Each has the ids 1 to 20, with a balance of 1
 * in {@code own} and 2 in {@code foreign}. {@code foreign-3} ran the statements of {@code own-3}.
 */
final class ClusterIdAssignmentTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "3, 4", "3, 3 4"})
  void opensNoForeignShardAndKeepsItsFiles(int replicaCount, String foreignNodes) throws Exception {
    int[] foreignIds = Arrays.stream(foreignNodes.split(" ")).mapToInt(Integer::parseInt).toArray();
    StoredFormatTest.extractFixture("clusters-319dbab", directory);
    cluster =
        new TestCluster(
            directory, 4, 3, replicaCount, Duration.ofHours(1), TestCluster::listSeparateRoles);
    Path own = directory.resolve("own-" + replicaCount);
    Path foreign = directory.resolve("foreign-" + replicaCount);
    cluster.stop(1, 2, 3, 4);
    cluster.clearSharedMemory(1);
    installDirectories(own, 1, 2, 3, 4);
    installDirectories(foreign, foreignIds);
    for (int nodeId : foreignIds) {
      Files.copy(
          own.resolve("node1/topology"),
          cluster.getDirectory(nodeId).resolve("topology"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.assignClusterId(
        NodeDirectory.chooseAssignment(List.of(cluster.getDirectory(1))).orElseThrow());

    cluster.startConcurrently(4, 3, 2, 1);
    TestCluster.waitUntil("node 1 is up", () -> cluster.getNode(1).getState() == NodeState.UP);
    Thread.sleep(Duration.ofSeconds(3));

    for (int nodeId : foreignIds) {
      assertThat(cluster.getNode(nodeId).getMetrics()).containsEntry("convoy_replicas", 0L);
      assertOriginalIsKept(foreign, nodeId);
    }
    cluster.stop(foreignIds);
    installDirectories(own, foreignIds);
    cluster.start(foreignIds);
    cluster.waitUntilUp();
    try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
      TableDescriptor table = snapshot.getCatalog().findTable("public", "accounts").orElseThrow();
      assertThat(new Accounts(cluster, table).read(snapshot).values()).hasSize(20).containsOnly(1L);
    }
    assertOriginalIsKept(own, 2);
  }

  /** N3: the data node is of a cluster that ran the same statements with the balance 2. */
  @Test
  void opensAnUnprovenShardOnlyAfterConfirmation() throws Exception {
    cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
    cluster.stop(1, 2);
    cluster.clearSharedMemory(1);
    cluster.eraseDisk(1);
    cluster.eraseDisk(2);
    StoredFormatTest.extractFixture("mixed-nodes-319dbab", directory);
    cluster.assignClusterId(
        NodeDirectory.chooseAssignment(List.of(cluster.getDirectory(1))).orElseThrow());
    cluster.startConcurrently(1, 2);
    TestCluster.waitUntil("node 1 is up", () -> cluster.getNode(1).getState() == NodeState.UP);
    Thread.sleep(Duration.ofSeconds(3));

    assertThat(cluster.getNode(2).getMetrics()).containsEntry("convoy_replicas", 0L);
    confirmOrigin(2);
    cluster.waitUntilUp();
  }

  private void installDirectories(Path source, int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      FileUtils.deleteDirectory(cluster.getDirectory(nodeId).toFile());
      FileUtils.copyDirectory(
          source.resolve("node" + nodeId).toFile(), cluster.getDirectory(nodeId).toFile());
      confirmOrigin(nodeId);
    }
  }

  private void confirmOrigin(int nodeId) throws IOException {
    Files.createFile(cluster.getDirectory(nodeId).resolve("origin-confirmed"));
  }

  private void assertOriginalIsKept(Path source, int nodeId) throws IOException {
    Path original = source.resolve("node" + nodeId);
    Path copy = cluster.getDirectory(nodeId).resolve("before-cluster-id");
    try (Stream<Path> files = Files.walk(original.resolve("replicas"))) {
      assertThat(files.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(copy.resolve(original.relativize(file))).hasSameBinaryContentAs(file));
    }
  }
}
