package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Shows a known issue of README.md in the plan, and fails once it is gone. */
class KnownDisjunctionIssueTest {
  @Test
  void comparesPairsForACastBesideAnotherKey() {
    assertThat(
            DisjunctiveKeysTest.comparesPairs(
                DisjunctiveKeysTest.createKeyedJoin("s.status::integer")))
        .as("bounds-4 passes: make it a regular test, and remove its known issue from README.md")
        .isTrue();
  }
}
