package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Node 1 of five metadata members has forgotten that it acknowledged an entry to the unreachable
 * leader, node 5. If a delayed copy of the entry reached one more member in the leader's term, it
 * would be committed although only two disks have it.
 */
final class BarrierTest {
  private static final long LEADER_TERM = 7;
  private static final List<Integer> MEMBER_IDS = List.of(1, 2, 3, 4, 5);

  private final Map<Integer, Long> terms =
      new HashMap<>(Map.of(2, LEADER_TERM, 3, LEADER_TERM, 4, LEADER_TERM));

  @Test
  void startsOnlyOnceNoRunningMemberAcceptsADelayedEntry() {
    RecoveryDecision decision = decide(Set.of());
    assertThat(terms.values()).allMatch(term -> term > LEADER_TERM);
    assertThat(decision)
        .isInstanceOfSatisfying(
            RecoveryDecision.Start.class,
            start -> assertThat(start.termFloor()).isGreaterThan(LEADER_TERM));
  }

  @Test
  void waitsWhileARunningMemberStaysInTheLeadersTerm() {
    assertThat(decide(Set.of(4))).isInstanceOf(RecoveryDecision.Wait.class);
  }

  /** The members {@code unchangedIds} answer polls, but keep their terms. */
  private RecoveryDecision decide(Set<Integer> unchangedIds) {
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getLocalNodeId" -> 1;
                  case "listMemberIds", "listTargetIds" -> MEMBER_IDS;
                  case "getRetiredIds" -> Set.of();
                  case "getStoredPositions" -> Map.of();
                  case "findAwaitedNodes" -> Optional.empty();
                  case "readFloor" -> new CommitFloor(new LogPosition(1, 1), 0, 0);
                  case "pollReplicas" -> answerPoll((Poll) arguments[0], unchangedIds);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new RecoveryProtocol(
            -1, membership, new DiskVerifier(null, DiskOrigin.ORIGINAL, RecordedProcesses.NONE))
        .decide(
            createStatus(ReplicaStatus.Phase.RECOVERING, LEADER_TERM),
            RecoveryProtocol.GRACE_PERIOD);
  }

  private Map<Integer, ReplicaStatus> answerPoll(Poll poll, Set<Integer> unchangedIds) {
    terms.replaceAll(
        (nodeId, term) ->
            unchangedIds.contains(nodeId) ? term : Math.max(term, poll.barrierTerm()));
    return Map.copyOf(
        Maps.transformValues(terms, term -> createStatus(ReplicaStatus.Phase.CURRENT, term)));
  }

  private static ReplicaStatus createStatus(ReplicaStatus.Phase phase, long term) {
    return new ReplicaStatus(
        phase, term, new LogPosition(LEADER_TERM, 10), new Voters(List.of(MEMBER_IDS)), null);
  }
}
