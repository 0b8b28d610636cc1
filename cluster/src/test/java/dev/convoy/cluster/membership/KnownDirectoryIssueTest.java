package dev.convoy.cluster.membership;

import static dev.convoy.cluster.membership.UnidentifiedDirectoryTest.createWitness;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/** A known issue of the README. The test fails once it is gone. */
final class KnownDirectoryIssueTest {
  /** upgrades-6. The directory has no metadata replica, and so no registration nonces. */
  @Test
  void admitsAFirstReleaseDirectoryOfAnotherClusterWithACommonAddress() {
    Witness foreign = createWitness("a", "y", "z");
    assertThatCode(() -> createWitness("a", "b", "c").acceptGreeting(3, foreign.createGreeting(1)))
        .as("it is refused: remove its known issue from README.md")
        .doesNotThrowAnyException();
  }
}
