package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.raft.Voters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the groups that this node leads in line with the topology: members, then leadership. */
final class GroupReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(GroupReconciler.class);

  /**
   * How many rounds in a row the preferred leader must be current and not suspect before it takes
   * over.
   */
  private static final int TRANSFER_ROUND_COUNT = 10;

  private static final long MAX_TRANSFER_LAG = 16;
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(1500);

  private final int localNodeId;
  private final RaftHost host;
  private final TopologyCache topology;
  private final Gateway gateway;
  private final MetadataClient metadata;

  private final IntPredicate isSuspect;
  private final Map<Integer, Integer> readyRoundCounts = new HashMap<>();

  GroupReconciler(
      int localNodeId,
      RaftHost host,
      TopologyCache topology,
      Gateway gateway,
      MetadataClient metadata,
      IntPredicate isSuspect) {
    this.localNodeId = localNodeId;
    this.host = host;
    this.topology = topology;
    this.gateway = gateway;
    this.metadata = metadata;
    this.isSuspect = isSuspect;
  }

  /** Runs one round, and may block. */
  void reconcile(Map<Integer, RunningReplica<?>> leaders) {
    readyRoundCounts.keySet().retainAll(leaders.keySet());
    leaders.forEach(
        (groupId, leader) -> {
          if (!leader.isStableLeader() || !topology.getTopology().hasGroup(groupId)) {
            return;
          }
          ReplicaSet group = topology.getTopology().getGroup(groupId);
          if (!group.listHostIds().contains(localNodeId) && leader.listMemberIds().size() > 1) {
            // A move to this node was cancelled too late, and no request would find this leader.
            // As the only member, it moves the group back instead.
            handOverGroup(groupId, leader);
          } else if (group.isMoving()
              || !topology
                  .getTopology()
                  .listLiveTargetIds(groupId)
                  .equals(leader.listMemberIds())) {
            advanceMove(groupId, leader);
          } else {
            restorePreferredLeader(groupId, leader, group.nodeIds().getFirst());
          }
        });
  }

  private void advanceMove(int groupId, RunningReplica<?> leader) {
    long term = leader.getLeaderTerm();
    // A stale topology would undo the move that another leader has made.
    Futures.await(gateway.readMetadata());
    Topology current = topology.getTopology();
    ReplicaSet group = current.getGroup(groupId);
    List<Integer> targetIds = current.listLiveTargetIds(groupId);
    List<Integer> memberIds = leader.listMemberIds();
    if (targetIds.equals(memberIds)) {
      if (group.isMoving() && leader.isStableLeader()) {
        Futures.await(
            metadata.execute(new MetadataCommand.CompleteMove(groupId, group.targetNodeIds())));
      }
      return;
    }
    // A receiver that has seen the move cancelled since its reply may have deleted its replica.
    if (new Voters(List.of(memberIds)).mayChangeTo(targetIds, host.pollReplicas(groupId, targetIds))
        && topology.getTopology().listLiveTargetIds(groupId).equals(targetIds)
        && leader.getLeaderTerm() == term) {
      LOG.info(
          "Moving {} from the nodes {} to {}",
          RaftHost.getGroupName(groupId),
          memberIds,
          targetIds);
      leader.changeMembers(targetIds);
    }
  }

  /**
   * Passes the leadership to a follower that is ready, or else to the most current one, and waits
   * until that one leads.
   */
  void handOverGroup(int groupId, RunningReplica<?> leader) {
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    List<Integer> memberIds = new ArrayList<>(leader.listMemberIds());
    memberIds.removeIf(id -> id == localNodeId);
    // Spreads the groups of this node over their other members.
    Collections.shuffle(memberIds);
    boolean hasSuccessor =
        memberIds.stream()
                .anyMatch(id -> isReadyToLead(groupId, leader, id) && leader.transferLeadership(id))
            || leader.transferToCurrentFollower();
    while (hasSuccessor && !leader.isFollowing() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }

  private void restorePreferredLeader(int groupId, RunningReplica<?> leader, int preferredId) {
    // Moving the metadata leader would stall every query for no gain.
    if (preferredId == localNodeId || groupId == Topology.METADATA_GROUP_ID) {
      return;
    }
    if (!isReadyToLead(groupId, leader, preferredId)) {
      readyRoundCounts.remove(groupId);
    } else if (readyRoundCounts.merge(groupId, 1, Integer::sum) >= TRANSFER_ROUND_COUNT) {
      readyRoundCounts.remove(groupId);
      leader.transferLeadership(preferredId);
    }
  }

  private boolean isReadyToLead(int groupId, RunningReplica<?> leader, int nodeId) {
    if (isSuspect.test(nodeId)) {
      return false;
    }
    long lastIndex = leader.getLastPosition().index();
    ReplicaStatus status = host.pollReplicas(groupId, List.of(nodeId)).get(nodeId);
    return status != null
        && status.phase() == ReplicaStatus.Phase.CURRENT
        && status.lastPosition().index() >= lastIndex - MAX_TRANSFER_LAG;
  }
}
