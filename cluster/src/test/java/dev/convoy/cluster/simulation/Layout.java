package dev.convoy.cluster.simulation;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A simulated cluster with one shard. Each letter is a node: {@code m} for metadata, {@code d} for
 * data, {@code a} for both.
 */
enum Layout {
  THREE_NODES("aaa", "aa", 3),
  FIVE_NODES("aaaaa", "a", 3),
  SEPARATE_ROLES("mmmddd", "md", 3),
  FIVE_REPLICAS("aaaaa", "a", 5);

  private final String founders;
  private final String spares;
  private final int replicaCount;

  Layout(String founders, String spares, int replicaCount) {
    this.founders = founders;
    this.spares = spares;
    this.replicaCount = replicaCount;
  }

  int getNodeCount() {
    return founders.length() + spares.length();
  }

  /** Returns how many disks may be old at the same time. */
  int getOldDiskLimit() {
    return replicaCount / 2;
  }

  NodeDescriptor describeNode(int nodeId) {
    List<NodeRole> roles =
        switch ((founders + spares).charAt(nodeId - 1)) {
          case 'm' -> List.of(NodeRole.METADATA);
          case 'd' -> List.of(NodeRole.DATA);
          default -> List.of(NodeRole.DATA, NodeRole.METADATA);
        };
    return new NodeDescriptor(nodeId, "node", nodeId, roles);
  }

  Topology createTopology() {
    return InitialPlacement.createTopology(
        IntStream.rangeClosed(1, founders.length()).mapToObj(this::describeNode).toList(),
        ShardMap.createInitial(1),
        replicaCount);
  }
}
