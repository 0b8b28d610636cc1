package dev.convoy.distributed.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaLoadsTest {
  private static final List<int[]> CANDIDATES = List.of(new int[] {1, 2, 3}, new int[] {4, 5, 6});
  private static final int SCHEDULER_ID = 9;
  private static final long MILLISECOND = 1_000_000;

  private List<Set<Integer>> zones = List.of();
  private final ReplicaLoads loads = new ReplicaLoads(SCHEDULER_ID, () -> zones);
  private final Map<Integer, Long> millisByShape = new HashMap<>();
  private long nextQueryId;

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

    assertThat(assignFirstShard(3, 0, 2 * NodeLoad.SLOWNESS_DECAY_NANOS))
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void avoidsReplicaThatIsUsuallyFastButOftenStalls() {
    for (int i = 0; i < 100; i++) {
      long millis = i % 5 == 0 ? 100 : 3;
      loads.recordSpeeds(
          Map.of(1, millis * MILLISECOND, 2, 3 * MILLISECOND, 3, 3 * MILLISECOND), 0);
    }

    assertThat(assignFirstShard(4, 0, 0)).containsExactlyInAnyOrder(2, 2, 3, 3);
    assertThat(assignFirstShard(3, 0, 2 * NodeLoad.SLOWNESS_DECAY_NANOS))
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void prefersReplicaThatHasHadTimeForItsQuery() {
    loads.addQuery(-1, new int[] {1}, new ReplicaLoads.Work(30 * MILLISECOND, false), 0);
    loads.addQuery(-2, new int[] {2, 3}, getWork(0), 100 * MILLISECOND);

    assertThat(assignFirstShard(1, 0, 100 * MILLISECOND)).containsExactly(1);
  }

  @Test
  void returningReplicaTakesOneLightQueryAtATimeUntilItIsFast() {
    recordCpuMillis(7, Map.of(1, 100L, 2, 100L, 3, 100L));
    recordCpuMillis(8, Map.of(1, 5L, 2, 5L, 3, 5L));
    for (int i = 0; i <= NodeLoad.ABSENCE_QUERY_COUNT; i++) {
      loads.selectReplicas(
          -1, new ReplicaCandidates(List.of(new int[] {2, 3}), false), getWork(0), 0);
    }
    assertThat(assignFirstShard(6, 7, 0)).containsOnly(2, 3);
    assertThat(assignFirstShard(6, 8, 0)).containsOnlyOnce(1);

    recordCpuMillis(8, Map.of(1, 5L, 2, 5L, 3, 5L));
    assertThat(assignFirstShard(2, 7, 0)).containsOnly(1);
  }

  @Test
  void choosesFastestIdleNodeAsRelay() {
    recordCpuMillis(0, Map.of(1, 90L, 2, 20L, 3, 25L));
    int[] nodeIds = {1, 2, 3};
    assertThat(loads.addQuery(0, nodeIds, getWork(0), 0)).isEqualTo(2);
    loads.addQuery(1, new int[] {2}, getWork(0), 0);
    assertThat(loads.addQuery(2, nodeIds, getWork(0), 0)).isEqualTo(3);
  }

  @Test
  void prefersOtherReplicasToSchedulerNode() {
    for (int i = 0; i < 3; i++) {
      ReplicaCandidates candidates =
          new ReplicaCandidates(List.of(new int[] {SCHEDULER_ID, 2}), false);
      assertThat(loads.selectReplicas(i, candidates, getWork(0), 0)).containsExactly(2);
    }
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

    assertThat(assignFirstShard(3, 0, ReplicaLoads.ASSIGNMENT_NANOS))
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void keepsEachQueryInOneZoneAndUsesAllZones() {
    zones = List.of(Set.of(1, 5), Set.of(2, 6), Set.of(3, 4));
    assertThat(List.of(assignQuery(), assignQuery(), assignQuery()))
        .containsExactlyInAnyOrderElementsOf(zones);
  }

  @Test
  void leavesZoneWhoseReplicaWouldDelayQuery() {
    zones = List.of(Set.of(1, 5), Set.of(2, 6), Set.of(3, 4));
    loads.addQuery(-1, new int[] {2, 3, 5, 6}, new ReplicaLoads.Work(100 * MILLISECOND, false), 0);
    assertThat(assignQuery()).containsExactlyInAnyOrder(1, 4);
  }

  private Set<Integer> assignQuery() {
    int[] chosen =
        loads.selectReplicas(nextQueryId, new ReplicaCandidates(CANDIDATES, false), getWork(0), 0);
    loads.addQuery(nextQueryId++, chosen, getWork(0), 0);
    return Set.copyOf(Ints.asList(chosen));
  }

  private List<Integer> assignFirstShard(int queryCount, int shapeHash, long now) {
    List<Integer> nodeIds = new ArrayList<>();
    for (int i = 0; i < queryCount; i++) {
      ReplicaLoads.Work work = getWork(shapeHash);
      int[] chosen =
          loads.selectReplicas(nextQueryId, new ReplicaCandidates(CANDIDATES, false), work, now);
      loads.addQuery(nextQueryId++, chosen, work, now);
      nodeIds.add(chosen[0]);
    }
    return nodeIds;
  }

  private void recordCpuMillis(int shapeHash, Map<Integer, Long> millisByNode) {
    Map<Integer, Long> nanosByNode = new HashMap<>();
    millisByNode.forEach((nodeId, millis) -> nanosByNode.put(nodeId, millis * MILLISECOND));
    for (int i = 0; i < 100; i++) {
      loads.recordSpeeds(nanosByNode, 0);
    }
    millisByShape.put(shapeHash, millisByNode.get(2));
  }

  private ReplicaLoads.Work getWork(int shapeHash) {
    return new ReplicaLoads.Work(millisByShape.getOrDefault(shapeHash, 20L) * MILLISECOND, false);
  }
}
