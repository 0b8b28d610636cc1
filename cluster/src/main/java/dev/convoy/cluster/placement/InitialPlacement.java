package dev.convoy.cluster.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The topology of a new cluster. Every founding node computes the same one from its settings. */
public final class InitialPlacement {
  static final int SMALL_GROUP_SIZE = 3;
  static final int LARGE_GROUP_SIZE = 5;
  private static final int LARGE_CLUSTER_NODE_COUNT = 10;

  private InitialPlacement() {}

  /** Returns what a node knows before it has reached the cluster: version 0, without shards. */
  public static Topology createSeedTopology(List<NodeDescriptor> initialNodes) {
    List<NodeDescriptor> nodes =
        initialNodes.stream().sorted(Comparator.comparingInt(NodeDescriptor::nodeId)).toList();
    List<Integer> metadataNodeIds = listNodeIds(nodes, NodeRole.METADATA);
    if (metadataNodeIds.isEmpty()) {
      throw new IllegalArgumentException("no initial node has the metadata role");
    }
    // One of five members can restart while another is down; one of three cannot.
    int memberCount =
        metadataNodeIds.size() >= LARGE_GROUP_SIZE || nodes.size() >= LARGE_CLUSTER_NODE_COUNT
            ? LARGE_GROUP_SIZE
            : SMALL_GROUP_SIZE;
    ReplicaSet metadataGroup =
        ReplicaSet.createStable(
            selectMetadataMembers(metadataNodeIds, memberCount, new Zones(nodes)));
    return new Topology(0, nodes, List.of(), List.of(), metadataGroup, List.of(), null);
  }

  /**
   * Takes the lowest ids that spread over the zones, and fewer if only those obey the zone rule.
   */
  private static List<Integer> selectMetadataMembers(
      List<Integer> nodeIds, int maxCount, Zones zones) {
    List<Integer> memberIds = new ArrayList<>();
    while (memberIds.size() < Math.min(maxCount, nodeIds.size())) {
      memberIds.add(
          nodeIds.stream()
              .filter(id -> !memberIds.contains(id))
              .min(Comparator.comparingLong(id -> zones.countNodesInZoneOf(id, memberIds)))
              .orElseThrow());
    }
    List<Integer> smallGroupIds = memberIds.stream().limit(SMALL_GROUP_SIZE).toList();
    boolean prefersSmallGroup =
        !zones.survivesZoneLoss(memberIds) && zones.survivesZoneLoss(smallGroupIds);
    return (prefersSmallGroup ? smallGroupIds : memberIds).stream().sorted().toList();
  }

  /** Throws if the founders name zones with which some group cannot obey the zone rule. */
  public static void requireZoneRule(List<NodeDescriptor> founders, int replicaCount) {
    Zones zones = new Zones(founders);
    List<Integer> idsWithoutZone =
        founders.stream().filter(node -> node.zone() == null).map(NodeDescriptor::nodeId).toList();
    if (idsWithoutZone.size() == founders.size()) {
      return;
    }
    if (!idsWithoutZone.isEmpty()) {
      throw new IllegalArgumentException(
          "the peers " + idsWithoutZone + " have no zone; name a zone for every peer, or for none");
    }
    if (replicaCount < SMALL_GROUP_SIZE) {
      throw new IllegalArgumentException(
          "--replicas "
              + replicaCount
              + " cannot survive the loss of a zone; zones need at least 3 replicas");
    }
    for (NodeRole role : NodeRole.values()) {
      List<Integer> nodeIds = listNodeIds(founders, role);
      int groupSize = role == NodeRole.DATA ? replicaCount : SMALL_GROUP_SIZE;
      if (!zones.canPlaceGroup(nodeIds, groupSize)) {
        throw new IllegalArgumentException(
            "the %s nodes are in the zones %s, so one zone would hold half or more of %d replicas; add nodes in another zone"
                .formatted(
                    role.name().toLowerCase(Locale.ROOT),
                    nodeIds.stream().map(zones::getZone).distinct().toList(),
                    groupSize));
      }
    }
  }

  public static Topology createTopology(
      List<NodeDescriptor> initialNodes, ShardMap shardMap, int replicaCount) {
    int shardCount = shardMap.shardCount();
    Topology seed = createSeedTopology(initialNodes);
    List<Integer> dataNodeIds = listNodeIds(seed.nodes(), NodeRole.DATA);
    if (shardCount < 1 || replicaCount < 1 || replicaCount > dataNodeIds.size()) {
      throw new IllegalArgumentException(
          "cannot place "
              + shardCount
              + " shards with "
              + replicaCount
              + " replicas each on "
              + dataNodeIds.size()
              + " data nodes");
    }
    return new Topology(
        1,
        seed.nodes(),
        List.of(),
        List.of(),
        seed.metadataGroup(),
        placeShards(dataNodeIds, shardCount, replicaCount, new Zones(initialNodes)),
        shardMap.firstGroupId() == 0 ? null : ShardLayout.of(shardMap));
  }

  private static List<Integer> listNodeIds(List<NodeDescriptor> nodes, NodeRole role) {
    return nodes.stream().filter(node -> node.hasRole(role)).map(NodeDescriptor::nodeId).toList();
  }

  /**
   * Balances replicas and preferred leaders within the zone rule. Among equally loaded nodes it
   * picks those that share the fewest shards, so that the load of a failed node spreads over many
   * others.
   */
  public static List<ReplicaSet> placeShards(
      List<Integer> nodeIds, int shardCount, int replicaCount, Zones zones) {
    Multiset<String> leaderZones = HashMultiset.create();
    int[] replicaCounts = new int[nodeIds.size()];
    int[] leaderCounts = new int[nodeIds.size()];
    int[][] sharedCounts = new int[nodeIds.size()][nodeIds.size()];
    List<ReplicaSet> shards = new ArrayList<>();
    while (shards.size() < shardCount) {
      List<Integer> chosen = new ArrayList<>();
      Comparator<Integer> preference =
          Comparator.<Integer>comparingInt(
                  node ->
                      -zones.countPlaceableMembers(
                          Stream.concat(chosen.stream(), Stream.of(node))
                              .map(nodeIds::get)
                              .toList(),
                          replicaCount))
              .thenComparingInt(node -> replicaCounts[node])
              .thenComparingInt(
                  node ->
                      chosen.isEmpty()
                          ? leaderCounts[node]
                          : chosen.stream().mapToInt(other -> sharedCounts[node][other]).sum());
      while (chosen.size() < replicaCount) {
        chosen.add(
            IntStream.range(0, nodeIds.size())
                .boxed()
                .filter(node -> !chosen.contains(node))
                .min(preference)
                .orElseThrow());
      }
      chosen.sort(
          Comparator.<Integer>comparingInt(
                  node -> leaderZones.count(zones.getZone(nodeIds.get(node))))
              .thenComparingInt(node -> leaderCounts[node]));
      leaderZones.add(zones.getZone(nodeIds.get(chosen.getFirst())));
      leaderCounts[chosen.getFirst()]++;
      for (int node : chosen) {
        replicaCounts[node]++;
        chosen.forEach(other -> sharedCounts[node][other]++);
      }
      shards.add(ReplicaSet.createStable(chosen.stream().map(nodeIds::get).toList()));
    }
    return List.copyOf(shards);
  }
}
