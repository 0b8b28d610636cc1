package dev.convoy.distributed.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaLoadsTest {
  private static final List<int[]> CANDIDATES = List.of(new int[] {1, 2, 3}, new int[] {4, 5, 6});
  private static final long MILLISECOND = 1_000_000;

  private final ReplicaLoads loads = new ReplicaLoads();
  private long nextAttemptId;

  @Test
  void spreadsConcurrentQueriesOverEqualReplicas() {
    assertThat(assignFirstShard(6, 0, 0)).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);
  }

  @Test
  void givesFastReplicasSecondQueryBeforeSlowReplicaGetsOne() {
    recordCpuMillis(0, Map.of(1, 50L, 2, 20L, 3, 20L));

    assertThat(assignFirstShard(4, 0, 0)).containsExactlyInAnyOrder(2, 2, 3, 3);
    assertThat(assignFirstShard(1, 0, 0)).containsExactly(1);
  }

  @Test
  void returnsToSlowReplicaThatHasNoRecentSample() {
    recordCpuMillis(0, Map.of(1, 50L, 2, 20L, 3, 20L));

    assertThat(assignFirstShard(3, 0, 2 * ReplicaLoads.SLOWNESS_DECAY_NANOS))
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void assumesThatReturningReplicaIsSlow() {
    for (int i = 0; i <= ReplicaLoads.ABSENCE_QUERY_COUNT; i++) {
      loads.assignReplicas(nextAttemptId, 0, List.of(new int[] {2, 3}), 0);
      loads.completeQuery(nextAttemptId++, Map.of(), 0);
    }

    assertThat(assignFirstShard(6, 0, 0)).containsOnly(2, 3);
  }

  @Test
  void keepsShortQueriesAwayFromLongOne() {
    recordCpuMillis(7, Map.of(1, 200L, 2, 200L, 3, 200L));

    int busyNodeId = assignFirstShard(1, 7, 0).getFirst();

    assertThat(assignFirstShard(10, 0, 0)).doesNotContain(busyNodeId);
  }

  @Test
  void forgetsQueryWhoseCoordinatorNeverReleasesIt() {
    recordCpuMillis(7, Map.of(1, 200L, 2, 200L, 3, 200L));
    assignFirstShard(1, 7, 0);

    assertThat(assignFirstShard(3, 0, ReplicaLoads.LEASE_NANOS)).containsExactlyInAnyOrder(1, 2, 3);
  }

  private List<Integer> assignFirstShard(int queryCount, int shapeHash, long now) {
    List<Integer> nodeIds = new ArrayList<>();
    for (int i = 0; i < queryCount; i++) {
      nodeIds.add(loads.assignReplicas(nextAttemptId++, shapeHash, CANDIDATES, now)[0]);
    }
    return nodeIds;
  }

  private void recordCpuMillis(int shapeHash, Map<Integer, Long> millisByNode) {
    Map<Integer, Long> nanosByNode = new HashMap<>();
    millisByNode.forEach((nodeId, millis) -> nanosByNode.put(nodeId, millis * MILLISECOND));
    for (int i = 0; i < 100; i++) {
      long attemptId = nextAttemptId++;
      loads.assignReplicas(attemptId, shapeHash, CANDIDATES, 0);
      loads.completeQuery(attemptId, nanosByNode, 0);
    }
  }
}
