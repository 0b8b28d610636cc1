package dev.convoy.cluster.placement;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster and the members of its groups. The {@link ShardMap} of a snapshot
 * determines which rows a group stores.
 *
 * @param version increases with every change
 * @param leavingNodeIds nodes whose replicas move away, after which they are removed
 * @param retiredNodeIds nodes that were removed or abandoned; their ids cannot be used again
 * @param shards the members of the groups that store shards, in the order of their ids
 * @param layout null means one map, whose group ids start at 0
 */
@Tag("Topology")
public record Topology(
    long version,
    List<NodeDescriptor> nodes,
    List<Integer> leavingNodeIds,
    List<Integer> retiredNodeIds,
    ReplicaSet metadataGroup,
    List<ReplicaSet> shards,
    @Appended @Nullable ShardLayout layout) {
  public static final int METADATA_GROUP_ID = -1;

  public ShardLayout getLayout() {
    return layout != null ? layout : ShardLayout.of(ShardMap.createInitial(shards.size()));
  }

  /** Returns the ids of the groups that new snapshots read. */
  public List<Integer> listCurrentGroupIds() {
    return getLayout().current().listGroupIds();
  }

  /** Returns whether new statements need {@code groupId}. */
  public boolean isServingGroup(int groupId) {
    return groupId == METADATA_GROUP_ID || getLayout().current().containsGroup(groupId);
  }

  /** Returns the ids of all groups except the metadata group. */
  public List<Integer> listShardGroupIds() {
    return getLayout().listGroupIds();
  }

  public boolean hasGroup(int groupId) {
    return groupId == METADATA_GROUP_ID || getLayout().findGroupIndex(groupId) >= 0;
  }

  public List<Integer> listGroupIds() {
    return Stream.concat(Stream.of(METADATA_GROUP_ID), listShardGroupIds().stream()).toList();
  }

  /** Throws 40001 for a group that a resharding has released. */
  public ReplicaSet getGroup(int groupId) {
    if (groupId == METADATA_GROUP_ID) {
      return metadataGroup;
    }
    int index = getLayout().findGroupIndex(groupId);
    if (index < 0) {
      throw ShardMap.createReleasedFailure(groupId);
    }
    return shards.get(index);
  }

  /** Returns the voters that the leader of {@code groupId} should configure, ascending. */
  public List<Integer> listLiveTargetIds(int groupId) {
    return getGroup(groupId).targetNodeIds().stream()
        .filter(nodeId -> !retiredNodeIds.contains(nodeId))
        .sorted()
        .toList();
  }

  public Optional<NodeDescriptor> findNode(int nodeId) {
    return nodes.stream().filter(node -> node.nodeId() == nodeId).findFirst();
  }

  public void requireNode(int nodeId) {
    if (findNode(nodeId).isEmpty()) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "the cluster has no node " + nodeId);
    }
  }

  /** Returns the groups of which {@code nodeId} holds or is receiving a replica. */
  public List<Integer> listHostedGroupIds(int nodeId) {
    return listGroupIds().stream()
        .filter(groupId -> getGroup(groupId).listHostIds().contains(nodeId))
        .toList();
  }

  /** Returns the nodes that hold or are receiving a replica of any group. */
  Set<Integer> collectHostIds() {
    return listGroupIds().stream()
        .flatMap(groupId -> getGroup(groupId).listHostIds().stream())
        .collect(Collectors.toSet());
  }

  /** Returns the nodes with {@code role} that are not leaving. */
  public List<Integer> listRemainingNodeIds(NodeRole role) {
    return nodes.stream()
        .filter(node -> node.hasRole(role))
        .map(NodeDescriptor::nodeId)
        .filter(nodeId -> !leavingNodeIds.contains(nodeId))
        .toList();
  }

  /** Returns the remaining nodes that could become members of {@code groupId}. */
  List<Integer> listSpareNodeIds(int groupId) {
    return listRemainingNodeIds(getRequiredRole(groupId)).stream()
        .filter(nodeId -> !getGroup(groupId).nodeIds().contains(nodeId))
        .toList();
  }

  static NodeRole getRequiredRole(int groupId) {
    return groupId == METADATA_GROUP_ID ? NodeRole.METADATA : NodeRole.DATA;
  }

  /** Adds {@code node}, or changes its address or zone. */
  public Topology withNode(NodeDescriptor node) {
    if (nodes.contains(node)) {
      return this;
    }
    List<NodeDescriptor> newNodes =
        Stream.concat(
                nodes.stream().filter(other -> other.nodeId() != node.nodeId()), Stream.of(node))
            .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
            .toList();
    return new Topology(
        version + 1, newNodes, leavingNodeIds, retiredNodeIds, metadataGroup, shards, layout);
  }

  public Topology withVersion(long newVersion) {
    return new Topology(
        newVersion, nodes, leavingNodeIds, retiredNodeIds, metadataGroup, shards, layout);
  }

  public Topology withLeavingNode(int nodeId, boolean isAbandoned) {
    return new Topology(
        version + 1,
        nodes,
        add(leavingNodeIds, nodeId),
        isAbandoned ? add(retiredNodeIds, nodeId) : retiredNodeIds,
        metadataGroup,
        shards,
        layout);
  }

  public Topology withoutNode(int nodeId) {
    return new Topology(
        version + 1,
        nodes.stream().filter(node -> node.nodeId() != nodeId).toList(),
        leavingNodeIds.stream().filter(id -> id != nodeId).toList(),
        add(retiredNodeIds, nodeId),
        metadataGroup,
        shards,
        layout);
  }

  public Topology withGroup(int groupId, ReplicaSet group) {
    if (groupId == METADATA_GROUP_ID) {
      return new Topology(
          version + 1, nodes, leavingNodeIds, retiredNodeIds, group, shards, layout);
    }
    List<ReplicaSet> newShards = new ArrayList<>(shards);
    newShards.set(getLayout().findGroupIndex(groupId), group);
    return new Topology(
        version + 1,
        nodes,
        leavingNodeIds,
        retiredNodeIds,
        metadataGroup,
        List.copyOf(newShards),
        layout);
  }

  /** Adds the groups of {@code map}, which have the members in {@code placement}. */
  public Topology withTargetMap(ShardMap map, List<ReplicaSet> placement) {
    return withShards(
        getLayout().withTarget(map), Stream.concat(shards.stream(), placement.stream()));
  }

  /** Removes the groups that {@code newLayout} has released. */
  public Topology withLayout(ShardLayout newLayout) {
    return withShards(newLayout, newLayout.listGroupIds().stream().map(this::getGroup));
  }

  public boolean hasNewerShardMapThan(Topology other) {
    return getLayout().current().version() > other.getLayout().current().version();
  }

  /** Takes the shard maps of {@code other} with their members, and adds its further nodes. */
  public Topology withShardsOf(Topology other) {
    Topology result = withShards(other.getLayout(), other.shards.stream());
    for (NodeDescriptor node : other.nodes) {
      if (findNode(node.nodeId()).isEmpty()) {
        result = result.withNode(node);
      }
    }
    return result;
  }

  private Topology withShards(ShardLayout newLayout, Stream<ReplicaSet> groups) {
    return new Topology(
        version + 1,
        nodes,
        leavingNodeIds,
        retiredNodeIds,
        metadataGroup,
        groups.toList(),
        newLayout);
  }

  private static List<Integer> add(List<Integer> nodeIds, int nodeId) {
    return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).distinct().toList();
  }
}
