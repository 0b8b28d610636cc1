package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class OutcomeArchiveTest {
  private static final int SHARD_COUNT = 64;
  private static final int SHARD_CAPACITY = 1024;
  private static final int RECENT_COUNT = 512;
  private static final int COMMIT_COUNT = 3000;

  private final CommitLog commitLog = new CommitLog();
  private final OutcomeArchive archive = new OutcomeArchive(commitLog);

  @BeforeEach
  void addShards() {
    commitLog.initializeShards(ShardMap.createInitial(SHARD_COUNT));
  }

  @Test
  void keepsAnEarlyPrepareThatCommitsAfterManyOthers() {
    LongStream.rangeClosed(2, COMMIT_COUNT).forEach(this::commitPrepare);
    resolveAndRelease();
    commitPrepare(1);
    resolveAndRelease();

    assertThat(archive.capture().entries().get(0)).hasSize(SHARD_CAPACITY + RECENT_COUNT);
    assertThat(listSurvivingVersions(1)).containsExactly((long) COMMIT_COUNT);
  }

  @Test
  void keepsEveryUnresolvedCommit() {
    LongStream.rangeClosed(1, COMMIT_COUNT).forEach(this::commitPrepare);
    assertThat(archive.hasReleasableEntry(0, COMMIT_COUNT)).isFalse();
    archive.releaseEntries(0, COMMIT_COUNT);

    assertThat(listSurvivingVersions(COMMIT_COUNT - 1)).hasSize(COMMIT_COUNT - 1);
  }

  @Test
  void keepsTheLatestCommitsForASurvivorThatCannotReport() {
    LongStream.rangeClosed(1, COMMIT_COUNT).forEach(this::commitPrepare);
    resolveAndRelease();

    assertThat(listSurvivingVersions(COMMIT_COUNT - 1))
        .contains(COMMIT_COUNT - RECENT_COUNT + 1L)
        .endsWith(COMMIT_COUNT - 1L);
  }

  /** The shard preserves the rows of such a commit: see {@code PreservedRowsTest}. */
  @Test
  void omitsACommitBetweenManyThatTheSurvivorHasNotReported() {
    LongStream.rangeClosed(1, COMMIT_COUNT).forEach(this::commitPrepare);
    resolveAndRelease();

    assertThat(listSurvivingVersions(COMMIT_COUNT / 2)).doesNotContain(COMMIT_COUNT / 2L);
  }

  @Test
  void keepsTheUnresolvedCommitsOfASnapshotWithoutAnArchive() {
    commitPrepare(1);
    archive.restore(null);
    commitPrepare(2);

    assertThat(listSurvivingVersions(1)).containsExactly(1L);
  }

  /** The first commit may have a lost prepare, so the shard only preserves its rows. */
  @Test
  void omitsACommitIfThatSnapshotAlsoHasALostOne() {
    commitPrepare(1);
    commitPrepare(3);
    archive.restore(null);

    assertThat(listSurvivingVersions(1)).isEmpty();
  }

  @Test
  void ignoresASurvivingLogThatIsReportedWithoutAPendingLoss() {
    commitPrepare(2);
    archive.retainSurvivors(0, new LogPosition(1, 1));

    assertThat(listSurvivingVersions(2)).containsExactly(1L);
  }

  private void commitPrepare(long prepareIndex) {
    CommitRequest request =
        new CommitRequest(
            new TransactionId(1, prepareIndex),
            List.of(new CommitRequest.Participant(0, new LogPosition(1, prepareIndex), 0)),
            List.of(),
            List.of());
    commitLog.commit(request, List.of(), 0);
    archive.addCommit(request);
  }

  /** A majority resolves all commits, and one replica reports none. */
  private void resolveAndRelease() {
    MetadataCommand.ShardProgress progress =
        new MetadataCommand.ShardProgress(0, LogPosition.START, commitLog.getVersion(), 0);
    commitLog.recordProgress(new MetadataCommand.RecordProgress(0, List.of(progress)), 0);
    assertThat(archive.hasReleasableEntry(0, 0)).isTrue();
    archive.releaseEntries(0, 0);
    assertThat(archive.hasReleasableEntry(0, 0)).isFalse();
  }

  private List<Long> listSurvivingVersions(long endIndex) {
    commitLog.acceptLoss(List.of(0), 0);
    archive.retainSurvivors(0, new LogPosition(1, endIndex));
    return archive.findSurvivors(0).orElseThrow().stream().map(Outcome::version).toList();
  }
}
