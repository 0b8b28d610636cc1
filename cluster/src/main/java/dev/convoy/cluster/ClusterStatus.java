package dev.convoy.cluster;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and Raft groups of a cluster, as the metadata leader knows them.
 *
 * @param inactiveShards the shards of a running resharding and of retired maps. The receiver adds
 *     them from its topology, so they are null in a message.
 */
@Tag("ClusterStatus")
public record ClusterStatus(
    List<NodeStatus> nodes,
    List<Integer> metadataNodeIds,
    int metadataLeaderId,
    List<ShardStatus> shards,
    @Nullable List<ShardStatus> inactiveShards) {
  /**
   * A node; {@code isLeaving} while its replicas move to other nodes. {@code build} is null if
   * unknown.
   */
  @Tag("NodeStatus")
  public record NodeStatus(
      NodeDescriptor node, NodeState state, boolean isLeaving, @Nullable NodeBuild build) {
    public Optional<String> findBuildVersion() {
      return Optional.ofNullable(build).map(NodeBuild::version);
    }
  }

  /** A zone, and the groups that would lack a majority without it. */
  public record ZoneStatus(String name, List<Integer> nodeIds, List<String> dependentGroupNames) {
    public boolean isSafeToStop() {
      return dependentGroupNames.isEmpty();
    }
  }

  /** A shard; {@code leaderNodeId} is 0 if no leader is known. */
  @Tag("ShardStatus")
  public record ShardStatus(int shardId, List<Integer> replicaNodeIds, int leaderNodeId) {}

  public List<Integer> listNodeIds() {
    return nodes.stream().map(status -> status.node().nodeId()).toList();
  }

  public List<ZoneStatus> describeZones() {
    return createZones().getNodeIdsByZone().entrySet().stream()
        .map(
            zone ->
                new ZoneStatus(
                    zone.getKey(),
                    List.copyOf(zone.getValue()),
                    listGroupsDependingOn(zone.getValue())))
        .toList();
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
            Stream.concat(shards.stream(), Stream.ofNullable(inactiveShards).flatMap(List::stream))
                .filter(shard -> isDependent.test(shard.replicaNodeIds()))
                .map(shard -> "shard " + shard.shardId()))
        .toList();
  }

  /**
   * Returns the highest cluster version of any node's build. Throws unless every node runs and
   * supports it.
   */
  public ClusterVersion requireCommonVersion() {
    SortedMap<ClusterVersion, List<Integer>> nodeIdsByVersion = new TreeMap<>();
    for (NodeStatus status : nodes) {
      NodeBuild build = status.build();
      if (build == null || status.state() == NodeState.DOWN) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the build of node "
                + status.node().nodeId()
                + " is unknown, because it is not running; start or remove it first");
      }
      nodeIdsByVersion
          .computeIfAbsent(build.maxClusterVersion(), _ -> new ArrayList<>())
          .add(status.node().nodeId());
    }
    if (nodeIdsByVersion.size() > 1) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the nodes %s do not support cluster version %d; restart them with the new build first"
              .formatted(
                  nodeIdsByVersion.firstEntry().getValue(), nodeIdsByVersion.lastKey().number()));
    }
    return nodeIdsByVersion.lastKey();
  }
}
