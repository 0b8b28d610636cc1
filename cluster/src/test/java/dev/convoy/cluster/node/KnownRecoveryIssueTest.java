package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Known issues of the README that need faults. The last assertion of each is expected to fail. */
final class KnownRecoveryIssueTest {
  @TempDir Path directory;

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
              cluster.getTransport(3).getAdmission().isProcessFenced()
                  || cluster.getTransport(4).getAdmission().isProcessFenced());
      assertFails(
          () -> assertThat(cluster.getTransport(3).getAdmission().isProcessFenced()).isFalse());
    }
  }

  private static void assertFails(Runnable assertion) {
    assertThatThrownBy(assertion::run, "it passes: remove its known issue from README.md")
        .isInstanceOf(AssertionError.class);
  }
}
