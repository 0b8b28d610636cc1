package dev.convoy.cluster.simulation;

import com.google.common.collect.Sets;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.Membership;
import dev.convoy.cluster.raft.Poll;
import dev.convoy.cluster.raft.RecoveryDecision;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.cluster.raft.StartReason;
import dev.convoy.cluster.raft.Voters;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The recovery rule of release 0.1.0, which shows that the simulation finds its faults. It polls
 * the newest configuration that a reply names and the topology's members, and checks no history.
 */
final class ReleasedGate {
  private ReleasedGate() {}

  static RecoveryDecision decide(int groupId, Membership membership, ReplicaStatus local) {
    int localNodeId = membership.getLocalNodeId();
    Map<Integer, ReplicaStatus> statuses = new TreeMap<>(Map.of(localNodeId, local));
    Set<Integer> namedIds = new TreeSet<>(membership.listMemberIds(groupId));
    Set<Integer> polledIds =
        new HashSet<>(Sets.union(statuses.keySet(), membership.getRetiredIds()));
    ReplicaStatus.Successors newest =
        new ReplicaStatus.Successors(LogPosition.START, membership.listMemberIds(groupId));
    do {
      List<Integer> nodeIds = namedIds.stream().filter(polledIds::add).toList();
      statuses.putAll(membership.pollReplicas(new Poll(groupId, 0, List.of()), nodeIds));
      for (ReplicaStatus status : statuses.values()) {
        for (ReplicaStatus.Successors named :
            Stream.concat(Stream.of(status.toSuccessors()), Stream.ofNullable(status.successors()))
                .toList()) {
          namedIds.addAll(named.memberIds());
          newest = newest.position().isBefore(named.position()) ? named : newest;
        }
      }
    } while (!polledIds.containsAll(namedIds));
    boolean isComplete =
        Stream.concat(newest.memberIds().stream(), membership.listMemberIds(groupId).stream())
            .allMatch(id -> statuses.containsKey(id) || membership.getRetiredIds().contains(id));
    boolean isJoining =
        !newest.memberIds().contains(localNodeId)
            && new Voters(List.of(newest.memberIds()))
                .hasQuorum(id -> statuses.containsKey(id) && statuses.get(id).isRunning());
    long termFloor = statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow();
    return isComplete || isJoining
        ? new RecoveryDecision.Start(
            new StartReason.AllMembersAnswered(),
            statuses,
            termFloor,
            Set.of(),
            Set.of(),
            false,
            LogPosition.START)
        : new RecoveryDecision.Wait(RecoveryDecision.Severity.UNPROVEN, "waiting for a member");
  }
}
