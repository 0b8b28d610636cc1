package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The README's known issues that need faults. Each scenario is expected to end badly. If one does
 * not, make it a regular test, and remove its known issue.
 */
class KnownFaultIssueTest {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** K62. */
  @Test
  void findsNoClusterWithoutARunningPeer() throws Exception {
    try (Scenario scenario = new Scenario(directory, "all", 2)) {
      scenario.removeNode(scenario.addNode("all"), 1);
      scenario.killNodes(1);
      int nodeId = scenario.getCluster().addNode("all");
      assertThat(scenario.getCluster().waitUntilUp(List.of(nodeId), START_TIMEOUT))
          .containsExactly(nodeId);
    }
  }
}
