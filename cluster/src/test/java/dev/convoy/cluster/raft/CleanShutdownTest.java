package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Process 10 of node 1 has stopped cleanly with the confirming peer 2, which runs. Node 3 is
 * silent.
 */
final class CleanShutdownTest {
  private static final long TERM = 7;
  private static final LogPosition POSITION = new LogPosition(TERM, 10);
  private static final List<Integer> MEMBER_IDS = List.of(1, 2, 3);

  /** Process 11 has only waited in its gate. Process 12 may have started the replica. */
  @ParameterizedTest
  @CsvSource({
    "ORIGINAL, 0, false, 10, true",
    "ORIGINAL, 0, false, 10 11, true",
    "ORIGINAL, 0, false, 10 12, false",
    "ORIGINAL, 0, false, 10 12 11, false",
    "ORIGINAL, 0, false, 11, false",
    "ORIGINAL, 1, false, 10, false",
    "ORIGINAL, 0, true, 10, false",
    "COPY, 0, false, 10, false",
    "UNKNOWN, 0, false, 10, false"
  })
  void startsAShardWithoutAFenceOnlyIfNoLaterProcessCanHaveRunIt(
      DiskOrigin origin,
      long floorEra,
      boolean isLossPending,
      String metIncarnations,
      boolean isStartExpected) {
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getLocalNodeId" -> 1;
                  case "getIncarnation" -> 20L;
                  case "listPreviousIncarnations" ->
                      Stream.of(metIncarnations.split(" ")).map(Long::valueOf).toList();
                  case "listMemberIds", "listTargetIds" -> MEMBER_IDS;
                  case "getRetiredIds" -> Set.of();
                  case "getStoredPositions" -> Map.of();
                  case "readFloor" ->
                      new CommitFloor(POSITION, floorEra, isLossPending ? Long.MAX_VALUE : 0);
                  case "pollReplicas" -> Map.of(2, createStatus(ReplicaStatus.Phase.CURRENT));
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    CleanShutdown shutdown =
        new CleanShutdown(10, TERM, POSITION, List.of(2)).withWaitingIncarnation(11);
    RecoveryDecision decision =
        new RecoveryProtocol(
                0, membership, new DiskVerifier(shutdown, origin, RecordedProcesses.NONE))
            .decide(createStatus(ReplicaStatus.Phase.RECOVERING), Duration.ZERO);
    assertThat(decision instanceof RecoveryDecision.Start).isEqualTo(isStartExpected);
  }

  private static ReplicaStatus createStatus(ReplicaStatus.Phase phase) {
    return new ReplicaStatus(phase, TERM, POSITION, new Voters(List.of(MEMBER_IDS)), null);
  }
}
