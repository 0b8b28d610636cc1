package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.TransactionId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The known issue leads-19 of the README. The last assertion is expected to fail. */
final class KnownArchiveIssueTest {
  private static final int SHARD_COUNT = 64;
  private static final int COMMIT_COUNT = 2000;

  /** The survivor's log ends at entry 1, which is the prepare of only the last commit. */
  @Test
  void forgetsASurvivingCommitAfterManyOthers() {
    OutcomeArchive archive = new OutcomeArchive();
    for (int version = 1; version <= COMMIT_COUNT; version++) {
      LogPosition position = new LogPosition(1, version == COMMIT_COUNT ? 1 : 1 + version);
      archive.addCommit(
          new CommitRequest(
              new TransactionId(1, version),
              List.of(new CommitRequest.Participant(0, position, 0)),
              List.of(),
              List.of()),
          version,
          SHARD_COUNT);
    }
    archive.retainSurvivors(0, new LogPosition(1, 1));
    assertThatThrownBy(
            () -> assertThat(archive.listSurvivors(0, COMMIT_COUNT)).hasSize(1),
            "it passes: remove its known issue from README.md")
        .isInstanceOf(AssertionError.class);
  }
}
