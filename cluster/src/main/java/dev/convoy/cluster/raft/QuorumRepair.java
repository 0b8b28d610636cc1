package dev.convoy.cluster.raft;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the voters of a replica whose configuration cannot elect a leader. */
final class QuorumRepair {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumRepair.class);

  private final GroupOptions options;
  private final JRaftNode node;
  private final RecoveryDecision.Start startDecision;
  private final Supplier<LogPosition> lastPosition;
  private final Consumer<String> restarter;
  private final RaftHost host;

  QuorumRepair(
      GroupOptions options,
      JRaftNode node,
      RecoveryDecision.Start startDecision,
      Supplier<LogPosition> lastPosition,
      Consumer<String> restarter) {
    this.options = options;
    this.node = node;
    this.startDecision = startDecision;
    this.lastPosition = lastPosition;
    this.restarter = restarter;
    host = options.getHost();
  }

  /** Call periodically while the replica knows no leader. */
  void repairVoters() {
    resumeOwnRemoval();
    excludeRetiredMajority();
  }

  /**
   * JRaft stops campaigning once it has logged its own removal. If that entry reached no other
   * member, they still need this replica's vote, which their shorter logs cannot get. So it
   * campaigns under the joint configuration, each of whose quorums is one of the new configuration
   * too.
   */
  private void resumeOwnRemoval() {
    long index = node.getLastConfiguration().getId().getIndex();
    if (index > node.getAppliedIndex()
        && !node.getVoters().listIds().contains(host.getLocalNodeId())) {
      Voters previous = PeerIds.toVoters(node.getConfigurationAt(index - 1));
      if (previous.isJointWith(host.getLocalNodeId())) {
        node.forceVoters(previous);
      }
    }
  }

  /**
   * Forms a group of the survivors if no quorum is left without the abandoned and departed nodes.
   */
  private void excludeRetiredMajority() {
    Voters voters = node.getVoters();
    Set<Integer> retiredIds = host.getMembership().getRetiredIds();
    Set<Integer> excludedIds =
        Sets.union(retiredIds, startDecision.getDepartedIds(lastPosition.get()));
    if (voters.hasQuorum(id -> !excludedIds.contains(id))) {
      return;
    }
    if (!startDecision.retiredIds().containsAll(retiredIds)) {
      restarter.accept("its group has no quorum without the abandoned nodes");
      return;
    }
    List<Integer> survivorIds = voters.listIdsExcept(excludedIds);
    if (survivorIds.isEmpty()) {
      // The placement has replaced a member, and is the same on every node that it names.
      survivorIds =
          new Voters(List.of(host.getMembership().listMemberIds(options.getGroupId())))
              .listIdsExcept(excludedIds);
    }
    if (!survivorIds.isEmpty()) {
      LOG.warn(
          "Reducing {} from the nodes {} to {}", node.getGroupId(), voters.listIds(), survivorIds);
      node.forceVoters(new Voters(List.of(survivorIds)));
    }
  }
}
