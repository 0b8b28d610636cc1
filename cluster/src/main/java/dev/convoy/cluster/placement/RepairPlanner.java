package dev.convoy.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans replica moves: off lost and leaving nodes first, then from the fullest to the emptiest
 * node. A move replaces one member, and a node receives at most {@link #MAX_INCOMING_COUNT} at a
 * time.
 */
public final class RepairPlanner {
  private static final int MAX_INCOMING_COUNT = 2;

  private final Map<Integer, NodeCondition> conditions;
  private final Set<Integer> liveNodeIds;
  private final Set<Integer> lostNodeIds;
  private Topology topology;

  private RepairPlanner(
      Topology topology, Map<Integer, NodeCondition> conditions, Set<Integer> lostNodeIds) {
    this.topology = topology;
    this.conditions = conditions;
    this.liveNodeIds =
        conditions.entrySet().stream()
            .filter(entry -> entry.getValue().isUp())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    this.lostNodeIds = lostNodeIds;
  }

  /**
   * Returns {@code topology} with new moves started and drained nodes removed.
   *
   * @param conditions the nodes that send heartbeats, by id
   * @param lostNodeIds the nodes that have been unreachable for the replacement delay
   * @param isDrained whether a node that {@code topology} assigns nothing is known to be in no
   *     group. A group may have made a move that was then cancelled.
   */
  public static Topology planRepairs(
      Topology topology,
      Map<Integer, NodeCondition> conditions,
      Set<Integer> lostNodeIds,
      IntPredicate isDrained) {
    RepairPlanner planner = new RepairPlanner(topology, conditions, lostNodeIds);
    planner.removeDrainedNodes(isDrained);
    topology.listGroupIds().forEach(planner::repairGroup);
    planner.resizeMetadataGroup();
    planner.balanceShards();
    return planner.topology;
  }

  /** Throws unless every replica on {@code nodeId} has another node to move to. */
  public static void requireReplacements(Topology topology, int nodeId) {
    for (int groupId : topology.listHostedGroupIds(nodeId)) {
      NodeRole role = getRequiredRole(groupId);
      long remainingCount =
          topology.nodes().stream()
              .filter(
                  node ->
                      node.hasRole(role)
                          && node.nodeId() != nodeId
                          && !topology.leavingNodeIds().contains(node.nodeId()))
              .count();
      int memberCount = topology.getGroup(groupId).nodeIds().size();
      int requiredCount =
          role == NodeRole.METADATA
              ? Math.min(memberCount, InitialPlacement.SMALL_GROUP_SIZE)
              : memberCount;
      if (remainingCount < requiredCount) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "removing node "
                + nodeId
                + " would leave "
                + remainingCount
                + " "
                + role.name().toLowerCase(Locale.ROOT)
                + " nodes for "
                + requiredCount
                + " replicas; add a node first");
      }
    }
  }

  private static NodeRole getRequiredRole(int groupId) {
    return groupId == Topology.METADATA_GROUP_ID ? NodeRole.METADATA : NodeRole.DATA;
  }

  private boolean isUnusable(int nodeId) {
    return lostNodeIds.contains(nodeId) || topology.leavingNodeIds().contains(nodeId);
  }

  private void repairGroup(int groupId) {
    ReplicaSet group = topology.getGroup(groupId);
    if (isMoveObsolete(groupId, group)) {
      topology = topology.withGroup(groupId, ReplicaSet.createStable(group.nodeIds()));
    } else if (group.isMoving() && topology.retiredNodeIds().containsAll(group.nodeIds())) {
      // No member is left to carry out the move, so its receiver forms the group.
      topology = topology.withGroup(groupId, ReplicaSet.createStable(group.targetNodeIds()));
    } else if (!group.isMoving()) {
      group.nodeIds().stream()
          .filter(this::isUnusable)
          .min(Comparator.comparing(liveNodeIds::contains))
          .ifPresent(
              source ->
                  findReceiver(groupId)
                      .ifPresent(receiver -> startMove(groupId, source, receiver)));
    }
  }

  /** A large group drops a leaving member that has no replacement, and later grows back. */
  private void resizeMetadataGroup() {
    ReplicaSet group = topology.metadataGroup();
    List<Integer> memberIds = group.nodeIds();
    if (group.isMoving() || memberIds.size() <= InitialPlacement.SMALL_GROUP_SIZE) {
      return;
    }
    List<Integer> targetIds = new ArrayList<>(memberIds);
    boolean hasSpareNode =
        topology.nodes().stream()
            .anyMatch(
                node ->
                    node.hasRole(NodeRole.METADATA)
                        && !memberIds.contains(node.nodeId())
                        && !isUnusable(node.nodeId()));
    if (!hasSpareNode) {
      memberIds.stream()
          .filter(topology.leavingNodeIds()::contains)
          .findFirst()
          .ifPresent(targetIds::remove);
    } else if (memberIds.size() < InitialPlacement.LARGE_GROUP_SIZE) {
      findReceiver(Topology.METADATA_GROUP_ID).ifPresent(targetIds::add);
    }
    if (!targetIds.equals(memberIds)) {
      topology =
          topology.withGroup(
              Topology.METADATA_GROUP_ID, new ReplicaSet(memberIds, List.copyOf(targetIds)));
    }
  }

  /** A move is cancelled if it cannot finish, or if its source is back and it would unbalance. */
  private boolean isMoveObsolete(int groupId, ReplicaSet group) {
    Optional<Integer> receiver =
        group.targetNodeIds().stream().filter(id -> !group.nodeIds().contains(id)).findFirst();
    Optional<Integer> source =
        group.nodeIds().stream().filter(id -> !group.targetNodeIds().contains(id)).findFirst();
    if (receiver.isEmpty() || source.isEmpty()) {
      return receiver.filter(this::isUnusable).isPresent();
    }
    if (isUnusable(receiver.get()) || groupId == Topology.METADATA_GROUP_ID) {
      return isUnusable(receiver.get());
    }
    Map<Integer, Integer> counts = countReplicas();
    boolean isSourceBack = conditions.containsKey(source.get()) && !isUnusable(source.get());
    return (liveNodeIds.contains(receiver.get()) && countFreeSlots(receiver.get()) < 0)
        || (isSourceBack
            && counts.getOrDefault(receiver.get(), 0) - counts.getOrDefault(source.get(), 0) >= 2);
  }

  /** Counts replicas that are arriving, leaving or recovering at their full size. */
  private long countFreeSlots(int nodeId) {
    long hostedCount =
        topology.shards().stream()
            .filter(
                group -> group.nodeIds().contains(nodeId) || group.targetNodeIds().contains(nodeId))
            .count();
    return requireNonNull(conditions.get(nodeId)).capacity() - hostedCount;
  }

  private void removeDrainedNodes(IntPredicate isDrained) {
    for (int nodeId : topology.leavingNodeIds()) {
      if (topology.listHostedGroupIds(nodeId).isEmpty()
          && (topology.retiredNodeIds().contains(nodeId) || isDrained.test(nodeId))) {
        topology = topology.withoutNode(nodeId);
      }
    }
  }

  /** Moves only shards whose members are all live, so that balancing never endangers a quorum. */
  private void balanceShards() {
    Map<Integer, Integer> replicaCounts = countReplicas();
    IntSummaryStatistics range =
        listReceivers(NodeRole.DATA)
            .mapToInt(id -> replicaCounts.getOrDefault(id, 0))
            .summaryStatistics();
    if (range.getCount() == 0 || range.getMax() - range.getMin() < 2) {
      return;
    }
    for (int groupId : topology.listShardGroupIds()) {
      ReplicaSet group = topology.getGroup(groupId);
      if (group.isMoving() || !liveNodeIds.containsAll(group.nodeIds())) {
        continue;
      }
      Map<Integer, Integer> counts = countReplicas();
      int source =
          Collections.max(group.nodeIds(), Comparator.comparing(id -> counts.getOrDefault(id, 0)));
      Optional<Integer> receiver = findReceiver(groupId);
      if (receiver.isPresent()
          && counts.getOrDefault(source, 0) - counts.getOrDefault(receiver.get(), 0) >= 2) {
        startMove(groupId, source, receiver.get());
      }
    }
  }

  private Stream<Integer> listReceivers(NodeRole role) {
    return topology.nodes().stream()
        .filter(node -> node.hasRole(role))
        .map(NodeDescriptor::nodeId)
        .filter(id -> liveNodeIds.contains(id) && !isUnusable(id));
  }

  /** Returns the emptiest eligible node, unless it is busy receiving: then the move waits. */
  private Optional<Integer> findReceiver(int groupId) {
    Map<Integer, Integer> replicaCounts = countReplicas();
    List<Integer> memberIds = topology.getGroup(groupId).nodeIds();
    return listReceivers(getRequiredRole(groupId))
        .filter(id -> !memberIds.contains(id))
        .filter(id -> groupId == Topology.METADATA_GROUP_ID || countFreeSlots(id) > 0)
        .min(Comparator.comparing(id -> replicaCounts.getOrDefault(id, 0)))
        .filter(id -> countIncoming(id) < MAX_INCOMING_COUNT);
  }

  private Map<Integer, Integer> countReplicas() {
    Map<Integer, Integer> counts = new HashMap<>();
    topology
        .shards()
        .forEach(group -> group.targetNodeIds().forEach(id -> counts.merge(id, 1, Integer::sum)));
    return counts;
  }

  private long countIncoming(int nodeId) {
    return topology.shards().stream()
        .filter(
            group -> group.targetNodeIds().contains(nodeId) && !group.nodeIds().contains(nodeId))
        .count();
  }

  private void startMove(int groupId, int source, int receiver) {
    List<Integer> nodeIds = topology.getGroup(groupId).nodeIds();
    List<Integer> targetNodeIds = nodeIds.stream().map(id -> id == source ? receiver : id).toList();
    topology = topology.withGroup(groupId, new ReplicaSet(nodeIds, targetNodeIds));
  }
}
