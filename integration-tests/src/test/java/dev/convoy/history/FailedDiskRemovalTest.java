package dev.convoy.history;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FailedDiskRemovalTest {
  @Test
  void removesARunningNodeThatCannotWrite(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (Scenario scenario = new Scenario(directory, "metadata data data data", 1)) {
      int receiverId = scenario.addNode("data");
      scenario.getCluster().setDiskFull(4, true);

      scenario.removeNode(1, 4);

      scenario.killNodes(4);
      scenario.assertServes(1, receiverId);
    }
  }
}
