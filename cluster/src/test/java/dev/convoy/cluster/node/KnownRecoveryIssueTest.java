package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.Snapshot;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Known issues of the README that need faults. The last assertion of each is expected to fail. */
final class KnownRecoveryIssueTest {
  @TempDir Path directory;

  /** K3. The directories that are renamed back are those of an earlier moment, as an image is. */
  @Test
  void confirmsDisksThatWereRolledBackAsWholeVolumes() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      cluster.stop(1, 2, 3);
      for (int nodeId : new int[] {1, 2}) {
        File image = directory.resolve("image" + nodeId).toFile();
        Files.move(cluster.getDirectory(nodeId), image.toPath());
        FileUtils.copyDirectory(image, cluster.getDirectory(nodeId).toFile());
      }
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      var _ = Accounts.create(cluster, "accounts");
      cluster.stop(1, 2, 3);
      for (int nodeId : new int[] {1, 2}) {
        cluster.eraseDisk(nodeId);
        Files.move(directory.resolve("image" + nodeId), cluster.getDirectory(nodeId));
      }
      cluster.start(1, 2);
      waitUntil(
          "the disks are confirmed",
          () -> catchThrowable(() -> cluster.getNode(1).confirmDisks(false)) == null);
      cluster.waitUntilUp();
      try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
        assertFails(
            () -> assertThat(snapshot.getCatalog().findTable("public", "accounts")).isPresent());
      }
    }
  }

  /** replicas-4. The second process greets only node 2, which does not reach the first. */
  @Test
  void letsADuplicateReplaceAProcessThatOnePeerDoesNotReach() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      cluster.cutLink(2, 3);
      cluster.isolate(1);
      cluster.startSecondProcess(3, 4);
      waitUntil(
          "node 2 has admitted the second process",
          () -> cluster.getTransport(4).getAdmission().getTable().clusterId() != 0);
      cluster.reconnectAll();
      waitUntil(
          "a process is fenced",
          () ->
              cluster.getTransport(3).getAdmission().isFenced()
                  || cluster.getTransport(4).getAdmission().isFenced());
      assertFails(() -> assertThat(cluster.getTransport(3).getAdmission().isFenced()).isFalse());
    }
  }

  private static void assertFails(Runnable assertion) {
    assertThatThrownBy(assertion::run, "it passes: remove its known issue from README.md")
        .isInstanceOf(AssertionError.class);
  }
}
