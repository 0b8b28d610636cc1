package dev.convoy.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A data node of release 0.1.0, whose metadata member 1 runs on another cluster's directory. */
final class ForeignMemberTest {
  private static final int DATA_NODE_ID = 4;
  private static final long OWN_CLUSTER_ID = 7;
  private static final long FOREIGN_CLUSTER_ID = 8;

  @Test
  void refusesAClusterThatNeverHadTheDataNode() {
    Topology foreignTopology = createTopology(1, 1);
    Witness foreign = createMember(foreignTopology, FOREIGN_CLUSTER_ID);
    Witness dataNode = createWitness(createTopology(1, 4).withVersion(9), Witness.Evidence.NONE);
    foreign.acceptGreeting(DATA_NODE_ID, dataNode.createGreeting(1));
    foreign.observeMark(1, 1, createMark(FOREIGN_CLUSTER_ID));
    foreign.acceptGreeting(DATA_NODE_ID, dataNode.createGreeting(1));
    assertThat(foreign.getTopology()).isEqualTo(foreignTopology);

    assertThatThrownBy(() -> dataNode.acceptGreeting(1, foreign.createGreeting(DATA_NODE_ID)))
        .hasMessageContaining("different clusters");
    assertRefusesForeignLeader(dataNode);
  }

  @Test
  void adoptsTheClusterIdOfTheMajority() {
    Topology topology = createTopology(3, 6);
    Witness dataNode = createWitness(topology, Witness.Evidence.NONE);
    Greeting foreign = createLeaderlessGreeting(topology.withVersion(9), FOREIGN_CLUSTER_ID);
    dataNode.acceptGreeting(1, foreign);
    dataNode.acceptGreeting(1, foreign);
    dataNode.acceptGreeting(5, foreign);
    dataNode.acceptGreeting(2, createLeaderlessGreeting(topology, OWN_CLUSTER_ID));
    assertRefusesForeignLeader(dataNode);

    dataNode.acceptGreeting(3, createLeaderlessGreeting(topology, OWN_CLUSTER_ID));
    assertThat(dataNode.getKnowledge().clusterId()).isEqualTo(OWN_CLUSTER_ID);
    assertThatThrownBy(() -> dataNode.acceptGreeting(1, foreign))
        .hasMessageContaining("different clusters");
    assertThat(dataNode.getTopology()).isEqualTo(topology);
    assertThat(dataNode.captureEvidence().registrationNonces()).containsExactly(OWN_CLUSTER_ID);
  }

  @Test
  void waitsForNoRetiredMember() {
    Topology topology = createTopology(3, 6);
    Witness dataNode = createWitness(topology, Witness.Evidence.NONE);
    dataNode.acceptGreeting(3, createLeaderGreeting(topology.withoutNode(1), OWN_CLUSTER_ID));
    assertThat(dataNode.getKnowledge().clusterId()).isEqualTo(OWN_CLUSTER_ID);
  }

  @Test
  void waitsForNoReplacedMember() {
    Topology topology = createTopology(3, 6);
    Topology replaced =
        topology.withGroup(Topology.METADATA_GROUP_ID, ReplicaSet.createStable(List.of(3, 5, 6)));
    for (int senderId : replaced.metadataGroup().nodeIds()) {
      Witness dataNode = createWitness(topology, Witness.Evidence.NONE);
      dataNode.acceptGreeting(senderId, createLeaderGreeting(replaced, OWN_CLUSTER_ID));
      assertThat(dataNode.getKnowledge().clusterId()).isEqualTo(OWN_CLUSTER_ID);
      assertThat(dataNode.getTopology()).isEqualTo(replaced);
    }
  }

  @Test
  void ignoresTheRetiredIdsOfAForeignMember() {
    Topology topology = createTopology(3, 6);
    Witness dataNode = createWitness(topology, Witness.Evidence.NONE);
    dataNode.acceptGreeting(
        1, createLeaderlessGreeting(topology.withoutNode(2), FOREIGN_CLUSTER_ID));
    assertRefusesForeignLeader(dataNode);
  }

  @Test
  void ignoresAForeignMemberThatElectsItself() {
    Witness dataNode = createWitness(createTopology(3, 6), Witness.Evidence.NONE);
    dataNode.acceptGreeting(1, createLeaderGreeting(createTopology(1, 6), FOREIGN_CLUSTER_ID));
    assertRefusesForeignLeader(dataNode);
  }

  @Test
  void joinsAClusterThatLostTheAdditionOfANode() {
    Witness survivor = createMember(createTopology(3, 4), OWN_CLUSTER_ID);
    survivor.abandonNode(1);
    survivor.abandonNode(2);
    survivor.observeMark(3, 3, createMark(OWN_CLUSTER_ID));
    Witness dataNode = createWitness(createTopology(3, 5).withVersion(9), Witness.Evidence.NONE);
    dataNode.acceptGreeting(3, survivor.createGreeting(DATA_NODE_ID));
    assertThat(dataNode.getKnowledge().clusterId()).isEqualTo(OWN_CLUSTER_ID);
  }

  /** Without a leader's reply, a node cannot register, and so opens and deletes no shard. */
  private static void assertRefusesForeignLeader(Witness dataNode) {
    assertThatThrownBy(() -> dataNode.observeMark(DATA_NODE_ID, 1, createMark(FOREIGN_CLUSTER_ID)))
        .hasMessageContaining("no cluster id");
  }

  /** The sender has read {@code clusterId} from its directory, and has reached no leader. */
  private static Greeting createLeaderlessGreeting(Topology topology, long clusterId) {
    Witness previous = createMember(topology, clusterId);
    previous.observeMark(1, 1, createMark(clusterId));
    return createWitness(topology, previous.captureEvidence()).createGreeting(DATA_NODE_ID);
  }

  static Greeting createLeaderGreeting(Topology topology, long clusterId) {
    Witness leader = createMember(topology, clusterId);
    leader.observeMark(1, 1, createMark(clusterId));
    return leader.createGreeting(DATA_NODE_ID);
  }

  private static HistoryMark createMark(long clusterId) {
    return new HistoryMark(clusterId, 1, new LogPosition(2, 9));
  }

  private static Witness createMember(Topology topology, long nonce) {
    return createWitness(topology, Witness.Evidence.NONE.withRegistrationNonces(Set.of(nonce)));
  }

  static Witness createWitness(Topology topology, Witness.Evidence evidence) {
    return new Witness(
        1,
        evidence,
        new TopologyCache(
            Reflection.newProxy(Transport.class, (_, _, _) -> null), topology, List.of()));
  }

  static Topology createTopology(int memberCount, int nodeCount) {
    List<NodeDescriptor> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(
                nodeId ->
                    new NodeDescriptor(
                        nodeId,
                        "host",
                        nodeId,
                        nodeId <= memberCount
                            ? List.of(NodeRole.values())
                            : List.of(NodeRole.DATA)))
            .toList();
    return InitialPlacement.createTopology(nodes, 2, Math.min(3, nodeCount));
  }
}
