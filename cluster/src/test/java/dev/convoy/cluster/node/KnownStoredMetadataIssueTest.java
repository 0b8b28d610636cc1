package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A known issue of the README. The test fails once it is gone. */
final class KnownStoredMetadataIssueTest {
  @TempDir Path directory;

  /** acks-4. Without a record of the commit, the files are those of a follower in a minority. */
  @Test
  void readsAPropertyWithoutEvidenceOfItsCommit() throws IOException {
    Map<Path, byte[]> evidenceByDirectory = new HashMap<>();
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 1)) {
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        Path file = cluster.getDirectory(nodeId).resolve("evidence");
        TestCluster.waitUntil("the evidence is saved", () -> Files.exists(file));
        evidenceByDirectory.put(cluster.getDirectory(nodeId), Files.readAllBytes(file));
      }
      try (Transaction transaction =
          cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
        transaction.setProperty("role/convoy", "changed");
        transaction.commit();
      }
    }
    Map<String, String> properties = new HashMap<>();
    for (Map.Entry<Path, byte[]> entry : evidenceByDirectory.entrySet()) {
      Files.write(entry.getKey().resolve("evidence"), entry.getValue());
      Files.deleteIfExists(entry.getKey().resolve("replicas/metadata/committed"));
      NodeDirectory.readMetadata(entry.getKey())
          .ifPresent(metadata -> properties.putAll(metadata.properties()));
    }
    assertThat(properties)
        .as("it is skipped: remove its known issue from README.md")
        .containsEntry("role/convoy", "changed");
  }
}
