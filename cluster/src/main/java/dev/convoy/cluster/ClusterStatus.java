package dev.convoy.cluster;

import dev.convoy.types.Tag;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  public Zones createZones() {
    return new Zones(nodes.stream().map(NodeStatus::node).toList());
  }

  /**
   * Returns the names of the groups that have a member among {@code nodeIds}, and whose other
   * members that are up are no majority.
   */
  public List<String> listGroupsDependingOn(Set<Integer> nodeIds) {
    Set<Integer> remainingIds =
        nodes.stream()
            .filter(status -> status.state() == NodeState.UP)
            .map(status -> status.node().nodeId())
            .filter(id -> !nodeIds.contains(id))
            .collect(Collectors.toSet());
    Predicate<List<Integer>> isDependent =
        memberIds ->
            !Collections.disjoint(memberIds, nodeIds)
                && memberIds.stream().filter(remainingIds::contains).count()
                    <= memberIds.size() / 2;
    return Stream.concat(
            Stream.of("the metadata group").filter(_ -> isDependent.test(metadataNodeIds)),
            shards.stream()
                .filter(shard -> isDependent.test(shard.replicaNodeIds()))
                .map(shard -> "shard " + shard.shardId()))
        .toList();
  }
}
