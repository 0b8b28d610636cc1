package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.raft.ReplicaStatus.Phase;
import dev.convoy.types.SqlException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class RecoveryGateTest {
  private final SqlException failure = Futures.createUnavailable("timeout");

  /** Node 3 has ten entries, and has failed to send a file. */
  @Test
  void excludesFailedPeerOnlyIfIntactPeerIsAsCurrent() {
    assertThat(excludeFailedPeer(createStatus(Phase.CURRENT, 10))).containsOnlyKeys(1);
    assertThatThrownBy(() -> excludeFailedPeer(createStatus(Phase.CURRENT, 9))).isSameAs(failure);
    assertThatThrownBy(() -> excludeFailedPeer(createStatus(Phase.DAMAGED, 10))).isSameAs(failure);
  }

  @Test
  void prefersHealthyPeerToStalledPeerWithSameLog() {
    ReplicaStatus stalled = createStatus(Phase.STALLED, 10);
    ReplicaStatus healthy = createStatus(Phase.CURRENT, 10);
    assertThat(findSourceId(stalled, healthy)).isEqualTo(2);
    assertThat(findSourceId(healthy, stalled)).isEqualTo(1);
  }

  private static int findSourceId(ReplicaStatus firstPeer, ReplicaStatus secondPeer) {
    return RecoveryGate.findSource(new TreeMap<>(Map.of(1, firstPeer, 2, secondPeer)))
        .orElseThrow()
        .getKey();
  }

  private Map<Integer, ReplicaStatus> excludeFailedPeer(ReplicaStatus otherPeer) {
    Map<Integer, ReplicaStatus> replies =
        new HashMap<>(Map.of(1, otherPeer, 3, createStatus(Phase.CURRENT, 10)));
    RecoveryGate.excludeFailedPeers(replies, Map.of(3, failure));
    return replies;
  }

  private static ReplicaStatus createStatus(Phase phase, long lastIndex) {
    return new ReplicaStatus(phase, 1, new LogPosition(1, lastIndex), Voters.NONE, null);
  }
}
