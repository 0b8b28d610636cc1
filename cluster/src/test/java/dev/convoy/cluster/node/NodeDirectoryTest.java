package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.ProcessTable;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeDirectoryTest {
  record Identity(int formatVersion, int nodeId) {}

  @TempDir Path directory;

  /** Earlier releases accept only the version 1. */
  @Test
  void raisesTheFormatVersionOfAnEarlierRelease() throws IOException {
    writeIdentity(new Identity(1, 7));
    assertThatThrownBy(() -> openDirectory(8)).hasMessageContaining("node 7");
    assertThat(readIdentity()).isEqualTo(new Identity(1, 7));
    try (NodeDirectory files = openDirectory(7)) {
      assertThat(readIdentity()).isEqualTo(new Identity(1, 7));
      files.prepareFiles();
    }
    try (NodeDirectory files = openDirectory(7)) {
      assertThat(files.getOpenedFormatVersion().number()).isEqualTo(1);
      files.completeUpgrade();
    }
    try (NodeDirectory files = openDirectory(7)) {
      assertThat(files.getOpenedFormatVersion()).isEqualTo(ClusterVersion.MIN_SUPPORTED);
    }
    assertThat(readIdentity()).isEqualTo(new Identity(ClusterVersion.MIN_SUPPORTED.number(), 7));
  }

  @Test
  void refusesALaterFormatVersion() throws IOException {
    int laterVersion = ClusterVersion.LATEST.number() + 1;
    writeIdentity(new Identity(laterVersion, 7));
    assertThatThrownBy(() -> openDirectory(7))
        .hasMessageContaining("format version " + laterVersion);
  }

  /** A link to a directory can be replaced, but not read. */
  @Test
  void takesUnreadableFilesForCorrupt() throws IOException {
    for (String name : List.of("cluster-id", "evidence", "processes", "topology")) {
      Files.createSymbolicLink(directory.resolve(name), directory);
    }
    writeIdentity(new Identity(4, 7));
    try (NodeDirectory files = openDirectory(7)) {
      assertThat(files.readEvidence().knowledge().clusterId()).isZero();
      assertThat(files.readProcesses(1).processes()).isEmpty();
      assertThat(files.readTopology()).isEmpty();
    }
  }

  private NodeDirectory openDirectory(int nodeId) throws IOException {
    return new NodeDirectory(directory, nodeId, null, () -> ProcessTable.EMPTY);
  }

  private void writeIdentity(Identity identity) throws IOException {
    DurableFiles.writeFile(directory.resolve("identity"), RecordCodec.encode(identity));
  }

  private Identity readIdentity() throws IOException {
    return RecordCodec.decode(
        DurableFiles.readFile(directory.resolve("identity")).orElseThrow(), Identity.class);
  }
}
