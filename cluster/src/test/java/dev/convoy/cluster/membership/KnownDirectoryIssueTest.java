package dev.convoy.cluster.membership;

import static dev.convoy.cluster.membership.UnidentifiedDirectoryTest.createWitness;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.convoy.cluster.placement.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Known issues of the README. Each test fails once its issue is gone. */
final class KnownDirectoryIssueTest {
  /** upgrades-6. The directory has no metadata replica, and so no registration nonces. */
  @Test
  void admitsAFirstReleaseDirectoryOfAnotherClusterWithACommonAddress() {
    Witness foreign = createWitness("a", "y", "z");
    assertThatCode(() -> createWitness("a", "b", "c").acceptGreeting(3, foreign.createGreeting(1)))
        .as("it is refused: remove its known issue from README.md")
        .doesNotThrowAnyException();
  }

  /** nonces-3. Member 1 runs on the directory of a cluster with equal node ids and a leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void adoptsTheIdOfAForeignClusterThatHasALeader(int memberCount) {
    long foreignClusterId = 8;
    Topology topology = ForeignMemberTest.createTopology(memberCount, 4);
    Witness dataNode = ForeignMemberTest.createWitness(topology, Witness.Evidence.NONE);
    dataNode.acceptGreeting(1, ForeignMemberTest.createLeaderGreeting(topology, foreignClusterId));
    assertThat(dataNode.getKnowledge().clusterId())
        .as("it is refused: remove its known issue from README.md")
        .isEqualTo(foreignClusterId);
  }
}
