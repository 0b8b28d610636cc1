package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.membership.Witness;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.transport.ProcessTable;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Identifies data directories that release 0.1.0 wrote, which have no cluster id. */
final class FirstReleaseDirectoryTest {
  private static final String OWN_FIXTURE = "data-directory-1";
  private static final String FOREIGN_FIXTURE = "killed-writes-319dbab";
  private static final HistoryMark MARK = new HistoryMark(7, 1, new LogPosition(2, 9));
  private static final Topology TOPOLOGY = createTopology("old-host");

  @TempDir Path directory;

  @Test
  void refusesAMetadataMemberOfAnotherClusterWithEqualAddresses() throws IOException {
    Path memberDirectory = extractDirectory(OWN_FIXTURE);
    Witness member = createWitness(memberDirectory, TOPOLOGY);
    Witness foreign = createWitness(extractDirectory(FOREIGN_FIXTURE), TOPOLOGY);
    assertMutualRefusal(member, foreign);

    member.observeMark(1, 1, MARK);
    try (NodeDirectory files = openDirectory(memberDirectory)) {
      files.saveEvidence(member);
    }
    FileUtils.deleteDirectory(memberDirectory.resolve("replicas").toFile());
    Witness restarted = createWitness(memberDirectory, TOPOLOGY);
    assertMutualRefusal(restarted, foreign);
    exchangeGreetings(createWitness(extractDirectory(OWN_FIXTURE), TOPOLOGY), restarted);
  }

  @Test
  void refusesItInClustersThatLaterReleasesFounded() throws IOException {
    Witness foreign = createWitness(extractDirectory(FOREIGN_FIXTURE), TOPOLOGY);
    assertMutualRefusal(createWitness(extractDirectory("data-directory-2"), TOPOLOGY), foreign);
    Witness founder = createWitness(directory.resolve("founder"), TOPOLOGY);
    founder.observeMark(1, 1, MARK);
    assertMutualRefusal(founder, foreign);
  }

  @Test
  void admitsALaggingMemberAfterAllAddressesHaveChanged() throws IOException {
    Witness member = createWitness(extractDirectory(OWN_FIXTURE), createTopology("new-host"));
    member.observeMark(1, 1, MARK);
    Path laggingDirectory = extractDirectory(OWN_FIXTURE);
    FileUtils.deleteDirectory(laggingDirectory.resolve("replicas/metadata/log").toFile());
    Witness lagging = createWitness(laggingDirectory, TOPOLOGY);
    exchangeGreetings(lagging, member);
    assertThat(lagging.getKnowledge().clusterId()).isEqualTo(MARK.clusterId());
  }

  @Test
  void passesNothingBetweenTwoClustersThroughADataNode() throws IOException {
    Witness dataNode = createWitness(directory.resolve("data"), TOPOLOGY);
    Witness foreign =
        createWitness(extractDirectory(FOREIGN_FIXTURE), TOPOLOGY.withLeavingNode(2, true));
    exchangeGreetings(foreign, dataNode);
    assertThat(dataNode.getTopology()).isEqualTo(TOPOLOGY);
    assertThat(dataNode.getKnowledge().retiredIds()).isEmpty();

    Witness member = createWitness(extractDirectory(OWN_FIXTURE), TOPOLOGY);
    member.observeMark(1, 1, MARK);
    exchangeGreetings(dataNode, member);
    assertThat(dataNode.getKnowledge().clusterId()).isEqualTo(MARK.clusterId());
    assertThatThrownBy(() -> exchangeGreetings(foreign, dataNode))
        .hasMessageContaining("different clusters");
    assertThat(foreign.getKnowledge().clusterId()).isZero();
  }

  @Test
  void bindsAMemberWithACorruptSnapshotToTheFirstClusterThatAnswers() throws IOException {
    Path damagedDirectory = extractDirectory(OWN_FIXTURE);
    Files.writeString(
        damagedDirectory.resolve("replicas/metadata/snapshot/snapshot_307/metadata"), "corrupt");
    Witness damaged = createWitness(damagedDirectory, TOPOLOGY);
    damaged.markMetadataMember();
    exchangeGreetings(damaged, createWitness(extractDirectory(OWN_FIXTURE), TOPOLOGY));
    Witness foreign = createWitness(extractDirectory(FOREIGN_FIXTURE), TOPOLOGY);
    assertThatThrownBy(() -> exchangeGreetings(foreign, damaged))
        .hasMessageContaining("different clusters");
  }

  @ParameterizedTest
  @ValueSource(strings = {OWN_FIXTURE, "data-directory-2"})
  void readsThePropertiesOfAClosedReplica(String fixtureName) throws IOException {
    assertThat(NodeDirectory.readMetadata(extractDirectory(fixtureName)).orElseThrow().properties())
        .containsEntry("role/ann", "secret");
  }

  @Test
  void savesTheClusterIdBeforeTheFirstRegistration() {
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1)) {
      Witness witness = new Witness(1, Witness.Evidence.NONE, createTopologyCache(TOPOLOGY));
      AtomicLong savedClusterId = new AtomicLong();
      Runnable evidenceSaver =
          () -> {
            assertThat(cluster.getNode(1).getStatus().listNodeIds()).containsExactly(1);
            savedClusterId.set(witness.getKnowledge().clusterId());
          };
      new MetadataClient(
              new LeaderClient(cluster.getTransport(1), _ -> List.of(1)), 1, witness, evidenceSaver)
          .registerGateway(new MetadataCommand.RegisterGateway(cluster.describeNode(2), 5))
          .join();
      assertThat(savedClusterId.get()).isNotZero();
    }
  }

  private Path extractDirectory(String fixtureName) throws IOException {
    Path parent = Files.createTempDirectory(directory, fixtureName);
    StoredFormatTest.extractFixture(fixtureName, parent);
    return parent.resolve("node1");
  }

  private static NodeDirectory openDirectory(Path dataDirectory) throws IOException {
    return new NodeDirectory(dataDirectory, 1, () -> ProcessTable.EMPTY);
  }

  private static Witness createWitness(Path dataDirectory, Topology topology) throws IOException {
    try (NodeDirectory files = openDirectory(dataDirectory)) {
      return new Witness(1, files.readEvidence(), createTopologyCache(topology));
    }
  }

  private static TopologyCache createTopologyCache(Topology topology) {
    return new TopologyCache(
        Reflection.newProxy(Transport.class, (_, _, _) -> null), topology, List.of());
  }

  private static Topology createTopology(String host) {
    return InitialPlacement.createTopology(
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                nodeId -> new NodeDescriptor(nodeId, host, nodeId, List.of(NodeRole.values())))
            .toList(),
        1,
        3);
  }

  private static void exchangeGreetings(Witness sender, Witness receiver) {
    receiver.acceptGreeting(3, sender.createGreeting(1));
    sender.acceptGreeting(1, receiver.createGreeting(3));
  }

  private static void assertMutualRefusal(Witness first, Witness second) {
    assertThatThrownBy(() -> first.acceptGreeting(3, second.createGreeting(1)))
        .hasMessageContaining("different clusters");
    assertThatThrownBy(() -> second.acceptGreeting(1, first.createGreeting(3)))
        .hasMessageContaining("different clusters");
  }
}
