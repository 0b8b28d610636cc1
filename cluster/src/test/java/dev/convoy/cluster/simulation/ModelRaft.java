package dev.convoy.cluster.simulation;

import com.google.common.collect.Sets;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CleanShutdown;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.RecoveryDecision;
import dev.convoy.cluster.raft.Voters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Raft with pre-votes and joint consensus, as JRaft runs it. A request and its reply are one step.
 * Votes and acknowledgements stay counted across steps, while their senders may lose their disks.
 */
final class ModelRaft {
  private static final int ELECTION_TICK_COUNT = 3;

  private final NodeProcess process;
  private final World world;
  private final int nodeId;
  private final int groupId;
  private final Disk.Log log;
  private final RecoveryDecision.Start start;
  private final Set<Integer> voteIds = new HashSet<>();
  private final Map<Integer, Integer> matchIndexes = new HashMap<>();
  private Role role = Role.FOLLOWER;
  private @Nullable Voters forcedVoters;
  private int commitIndex;
  private int silentTickCount = ELECTION_TICK_COUNT;

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  ModelRaft(NodeProcess process, int groupId, Disk.Log log, RecoveryDecision.Start start) {
    this.process = process;
    this.world = process.world;
    this.nodeId = process.nodeId;
    this.groupId = groupId;
    this.log = log;
    this.start = start;
    if (log.entries.size() == 1) {
      forcedVoters = new Voters(List.of(process.membership.listMemberIds(groupId)));
    }
  }

  Voters getVoters() {
    return forcedVoters == null ? log.entries.getLast().voters() : forcedVoters;
  }

  List<Disk.Entry> listCommitted() {
    return log.entries.subList(0, commitIndex + 1);
  }

  long getTerm() {
    return log.term;
  }

  boolean isLeader() {
    return role == Role.LEADER && listCommitted().getLast().position().term() == log.term;
  }

  boolean isStableLeader() {
    return isLeader()
        && getVoters().sets().size() == 1
        && listCommitted().getLast().voters().equals(getVoters());
  }

  /** Returns whether a quorum knows of no later term. */
  boolean confirmLeadership() {
    return isLeader()
        && getVoters()
            .hasQuorum(id -> findPeer(id).filter(peer -> peer.log.term <= log.term).isPresent());
  }

  /** Returns the position of {@code payload} once it is committed, or throws 57P03. */
  LogPosition propose(Object payload) {
    if (isLeader()) {
      LogPosition position = append(getVoters(), payload);
      replicate();
      if (commitIndex >= position.index()) {
        return position;
      }
    }
    throw World.UNAVAILABLE;
  }

  void changeMembers(List<Integer> targetIds) {
    var _ = append(new Voters(List.of(targetIds, getVoters().sets().getFirst())), null);
  }

  void raiseTerm(long term) {
    if (term > log.term) {
      log.term = term;
      log.votedNodeId = 0;
      role = Role.FOLLOWER;
    }
  }

  void runPeriodicTasks() {
    silentTickCount++;
    if (role == Role.LEADER) {
      replicate();
    } else if (role == Role.CANDIDATE) {
      requestVotes();
    }
    if (silentTickCount > ELECTION_TICK_COUNT) {
      role = Role.FOLLOWER;
      resumeOwnRemoval();
      if (excludeRetiredMajority()) {
        campaign();
      }
    }
  }

  private void resumeOwnRemoval() {
    if (!getVoters().listIds().contains(nodeId)) {
      log.entries.subList(commitIndex, log.entries.size()).reversed().stream()
          .map(Disk.Entry::voters)
          .dropWhile(getVoters()::equals)
          .findFirst()
          .filter(previous -> previous.isJointWith(nodeId))
          .ifPresent(previous -> forcedVoters = previous);
    }
  }

  /** Returns false if the replica has restarted. */
  private boolean excludeRetiredMajority() {
    Set<Integer> retiredIds = process.membership.getRetiredIds();
    Set<Integer> excludedIds = Sets.union(retiredIds, start.getDepartedIds(log.getLastPosition()));
    if (getVoters().hasQuorum(id -> !excludedIds.contains(id))) {
      return true;
    }
    if (!world.isReleasedProtocol && !start.retiredIds().containsAll(retiredIds)) {
      process.restartReplica(groupId);
      return false;
    }
    forcedVoters = new Voters(List.of(getVoters().listIdsExcept(excludedIds)));
    return true;
  }

  private void campaign() {
    Set<Integer> grantIds = new HashSet<>(Set.of(nodeId));
    for (ModelRaft peer : listPeers()) {
      raiseTerm(peer.log.term);
      boolean isMember =
          peer.getVoters().listIds().contains(nodeId)
              || (!world.isReleasedProtocol
                  && peer.log.getLastPosition().isBefore(log.getLastPosition()));
      if (isMember && peer.silentTickCount >= ELECTION_TICK_COUNT && isAsCurrentAs(peer)) {
        peer.raiseTerm(log.term);
        grantIds.add(peer.nodeId);
      }
    }
    if (getVoters().listIds().contains(nodeId) && getVoters().hasQuorum(grantIds::contains)) {
      startElection();
    }
  }

  /** Makes a random follower start an election without a pre-vote. */
  void transferLeadership() {
    replicate();
    world.shuffle(listPeers()).stream()
        .filter(peer -> peer.log.term == log.term)
        .findFirst()
        .ifPresent(ModelRaft::startElection);
  }

  private void startElection() {
    raiseTerm(log.term + 1);
    log.votedNodeId = nodeId;
    role = Role.CANDIDATE;
    silentTickCount = 0;
    voteIds.clear();
    voteIds.add(nodeId);
    requestVotes();
  }

  private void requestVotes() {
    for (ModelRaft peer : listPeers()) {
      if (exchangeTerms(peer)
          && role == Role.CANDIDATE
          && peer.log.votedNodeId == 0
          && isAsCurrentAs(peer)) {
        peer.log.votedNodeId = nodeId;
        voteIds.add(peer.nodeId);
      }
    }
    if (role == Role.CANDIDATE && getVoters().hasQuorum(voteIds::contains)) {
      world.trace(
          "node %d leads group %d in term %d with %s", nodeId, groupId, log.term, getVoters());
      role = Role.LEADER;
      silentTickCount = 0;
      matchIndexes.clear();
      var _ = append(getVoters(), null);
      replicate();
    }
  }

  private boolean isAsCurrentAs(ModelRaft peer) {
    return !log.getLastPosition().isBefore(peer.log.getLastPosition());
  }

  /** Returns false if the peer's term was later. */
  private boolean exchangeTerms(ModelRaft peer) {
    boolean isCurrent = log.term >= peer.log.term;
    peer.raiseTerm(log.term);
    raiseTerm(peer.log.term);
    return isCurrent;
  }

  private LogPosition append(Voters voters, @Nullable Object payload) {
    log.entries.add(new Disk.Entry(new LogPosition(log.term, log.entries.size()), voters, payload));
    forcedVoters = null;
    matchIndexes.put(nodeId, log.entries.size() - 1);
    return log.getLastPosition();
  }

  private void replicate() {
    Set<Integer> replyIds = new HashSet<>(Set.of(nodeId));
    for (ModelRaft peer : listPeers()) {
      if (exchangeTerms(peer) && role == Role.LEADER && peer.acceptEntries(this)) {
        matchIndexes.put(peer.nodeId, log.entries.size() - 1);
        replyIds.add(peer.nodeId);
      }
    }
    if (role != Role.LEADER) {
      return;
    }
    silentTickCount = getVoters().hasQuorum(replyIds::contains) ? 0 : silentTickCount;
    for (Disk.Entry entry : log.entries.subList(commitIndex + 1, log.entries.size())) {
      LogPosition position = entry.position();
      if (position.term() == log.term
          && entry.voters().hasQuorum(id -> matchIndexes.getOrDefault(id, 0) >= position.index())) {
        commitThrough((int) position.index());
      }
    }
    if (isLeader()
        && getVoters().sets().size() == 2
        && listCommitted().getLast().voters().equals(getVoters())) {
      var _ = append(new Voters(List.of(getVoters().sets().getFirst())), null);
    } else if (isStableLeader() && !getVoters().listIds().contains(nodeId)) {
      role = Role.FOLLOWER;
    }
  }

  private boolean acceptEntries(ModelRaft leader) {
    int matchIndex = log.findMatchIndex(leader.log);
    long appliedEra = listCommitted().getLast().position().getEra();
    if (Eras.mayHaveDiverged(
        log.term, log.entries.get(matchIndex).position(), log.getLastPosition(), appliedEra)) {
      log.shutdown =
          new CleanShutdown(
              process.exchange.getIncarnations().getLocalIncarnation(),
              log.term,
              log.getLastPosition(),
              List.of());
      process.restartReplica(groupId);
      return false;
    }
    if (matchIndex < commitIndex) {
      // JRaft refuses to truncate applied entries.
      return false;
    }
    role = Role.FOLLOWER;
    silentTickCount = 0;
    forcedVoters = null;
    log.copyEntriesAfter(matchIndex, leader.log);
    commitThrough(Math.max(commitIndex, leader.commitIndex));
    return true;
  }

  private void commitThrough(int index) {
    commitIndex = index;
    if (groupId == Topology.METADATA_GROUP_ID) {
      process.memory.recordCommit(log.entries.get(index).position());
    }
  }

  private List<ModelRaft> listPeers() {
    List<ModelRaft> peers = new ArrayList<>();
    for (int peerId : getVoters().listIdsExcept(Set.of(nodeId))) {
      findPeer(peerId).ifPresent(peers::add);
    }
    return peers;
  }

  private Optional<ModelRaft> findPeer(int peerId) {
    return world
        .connect(nodeId, peerId)
        .flatMap(peer -> peer.acceptRaftCall(nodeId, groupId, role != Role.LEADER));
  }
}
