package dev.convoy.cluster.membership;

import static dev.convoy.cluster.membership.UnidentifiedDirectoryTest.createWitness;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/** A known issue of the README. The test fails once it is gone. */
final class KnownDirectoryIssueTest {
  /** upgrades-6. */
  @Test
  void admitsAFirstReleaseDirectoryOfAnotherClusterWithACommonAddress() {
    Witness foreign = createWitness("a", "y", "z");
    assertThatCode(() -> createWitness("a", "b", "c").acceptGreeting(3, foreign.createGreeting(1)))
        .as("it is refused: remove its known issue from README.md")
        .doesNotThrowAnyException();
  }

  /** repairs-6. Node 3 has registered the address z, and restarts with its old topology. */
  @Test
  void refusesItsOwnFirstReleaseDirectoryAfterAllAddressesHaveChanged() {
    Witness restarted = createWitness("a", "b", "c");
    assertThatCode(
            () -> createWitness("x", "y", "z").acceptGreeting(3, restarted.createGreeting(1)))
        .as("it is admitted: remove its known issue from README.md")
        .hasMessageContaining("different clusters");
  }
}
