package dev.convoy.cluster.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans replica moves: off lost and leaving nodes first, then out of zones that hold too much of a
 * group, then from the fullest to the emptiest node. A move replaces one member, and a node
 * receives at most {@link #MAX_INCOMING_COUNT} at a time. Only a move off a leaving node can weaken
 * the {@link Zones zone rule}, if no remaining node preserves it.
 */
public final class RepairPlanner {
  private static final int MAX_INCOMING_COUNT = 2;

  private final Map<Integer, NodeCondition> conditions;
  private final Set<Integer> liveNodeIds;
  private final Set<Integer> lostNodeIds;
  private final Set<String> lostZones;
  private final Zones zones;

  /** Each node's replicas of the newest shard map once all moves have finished. */
  private final Multiset<Integer> replicaCounts = HashMultiset.create();

  /** Also counts the replicas that are moving away. */
  private final Multiset<Integer> hostedCounts = HashMultiset.create();

  private final Multiset<Integer> incomingCounts = HashMultiset.create();
  private Topology topology;

  private RepairPlanner(
      Topology topology,
      Map<Integer, NodeCondition> conditions,
      Set<Integer> lostNodeIds,
      Set<String> lostZones) {
    this.topology = topology;
    this.conditions = conditions;
    this.liveNodeIds =
        conditions.entrySet().stream()
            .filter(entry -> entry.getValue().isUp())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    this.lostNodeIds = lostNodeIds;
    this.lostZones = lostZones;
    zones = new Zones(topology.nodes());
    topology.listShardGroupIds().forEach(id -> addToCounts(id, topology.getGroup(id)));
  }

  /**
   * Returns {@code topology} with new moves started and drained nodes removed.
   *
   * @param conditions the nodes that send heartbeats, by id
   * @param lostNodeIds the nodes that have been unreachable for the replacement delay
   * @param lostZones the zones whose lost nodes keep their replicas
   * @param isDrained whether a node that {@code topology} assigns nothing is known to be in no
   *     group. A group may have made a move that was then cancelled.
   */
  public static Topology planRepairs(
      Topology topology,
      Map<Integer, NodeCondition> conditions,
      Set<Integer> lostNodeIds,
      Set<String> lostZones,
      IntPredicate isDrained) {
    RepairPlanner planner = new RepairPlanner(topology, conditions, lostNodeIds, lostZones);
    planner.removeDrainedNodes(isDrained);
    topology.listGroupIds().forEach(planner::repairGroup);
    // While a cluster adopts zones, a move could be undone by the next node's zone.
    if (planner.zones.coversNodes(
        Sets.filter(topology.collectHostIds(), id -> !planner.isUnusable(id)))) {
      topology.listGroupIds().forEach(planner::spreadOverZones);
    }
    planner.resizeMetadataGroup();
    if (topology.getLayout().target() == null) {
      planner.balanceShards();
    }
    return LeaderBalancer.balanceLeaders(planner.topology, planner.zones, planner.liveNodeIds);
  }

  private boolean isUnusable(int nodeId) {
    return lostNodeIds.contains(nodeId) || topology.leavingNodeIds().contains(nodeId);
  }

  private void repairGroup(int groupId) {
    ReplicaSet group = topology.getGroup(groupId);
    if (isMoveObsolete(groupId, group)) {
      setGroup(groupId, ReplicaSet.createStable(group.nodeIds()));
    } else if (group.isMoving() && topology.retiredNodeIds().containsAll(group.nodeIds())) {
      // No member is left to carry out the move, so its receiver forms the group.
      setGroup(groupId, ReplicaSet.createStable(group.targetNodeIds()));
    } else if (!group.isMoving()) {
      group.nodeIds().stream()
          .filter(
              id ->
                  topology.leavingNodeIds().contains(id)
                      || (lostNodeIds.contains(id) && !lostZones.contains(zones.getZone(id))))
          .sorted(Comparator.comparing(liveNodeIds::contains))
          .forEachOrdered(
              source -> tryMove(groupId, source, computeRepairLimit(groupId, source), _ -> true));
    }
  }

  /** Returns how many members may be misplaced once {@code source} has been replaced. */
  private int computeRepairLimit(int groupId, int source) {
    ReplicaSet group = topology.getGroup(groupId);
    int unavoidableCount =
        topology.leavingNodeIds().contains(source)
            ? topology.listSpareNodeIds(groupId).stream()
                .mapToInt(
                    id -> zones.countMisplacedMembers(group.withMove(source, id).targetNodeIds()))
                .min()
                .orElse(0)
            : 0;
    return Math.max(unavoidableCount, zones.countMisplacedMembers(group.nodeIds()));
  }

  private void spreadOverZones(int groupId) {
    int misplacedCount = zones.countMisplacedMembers(topology.getGroup(groupId).nodeIds());
    if (misplacedCount > 0) {
      listMovableMembers(groupId)
          .forEach(source -> tryMove(groupId, source, misplacedCount - 1, _ -> true));
    }
  }

  /**
   * A large group drops a leaving member that has no replacement, and later grows back. It becomes
   * a small group if only that obeys the zone rule.
   */
  private void resizeMetadataGroup() {
    int groupId = Topology.METADATA_GROUP_ID;
    List<Integer> memberIds = topology.metadataGroup().nodeIds();
    if (topology.metadataGroup().isMoving()
        || memberIds.size() <= InitialPlacement.SMALL_GROUP_SIZE) {
      return;
    }
    List<Integer> remainingIds = topology.listRemainingNodeIds(NodeRole.METADATA);
    boolean needsSmallGroup =
        zones.coversNodes(remainingIds)
            && zones.canPlaceGroup(remainingIds, InitialPlacement.SMALL_GROUP_SIZE)
            && !zones.canPlaceGroup(remainingIds, InitialPlacement.LARGE_GROUP_SIZE)
            && !zones.canPlaceGroup(remainingIds, memberIds.size());
    boolean hasSpareNode =
        topology.listSpareNodeIds(groupId).stream().anyMatch(id -> !isUnusable(id));
    Optional<Integer> leavingId =
        memberIds.stream().filter(topology.leavingNodeIds()::contains).findFirst();
    List<Integer> targetIds = new ArrayList<>(memberIds);
    if (leavingId.isPresent() && (needsSmallGroup || !hasSpareNode)) {
      targetIds.remove(/* element */ leavingId.get());
    } else if (needsSmallGroup) {
      listMovableMembers(groupId).stream()
          .max(Comparator.comparingLong(id -> zones.countNodesInZoneOf(id, memberIds)))
          .ifPresent(targetIds::remove);
    } else if (memberIds.size() < InitialPlacement.LARGE_GROUP_SIZE) {
      int maxMisplacedCount =
          zones.canPlaceGroup(remainingIds, InitialPlacement.SMALL_GROUP_SIZE)
              ? 0
              : InitialPlacement.LARGE_GROUP_SIZE;
      findReceiver(
              groupId,
              id ->
                  zones.countMisplacedMembers(
                          Stream.concat(memberIds.stream(), Stream.of(id)).toList())
                      <= maxMisplacedCount)
          .ifPresent(targetIds::add);
    }
    if (!targetIds.equals(memberIds)) {
      setGroup(groupId, new ReplicaSet(memberIds, List.copyOf(targetIds)));
    }
  }

  /** A move is cancelled if it cannot finish, or if its source is back and it would unbalance. */
  private boolean isMoveObsolete(int groupId, ReplicaSet group) {
    Optional<Integer> receiver = group.findReceiverId();
    Optional<Integer> source =
        group.nodeIds().stream().filter(id -> !group.targetNodeIds().contains(id)).findFirst();
    if (receiver.isEmpty() || source.isEmpty()) {
      return receiver.filter(this::isUnusable).isPresent();
    }
    if (isUnusable(receiver.get()) || groupId == Topology.METADATA_GROUP_ID) {
      return isUnusable(receiver.get());
    }
    boolean isSourceBack = conditions.containsKey(source.get()) && !isUnusable(source.get());
    return (liveNodeIds.contains(receiver.get()) && countFreeSlots(receiver.get()) < 0)
        || (isSourceBack
            && zones.countMisplacedMembers(group.targetNodeIds())
                >= zones.countMisplacedMembers(group.nodeIds())
            && replicaCounts.count(receiver.get()) - replicaCounts.count(source.get()) >= 2);
  }

  /** Counts replicas that are arriving, leaving or recovering at their full size. */
  private long countFreeSlots(int nodeId) {
    return requireNonNull(conditions.get(nodeId)).capacity() - hostedCounts.count(nodeId);
  }

  private void removeDrainedNodes(IntPredicate isDrained) {
    for (int nodeId : topology.leavingNodeIds()) {
      if (topology.listHostedGroupIds(nodeId).isEmpty()
          && (topology.retiredNodeIds().contains(nodeId) || isDrained.test(nodeId))) {
        topology = topology.withoutNode(nodeId);
      }
    }
  }

  private void balanceShards() {
    int minCount =
        topology.listRemainingNodeIds(NodeRole.DATA).stream()
            .filter(liveNodeIds::contains)
            .mapToInt(replicaCounts::count)
            .min()
            .orElse(0);
    for (int groupId : topology.listCurrentGroupIds()) {
      for (int source : listMovableMembers(groupId)) {
        int maxReceiverCount = replicaCounts.count(source) - 2;
        if (minCount <= maxReceiverCount) {
          tryMove(
              groupId,
              source,
              zones.countMisplacedMembers(topology.getGroup(groupId).nodeIds()),
              id -> replicaCounts.count(id) <= maxReceiverCount);
        }
      }
    }
  }

  /**
   * Returns the members, fullest first, if all are live: an optional move never endangers a quorum.
   */
  private List<Integer> listMovableMembers(int groupId) {
    List<Integer> memberIds = topology.getGroup(groupId).nodeIds();
    return liveNodeIds.containsAll(memberIds)
        ? memberIds.stream()
            .sorted(Comparator.comparingInt(id -> -replicaCounts.count(id)))
            .toList()
        : List.of();
  }

  /** Starts a move off {@code source}, unless the group is moving or no receiver qualifies. */
  private void tryMove(
      int groupId, int source, int maxMisplacedCount, IntPredicate receiverFilter) {
    ReplicaSet group = topology.getGroup(groupId);
    if (!group.isMoving()) {
      findReceiver(
              groupId,
              receiverFilter.and(
                  id ->
                      zones.countMisplacedMembers(group.withMove(source, id).targetNodeIds())
                          <= maxMisplacedCount))
          .ifPresent(receiver -> setGroup(groupId, group.withMove(source, receiver)));
    }
  }

  /** Returns the emptiest eligible node, unless it is busy receiving: then the move waits. */
  private Optional<Integer> findReceiver(int groupId, IntPredicate filter) {
    return topology.listSpareNodeIds(groupId).stream()
        .filter(id -> liveNodeIds.contains(id) && !isUnusable(id) && filter.test(id))
        .filter(id -> groupId == Topology.METADATA_GROUP_ID || countFreeSlots(id) > 0)
        .min(Comparator.comparingInt(replicaCounts::count))
        .filter(id -> incomingCounts.count(id) < MAX_INCOMING_COUNT);
  }

  private void setGroup(int groupId, ReplicaSet group) {
    if (groupId != Topology.METADATA_GROUP_ID) {
      ReplicaSet previous = topology.getGroup(groupId);
      if (isInNewestMap(groupId)) {
        previous.targetNodeIds().forEach(replicaCounts::remove);
      }
      previous.listHostIds().forEach(hostedCounts::remove);
      previous.findReceiverId().ifPresent(incomingCounts::remove);
      addToCounts(groupId, group);
    }
    topology = topology.withGroup(groupId, group);
  }

  private boolean isInNewestMap(int groupId) {
    ShardLayout layout = topology.getLayout();
    return requireNonNullElse(layout.target(), layout.current()).containsGroup(groupId);
  }

  private void addToCounts(int groupId, ReplicaSet shard) {
    if (isInNewestMap(groupId)) {
      replicaCounts.addAll(shard.targetNodeIds());
    }
    hostedCounts.addAll(shard.listHostIds());
    shard.findReceiverId().ifPresent(incomingCounts::add);
  }
}
