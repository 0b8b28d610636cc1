package dev.convoy.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Data directories of release 0.1.0, which have a topology and no cluster id. */
final class UnidentifiedDirectoryTest {
  private static final HistoryMark MARK = new HistoryMark(7, 1, new LogPosition(2, 9));

  @Test
  void refusesANodeWhoseTopologyHasOtherAddresses() {
    Witness member = createWitness("a", "b", "c");
    Witness foreign = createWitness("x", "y", "z");
    assertRefuseEachOther(member, foreign);

    member.acceptGreeting(2, createWitness("a", "b", "c").createGreeting(1));
    member.observeMark(1, 1, MARK);
    assertRefuseEachOther(member, foreign);
    foreign.acceptGreeting(3, foreign.createGreeting(3));
    assertThatThrownBy(() -> foreign.observeMark(3, 1, MARK)).hasMessageContaining("no cluster id");
    assertThat(foreign.getKnowledge().clusterId()).isZero();
  }

  @Test
  void learnsNoClusterIdFromAGreetingForThePreviousDirectory() {
    Witness member = createWitness("a", "b", "c");
    Witness previous = createWitness("a", "b", "c");
    previous.acceptGreeting(1, member.createGreeting(3));
    previous.observeMark(3, 3, MARK);
    member.acceptGreeting(3, previous.createGreeting(1));

    Witness foreign = createWitness("x", "y", "z");
    assertThatThrownBy(() -> foreign.acceptGreeting(1, member.createGreeting(3)))
        .hasMessageContaining("has not sent its topology");

    Witness restored = createWitness("a", "b", "c");
    restored.markMetadataMember();
    member.acceptGreeting(3, restored.createGreeting(1));
    restored.acceptGreeting(1, member.createGreeting(3));
    assertThat(restored.getKnowledge().clusterId()).isEqualTo(MARK.clusterId());

    // One member's greeting identifies a data node only after that member has reached a leader.
    Witness dataNode = createWitness("a", "b", "c");
    dataNode.acceptGreeting(1, member.createGreeting(3));
    assertThat(dataNode.getKnowledge().clusterId()).isZero();
    member.observeMark(1, 3, MARK);
    dataNode.acceptGreeting(1, member.createGreeting(3));
    assertThat(dataNode.getKnowledge().clusterId()).isEqualTo(MARK.clusterId());
  }

  @Test
  void admitsALateNodeAfterAllOthersHaveMoved() {
    Witness late = createWitness("a", "b", "c");
    Witness leader = createWitness("x", "y", "c");
    leader.observeMark(1, 1, MARK);
    late.acceptGreeting(1, leader.createGreeting(3));
    late.observeMark(3, 1, MARK);
    assertThat(late.getKnowledge().clusterId()).isEqualTo(MARK.clusterId());
  }

  @Test
  void learnsNoClusterIdAfterTwoForeignNodesHaveAcceptedEachOther() {
    Witness foreign = createWitness("x", "y", "z");
    foreign.acceptGreeting(2, createWitness("x", "y", "z").createGreeting(3));
    assertThatThrownBy(() -> foreign.observeMark(3, 1, MARK)).hasMessageContaining("no cluster id");
  }

  @Test
  void refusesANodeWithAnotherShardCount() {
    assertRefuseEachOther(createWitness("a", "b", "c"), createWitness(2, "a", "b", "c"));
  }

  private static void assertRefuseEachOther(Witness first, Witness third) {
    assertThatThrownBy(() -> first.acceptGreeting(3, third.createGreeting(1)))
        .hasMessageContaining("different clusters");
    assertThatThrownBy(() -> third.acceptGreeting(1, first.createGreeting(3)))
        .hasMessageContaining("different clusters");
  }

  /** {@code hosts} are those of the nodes from 1 on. */
  static Witness createWitness(String... hosts) {
    return createWitness(1, hosts);
  }

  private static Witness createWitness(int shardCount, String... hosts) {
    List<NodeDescriptor> nodes =
        IntStream.range(0, hosts.length)
            .mapToObj(
                index -> new NodeDescriptor(index + 1, hosts[index], 1, List.of(NodeRole.values())))
            .toList();
    return new Witness(
        1,
        Witness.Evidence.NONE,
        new TopologyCache(
            Reflection.newProxy(Transport.class, (_, _, _) -> null),
            InitialPlacement.createTopology(nodes, shardCount, hosts.length),
            List.of()));
  }
}
