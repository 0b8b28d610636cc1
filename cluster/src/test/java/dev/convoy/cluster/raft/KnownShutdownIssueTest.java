package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A known issue of the README. The test fails once it is gone. */
final class KnownShutdownIssueTest {
  private static final LogPosition POSITION = new LogPosition(7, 10);
  private static final List<Integer> MEMBER_IDS = List.of(1, 2, 3, 4, 5);
  private static final List<Integer> PEER_IDS = List.of(2, 3, 4, 5);
  private static final Voters VOTERS = new Voters(List.of(MEMBER_IDS));
  private static final long STOPPED_INCARNATION = 10;

  /** audit-6. Node 1 was the first of five metadata members to stop cleanly. */
  @Test
  void waitsForEveryWitnessOfACleanShutdown() {
    assertThat(decideRestart(PEER_IDS)).isInstanceOf(RecoveryDecision.Start.class);
    assertThat(decideRestart(List.of(2, 3, 4)))
        .as("if it starts, remove its known issue from README.md")
        .isInstanceOfSatisfying(
            RecoveryDecision.Wait.class,
            wait -> assertThat(wait.reason()).contains("waiting for the nodes [5]"));
  }

  private static RecoveryDecision decideRestart(List<Integer> answeringIds) {
    ReplicaStatus status =
        new ReplicaStatus(ReplicaStatus.Phase.RECOVERING, POSITION.term(), POSITION, VOTERS, null);
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getLocalNodeId" -> 1;
                  case "getIncarnation" -> 20L;
                  case "listPreviousIncarnations" -> List.of(STOPPED_INCARNATION);
                  case "listMemberIds", "listTargetIds" -> MEMBER_IDS;
                  case "getRetiredIds" -> Set.of();
                  case "getStoredPositions" -> Map.of();
                  case "findAwaitedWitnesses" -> Optional.empty();
                  case "readFloor" -> new CommitFloor(POSITION, 0, 0);
                  case "pollReplicas" -> Maps.toMap(answeringIds, _ -> status);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    CleanShutdown shutdown =
        new CleanShutdown(
            STOPPED_INCARNATION,
            POSITION.term(),
            POSITION,
            CleanShutdown.chooseWitnesses(VOTERS, 1, PEER_IDS, Map.of()));
    return new RecoveryProtocol(-1, membership, shutdown, DiskOrigin.ORIGINAL)
        .decide(status, RecoveryProtocol.GRACE_PERIOD);
  }
}
