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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the groups that this node leads in line with the topology: members, then leadership. */
final class GroupReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(GroupReconciler.class);

  /** How many rounds in a row the preferred leader must be current before it takes over. */
  private static final int TRANSFER_ROUND_COUNT = 10;

  private static final long MAX_TRANSFER_LAG = 16;

  private final int localNodeId;
  private final RaftHost host;
  private final TopologyCache topology;
  private final Gateway gateway;
  private final MetadataClient metadata;

  private final Map<Integer, Integer> readyRoundCounts = new HashMap<>();

  GroupReconciler(
      int localNodeId,
      RaftHost host,
      TopologyCache topology,
      Gateway gateway,
      MetadataClient metadata) {
    this.localNodeId = localNodeId;
    this.host = host;
    this.topology = topology;
    this.gateway = gateway;
    this.metadata = metadata;
  }

  /** Runs one round, and may block. */
  void reconcile(Map<Integer, RunningReplica<?>> leaders) {
    readyRoundCounts.keySet().retainAll(leaders.keySet());
    leaders.forEach(
        (groupId, leader) -> {
          if (!leader.isStableLeader()) {
            return;
          }
          ReplicaSet group = topology.getTopology().getGroup(groupId);
          if (group.isMoving() || !listTargetIds(group).equals(leader.listMemberIds())) {
            advanceMove(groupId, leader);
          } else {
            restorePreferredLeader(groupId, leader, group.nodeIds().getFirst());
          }
        });
  }

  private List<Integer> listTargetIds(ReplicaSet group) {
    return group.targetNodeIds().stream()
        .filter(nodeId -> !topology.isRetired(nodeId))
        .sorted()
        .toList();
  }

  private void advanceMove(int groupId, RunningReplica<?> leader) {
    // A stale topology would undo the move that another leader has made.
    Futures.await(gateway.readView());
    ReplicaSet group = topology.getTopology().getGroup(groupId);
    List<Integer> targetIds = listTargetIds(group);
    List<Integer> memberIds = leader.listMemberIds();
    if (targetIds.equals(memberIds)) {
      if (group.isMoving() && leader.isStableLeader()) {
        Futures.await(
            metadata.execute(new MetadataCommand.CompleteMove(groupId, group.targetNodeIds())));
      }
      return;
    }
    // New members copy the log in their recovery gate. The new configuration must have a quorum.
    Map<Integer, ReplicaStatus> replies = host.pollReplicas(groupId, targetIds);
    List<Integer> runningIds =
        targetIds.stream()
            .filter(nodeId -> replies.containsKey(nodeId) && replies.get(nodeId).isRunning())
            .toList();
    if (runningIds.size() > targetIds.size() / 2
        && targetIds.stream()
            .allMatch(nodeId -> memberIds.contains(nodeId) || runningIds.contains(nodeId))) {
      LOG.info(
          "Moving {} from the nodes {} to {}",
          RaftHost.getGroupName(groupId),
          memberIds,
          targetIds);
      leader.changeMembers(targetIds);
    }
  }

  private void restorePreferredLeader(int groupId, RunningReplica<?> leader, int preferredId) {
    // Moving the metadata leader would stall every query for no gain.
    if (preferredId == localNodeId || groupId == Topology.METADATA_GROUP_ID) {
      return;
    }
    long lastIndex = leader.getLastPosition().index();
    ReplicaStatus status = host.pollReplicas(groupId, List.of(preferredId)).get(preferredId);
    if (status == null
        || status.phase() != ReplicaStatus.Phase.CURRENT
        || status.lastPosition().index() < lastIndex - MAX_TRANSFER_LAG) {
      readyRoundCounts.remove(groupId);
    } else if (readyRoundCounts.merge(groupId, 1, Integer::sum) >= TRANSFER_ROUND_COUNT) {
      readyRoundCounts.remove(groupId);
      leader.transferLeadership(preferredId);
    }
  }
}
