package dev.convoy.cluster.placement;

import static dev.convoy.cluster.placement.PlacementTest.converge;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Zones;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ZonePlacementTest {
  private static NodeDescriptor describeNode(int nodeId, char zone) {
    return new NodeDescriptor(
        nodeId,
        "host",
        nodeId,
        List.of(NodeRole.values()),
        zone == '-' ? null : String.valueOf(zone));
  }

  /** Each character of {@code zones} is the zone of one node, and a hyphen means none. */
  private static List<NodeDescriptor> describeNodes(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(index -> describeNode(index + 1, zones.charAt(index)))
        .toList();
  }

  private static Topology createTopology(String zones, int shardCount, int replicaCount) {
    return InitialPlacement.createTopology(
        describeNodes(zones), ShardMap.createInitial(shardCount), replicaCount);
  }

  private static Multiset<String> countByZone(Topology topology, Stream<Integer> nodeIds) {
    return HashMultiset.create(
        nodeIds.map(id -> requireNonNull(topology.findNode(id).orElseThrow().zone())).toList());
  }

  private static void assertZoneRule(Topology topology) {
    for (int groupId : topology.listGroupIds()) {
      List<Integer> memberIds = topology.getGroup(groupId).nodeIds();
      assertThat(countByZone(topology, memberIds.stream()).entrySet())
          .as("group %d of %s", groupId, topology)
          .allMatch(zone -> 2 * zone.getCount() < memberIds.size());
    }
  }

  private static void assertBalance(Topology topology) {
    Multiset<Integer> replicaIds = HashMultiset.create();
    topology.shards().forEach(shard -> replicaIds.addAll(shard.nodeIds()));
    Map<String, Set<Integer>> nodeIdsByZone = new Zones(topology.nodes()).getNodeIdsByZone();
    for (Set<Integer> nodeIds : nodeIdsByZone.values()) {
      List<Integer> counts = nodeIds.stream().map(replicaIds::count).toList();
      assertThat(Collections.max(counts) - Collections.min(counts)).isLessThan(2);
    }
    assertThat(
            countByZone(
                    topology, topology.shards().stream().map(shard -> shard.nodeIds().getFirst()))
                .entrySet())
        .allMatch(
            zone ->
                zone.getCount()
                    <= Math.ceilDiv(topology.shards().size(), nodeIdsByZone.size()) + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "abc, 1, 3",
    "abca, 1, 3",
    "abc, 3, 3",
    "aaabbbccc, 1, 3",
    "aaabc, 1, 3",
    "aaaaabbc, 1, 3",
    "abcd, 3, 3",
    "abc, 4, 5",
    "abc, 64, 3"
  })
  void foundsAndAdoptsZones(String pattern, int repeatCount, int replicaCount) {
    String zones = pattern.repeat(repeatCount);
    Topology founded = createTopology(zones, 64, replicaCount);
    assertZoneRule(founded);
    assertBalance(founded);

    Topology withoutZones = createTopology("-".repeat(zones.length()), 64, replicaCount);
    Topology adopted = withoutZones;
    for (NodeDescriptor node : founded.nodes()) {
      assertThat(adopted.shards()).isEqualTo(withoutZones.shards());
      adopted = converge(adopted.withNode(node), Set.of());
    }
    assertZoneRule(adopted);
    assertBalance(adopted);
  }

  @ParameterizedTest
  @CsvSource({"abc, 3", "abcd, 3", "abc, 5"})
  void keepsTheRuleThroughRandomChanges(String zones, int replicaCount) {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Topology topology = createTopology(zones.repeat(3), 16, replicaCount);
      for (int step = 0; step < 50; step++) {
        NodeDescriptor target = topology.nodes().get(random.nextInt(topology.nodes().size()));
        topology =
            switch (random.nextInt(4)) {
              case 0 ->
                  converge(
                      topology.withNode(
                          describeNode(100 + step, zones.charAt(random.nextInt(zones.length())))),
                      Set.of());
              case 1 -> replaceNode(topology, target, 100 + step);
              default -> tryRemoveNode(topology, target.nodeId());
            };
        assertZoneRule(topology);
        assertBalance(topology);
        assertThat(topology.leavingNodeIds()).isEmpty();
      }
    }
  }

  private static Topology replaceNode(Topology topology, NodeDescriptor lost, int newNodeId) {
    Topology repaired = converge(topology, Set.of(lost.nodeId()));
    assertZoneRule(repaired);
    return converge(
        repaired
            .withNode(describeNode(newNodeId, requireNonNull(lost.zone()).charAt(0)))
            .withLeavingNode(lost.nodeId(), false),
        Set.of(lost.nodeId()));
  }

  private static Topology tryRemoveNode(Topology topology, int nodeId) {
    try {
      RemovalCheck.requireReplacements(topology, nodeId);
    } catch (SqlException refusal) {
      assertThat(refusal).hasMessageContaining("survive the loss of a zone");
      return topology;
    }
    return converge(topology.withLeavingNode(nodeId, false), Set.of());
  }

  @Test
  void rebuildsALostNodeButNotALostZone() {
    Topology topology = converge(createTopology("aaabbbcccddd", 16, 3), Set.of());
    assertThat(converge(topology, Set.of(1)).listHostedGroupIds(1)).isEmpty();
    assertThat(converge(topology, Set.of(1, 2, 3))).isEqualTo(topology);
    assertThat(converge(topology, Set.of(1, 2))).isEqualTo(topology);
  }

  @Test
  void givesTheNodesOfAReturningZoneAWholeDelay() {
    Topology topology = createTopology("aabbcc", 8, 3);
    ZoneOutages outages = new ZoneOutages(Duration.ofNanos(10));
    assertThat(outages.detectLostZones(topology, Set.of(3, 4, 5, 6), 100)).containsExactly("a");
    assertThat(outages.detectLostZones(topology, Set.of(2, 3, 4, 5, 6), 110)).containsExactly("a");
    assertThat(outages.detectLostZones(topology, Set.of(2, 3, 4, 5, 6), 111)).isEmpty();
  }

  @Test
  void givesUpTheRuleOnlyForAnAbandonedZoneAndRestoresItInANewOne() {
    Topology topology = converge(createTopology("aabbc", 8, 3), Set.of());
    assertThat(converge(topology, Set.of(5))).isEqualTo(topology);
    assertThatThrownBy(() -> RemovalCheck.requireReplacements(topology, 5))
        .hasMessageContaining("in zone c");
    Topology abandoned = converge(topology.withLeavingNode(5, true), Set.of(5));
    assertThat(abandoned.findNode(5)).isEmpty();
    assertZoneRule(converge(abandoned.withNode(describeNode(6, 'd')), Set.of()));
  }

  @Test
  void movesNothingToANodeWithoutAZone() {
    Topology topology = createTopology("abc", 8, 3).withNode(describeNode(4, '-'));
    assertThat(converge(topology, Set.of()).listHostedGroupIds(4)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "abab, 3, 'zones [a, b]'",
    "abc-, 3, peers [4] have no zone",
    "abc, 2, --replicas 2",
    "abcabc, 4, half or more of 4"
  })
  void refusesFoundersThatCannotObeyTheRule(
      String zones, int replicaCount, String expectedMessage) {
    assertThatThrownBy(() -> InitialPlacement.requireZoneRule(describeNodes(zones), replicaCount))
        .hasMessageContaining(expectedMessage);
  }
}
