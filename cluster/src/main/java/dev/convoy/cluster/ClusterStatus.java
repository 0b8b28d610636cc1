package dev.convoy.cluster;

import dev.convoy.types.Tag;
import java.util.List;

/** The nodes and Raft groups of a cluster, as the metadata leader knows them. */
@Tag("ClusterStatus")
public record ClusterStatus(
    List<NodeStatus> nodes,
    List<Integer> metadataNodeIds,
    int metadataLeaderId,
    List<ShardStatus> shards) {
  /** A node; {@code isLeaving} while its replicas move to other nodes. */
  @Tag("NodeStatus")
  public record NodeStatus(NodeDescriptor node, NodeState state, boolean isLeaving) {}

  /** A shard; {@code leaderNodeId} is 0 if no leader is known. */
  @Tag("ShardStatus")
  public record ShardStatus(int shardId, List<Integer> replicaNodeIds, int leaderNodeId) {}

  public List<Integer> listNodeIds() {
    return nodes.stream().map(status -> status.node().nodeId()).toList();
  }
}
