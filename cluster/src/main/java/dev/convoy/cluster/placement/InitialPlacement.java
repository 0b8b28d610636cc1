package dev.convoy.cluster.placement;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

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
        ReplicaSet.createStable(metadataNodeIds.stream().limit(memberCount).toList());
    return new Topology(0, nodes, List.of(), List.of(), metadataGroup, List.of(), null);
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
        placeShards(dataNodeIds, shardCount, replicaCount),
        shardMap.firstGroupId() == 0 ? null : shardMap.firstGroupId());
  }

  private static List<Integer> listNodeIds(List<NodeDescriptor> nodes, NodeRole role) {
    return nodes.stream().filter(node -> node.hasRole(role)).map(NodeDescriptor::nodeId).toList();
  }

  /**
   * Balances replicas and preferred leaders. Among equally loaded nodes it picks those that share
   * the fewest shards, so that the load of a failed node spreads over many others.
   */
  private static List<ReplicaSet> placeShards(
      List<Integer> nodeIds, int shardCount, int replicaCount) {
    int[] replicaCounts = new int[nodeIds.size()];
    int[] leaderCounts = new int[nodeIds.size()];
    int[][] sharedCounts = new int[nodeIds.size()][nodeIds.size()];
    List<ReplicaSet> shards = new ArrayList<>();
    while (shards.size() < shardCount) {
      List<Integer> chosen = new ArrayList<>();
      Comparator<Integer> preference =
          Comparator.<Integer>comparingInt(node -> replicaCounts[node])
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
      chosen.sort(Comparator.comparingInt(node -> leaderCounts[node]));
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
