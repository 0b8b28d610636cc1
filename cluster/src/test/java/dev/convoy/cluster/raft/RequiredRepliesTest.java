package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequiredRepliesTest {
  private static final Set<Integer> OLD_MEMBER_IDS = Set.of(1, 2, 3);

  private static ReplicaStatus createAbsentReply(Integer... memberIds) {
    return new ReplicaStatus(
        ReplicaStatus.Phase.ABSENT, 0, LogPosition.START, List.of(memberIds), null);
  }

  @Test
  void requiresTheSuccessorsOfAMemberThatDeletedItsReplica() {
    assertThat(RecoveryGate.listRequiredIds(OLD_MEMBER_IDS, Map.of(3, createAbsentReply(1, 2, 5))))
        .containsExactly(1, 2, 3, 5);
    assertThat(
            RecoveryGate.listRequiredIds(
                OLD_MEMBER_IDS,
                Map.of(3, createAbsentReply(1, 2, 5), 5, createAbsentReply(1, 2, 4))))
        .containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void ignoresTheNodesThatOnlyAnOlderLogOrANonMemberNames() {
    ReplicaStatus olderLog =
        new ReplicaStatus(
            ReplicaStatus.Phase.RECOVERING, 1, new LogPosition(1, 1), List.of(1, 2, 4), null);
    assertThat(
            RecoveryGate.listRequiredIds(
                OLD_MEMBER_IDS, Map.of(1, olderLog, 4, createAbsentReply(1, 2, 6))))
        .containsExactly(1, 2, 3);
  }
}
