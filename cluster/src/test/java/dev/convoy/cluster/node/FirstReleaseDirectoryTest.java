package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.ClusterIdAssignment;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.ProcessTable;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Assigns cluster ids to data directories that release 0.1.0 wrote, which have none. */
final class FirstReleaseDirectoryTest {
  private static final String OWN_FIXTURE = "data-directory-1";
  private static final String FOREIGN_FIXTURE = "killed-writes-319dbab";
  private static final Topology TOPOLOGY =
      InitialPlacement.createTopology(
          IntStream.rangeClosed(1, 3)
              .mapToObj(id -> new NodeDescriptor(id, "host", id, List.of(NodeRole.values())))
              .toList(),
          ShardMap.createInitial(1),
          3);

  @TempDir Path directory;

  @Test
  void needsTheAssignmentOnceAndChangesNothingWithoutIt() throws IOException {
    Path member = extractMember(OWN_FIXTURE, TOPOLOGY);
    byte[] identity = Files.readAllBytes(member.resolve("identity"));
    ClusterIdAssignment assignment = chooseAssignment(member);
    assertThatThrownBy(() -> readClusterId(member, null))
        .hasMessageContaining("--assign-cluster-id " + assignment);
    assertThat(member.resolve("identity")).hasBinaryContent(identity);

    assertThat(readClusterId(member, ClusterIdAssignment.parse(assignment.toString())))
        .isEqualTo(assignment.clusterId());
    assertThat(readClusterId(member, null)).isEqualTo(assignment.clusterId());
    assertThat(readClusterId(member, assignment)).isEqualTo(assignment.clusterId());
  }

  @Test
  void refusesAMetadataMemberOfAnotherClusterWithAnEqualTopology() throws IOException {
    Path foreign = extractMember(FOREIGN_FIXTURE, TOPOLOGY);
    Path member = extractMember(OWN_FIXTURE, TOPOLOGY);
    ClusterIdAssignment assignment =
        chooseAssignment(foreign, member, extractMember(OWN_FIXTURE, TOPOLOGY));
    assertThatThrownBy(() -> readClusterId(foreign, assignment))
        .hasMessageContaining("its metadata does not match");

    assertThat(readClusterId(member, assignment)).isEqualTo(assignment.clusterId());
    assertThatThrownBy(() -> readClusterId(member, chooseAssignment(foreign)))
        .hasMessageContaining("it belongs to the cluster");
  }

  @Test
  void keepsItsClusterIdAfterTheLossOfItsReplicas() throws IOException {
    Path member = extractMember(OWN_FIXTURE, TOPOLOGY);
    long clusterId = readClusterId(member, chooseAssignment(member));
    FileUtils.deleteDirectory(member.resolve("replicas").toFile());
    ClusterIdAssignment foreign = chooseAssignment(extractMember(FOREIGN_FIXTURE, TOPOLOGY));
    assertThatThrownBy(() -> readClusterId(member, foreign))
        .hasMessageContaining("it belongs to the cluster");
    assertThat(readClusterId(member, null)).isEqualTo(clusterId);
  }

  @Test
  void refusesAMemberInAClusterThatALaterReleaseFounded() throws IOException {
    Path later = extractMember("data-directory-2", TOPOLOGY);
    Path foreign = extractMember(FOREIGN_FIXTURE, TOPOLOGY);
    assertThatThrownBy(() -> readClusterId(foreign, chooseAssignment(later)))
        .hasMessageContaining("its metadata does not match");
    assertThatThrownBy(() -> readClusterId(later, chooseAssignment(foreign)))
        .hasMessageContaining("it belongs to the cluster");
  }

  @Test
  void bindsAMemberWithACorruptSnapshotToItsFirstAssignment() throws IOException {
    Path damaged = extractMember(OWN_FIXTURE, TOPOLOGY);
    Files.writeString(
        damaged.resolve("replicas/metadata/snapshot/snapshot_307/metadata"), "corrupt");
    ClusterIdAssignment assignment = chooseAssignment(extractMember(OWN_FIXTURE, TOPOLOGY));
    assertThat(readClusterId(damaged, assignment)).isEqualTo(assignment.clusterId());
    ClusterIdAssignment foreign = chooseAssignment(extractMember(FOREIGN_FIXTURE, TOPOLOGY));
    assertThatThrownBy(() -> readClusterId(damaged, foreign))
        .hasMessageContaining("it belongs to the cluster");
  }

  @Test
  void admitsALaggingMemberWithAnotherTopology() throws IOException {
    ClusterIdAssignment assignment =
        chooseAssignment(extractMember(OWN_FIXTURE, TOPOLOGY.withVersion(9)));
    Path lagging = extractMember(OWN_FIXTURE, TOPOLOGY);
    FileUtils.deleteDirectory(lagging.resolve("replicas/metadata/log").toFile());
    assertThat(readClusterId(lagging, assignment)).isEqualTo(assignment.clusterId());
  }

  @Test
  void admitsADataNodeOnlyWithTheChecksumOfItsTopology() throws IOException {
    ClusterIdAssignment assignment = chooseAssignment(extractMember(OWN_FIXTURE, TOPOLOGY));
    Path dataNode = extractDataNode(OWN_FIXTURE, TOPOLOGY);
    assertThatThrownBy(() -> readClusterId(dataNode, null)).hasMessageContaining("no cluster id");
    assertThat(readClusterId(dataNode, assignment)).isEqualTo(assignment.clusterId());

    Path foreign = extractDataNode(OWN_FIXTURE, TOPOLOGY.withVersion(9));
    assertThatThrownBy(() -> readClusterId(foreign, assignment))
        .hasMessageContaining("its topology does not match");
    Files.delete(foreign.resolve("topology"));
    assertThatThrownBy(() -> readClusterId(foreign, null)).hasMessageContaining("no cluster id");
  }

  @Test
  void givesEachClusterOfOneNodeItsOwnId() throws IOException {
    assertThat(readClusterId(extractDirectory(OWN_FIXTURE), null))
        .isNotIn(0L, readClusterId(extractDirectory(FOREIGN_FIXTURE), null));
  }

  @Test
  void convertsTheSuccessorsOfADeletedReplica() throws IOException {
    record Voters(LogPosition position, List<Integer> memberIds) {}
    LogPosition position = new LogPosition(2, 9);
    Path member = extractDirectory(OWN_FIXTURE);
    Path file = member.resolve("replicas/shard-7.successors");
    DurableFiles.writeFile(file, RecordCodec.encode(new Voters(position, List.of(2, 3))));
    var _ = readClusterId(member, null);
    assertThat(
            RecordCodec.decode(
                DurableFiles.readFile(file).orElseThrow(), ReplicaStatus.Successors.class))
        .isEqualTo(new ReplicaStatus.Successors(position, List.of(2, 3)));
  }

  @Test
  void ignoresTheAssignmentInAnEmptyDirectory() throws IOException {
    assertThat(readClusterId(directory, new ClusterIdAssignment(7, 0))).isZero();
  }

  private Path extractDirectory(String fixtureName) throws IOException {
    Path parent = Files.createTempDirectory(directory, fixtureName);
    StoredFormatTest.extractFixture(fixtureName, parent);
    return parent.resolve("node1");
  }

  private Path extractMember(String fixtureName, Topology topology) throws IOException {
    Path member = extractDirectory(fixtureName);
    DurableFiles.writeFile(member.resolve("topology"), RecordCodec.encode(topology));
    return member;
  }

  private Path extractDataNode(String fixtureName, Topology topology) throws IOException {
    Path dataNode = extractMember(fixtureName, topology);
    FileUtils.deleteDirectory(dataNode.resolve("replicas/metadata").toFile());
    return dataNode;
  }

  private static ClusterIdAssignment chooseAssignment(Path... dataDirectories) throws IOException {
    return NodeDirectory.chooseAssignment(List.of(dataDirectories)).orElseThrow();
  }

  private static long readClusterId(Path dataDirectory, ClusterIdAssignment assignment)
      throws IOException {
    try (NodeDirectory files =
        new NodeDirectory(dataDirectory, 1, assignment, () -> ProcessTable.EMPTY)) {
      files.prepareFiles();
      return files.readEvidence().knowledge().clusterId();
    }
  }
}
