package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Node 1 was the first of five metadata members to stop cleanly. */
final class DiskVerifierTest {
  private static final LogPosition POSITION = new LogPosition(7, 10);
  private static final List<Integer> MEMBER_IDS = List.of(1, 2, 3, 4, 5);
  private static final List<Integer> PEER_IDS = List.of(2, 3, 4, 5);
  private static final Voters VOTERS = new Voters(List.of(MEMBER_IDS));
  private static final long STOPPED_INCARNATION = 10;
  private static final long[] WAITING_INCARNATIONS =
      LongStream.range(101, 100 + Membership.KEPT_INCARNATION_COUNT).toArray();

  @Test
  void waitsForEveryConfirmingPeerAfterAReboot() {
    assertThat(decideRestart(PEER_IDS, DiskState.UNKNOWN, STOPPED_INCARNATION))
        .hasFieldOrPropertyWithValue("reason", new StartReason.CleanShutdownConfirmed(PEER_IDS));
    assertWaitsFor("[5]", decideRestart(List.of(2, 3, 4), DiskState.UNKNOWN, STOPPED_INCARNATION));
  }

  @Test
  void needsOnlyAQuorumIfTheSyncRecordMatches() {
    assertThat(decideRestart(List.of(2, 3), DiskState.INTACT, STOPPED_INCARNATION))
        .hasFieldOrPropertyWithValue("reason", new StartReason.SyncRecordMatched());
    assertWaitsFor("[3, 4, 5]", decideRestart(List.of(2), DiskState.INTACT, STOPPED_INCARNATION));
  }

  @Test
  void ignoresASyncRecordAfterAProcessOnAnotherMachine() {
    assertWaitsFor(
        "[5]", decideRestart(List.of(2, 3, 4), DiskState.INTACT, STOPPED_INCARNATION + 1));
  }

  @Test
  void skipsTheProcessesThatOnlyWaited() {
    List<Integer> peerIds = List.of(2, 3, 4);
    long waitingIncarnation = WAITING_INCARNATIONS[0];
    assertThat(decideRestart(peerIds, DiskState.INTACT, STOPPED_INCARNATION, waitingIncarnation))
        .hasFieldOrPropertyWithValue("reason", new StartReason.SyncRecordMatched());
    assertWaitsFor(
        "[5]",
        decideRestart(peerIds, DiskState.INTACT, STOPPED_INCARNATION + 1, waitingIncarnation));
    assertWaitsFor("[5]", decideRestart(peerIds, DiskState.INTACT, WAITING_INCARNATIONS));
  }

  private static void assertWaitsFor(String nodeIds, RecoveryDecision decision) {
    assertThat(decision)
        .isInstanceOfSatisfying(
            RecoveryDecision.Wait.class,
            wait -> assertThat(wait.reason()).contains("waiting for the nodes " + nodeIds));
  }

  private static RecoveryDecision decideRestart(
      List<Integer> answeringIds, DiskState diskState, long... metIncarnations) {
    ReplicaStatus status =
        new ReplicaStatus(
            ReplicaStatus.Phase.RECOVERING, POSITION.term(), POSITION, VOTERS, null, diskState);
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getLocalNodeId" -> 1;
                  case "getIncarnation" -> 20L;
                  case "listPreviousIncarnations" -> Longs.asList(metIncarnations);
                  case "listMemberIds", "listTargetIds" -> MEMBER_IDS;
                  case "getRetiredIds" -> Set.of();
                  case "getStoredPositions" -> Map.of();
                  case "findAwaitedNodes" -> Optional.empty();
                  case "readFloor" -> new CommitFloor(POSITION, 0, 0);
                  case "pollReplicas" -> Maps.toMap(answeringIds, _ -> status);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    CleanShutdown shutdown =
        new CleanShutdown(
            STOPPED_INCARNATION,
            POSITION.term(),
            POSITION,
            CleanShutdown.chooseConfirmingPeers(VOTERS, 1, PEER_IDS, Map.of()));
    return new RecoveryProtocol(
            -1,
            membership,
            new DiskVerifier(
                shutdown,
                DiskOrigin.ORIGINAL,
                new RecordedProcesses(
                    List.of(STOPPED_INCARNATION), Longs.asList(WAITING_INCARNATIONS))))
        .decide(status, RecoveryProtocol.GRACE_PERIOD);
  }
}
