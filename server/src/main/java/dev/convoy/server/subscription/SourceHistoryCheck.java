package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Detects a source that was restored from a disk snapshot, which keeps its slot and its system
 * identifier. The log below the slot's confirmed LSN is the applied one. From there to the applied
 * LSN, it is the applied one if it has the same last commit.
 *
 * @param waitCheck runs while a stream is awaited, and ends the wait by throwing
 */
record SourceHistoryCheck(
    ReplicationSlot slot, SubscriptionPosition position, Consumer<ChangeStream> waitCheck) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /**
   * Raises 55000 for another log, and requests a copy of {@code relationIds} if that is
   * undecidable.
   */
  void requireSameHistory(Set<Long> relationIds) throws InterruptedException {
    slot.requireChangesFrom(position.lsn());
    long confirmedLsn = slot.readConfirmedLsn();
    if (relationIds.isEmpty() || confirmedLsn >= position.lsn()) {
      return;
    }
    SubscriptionPosition.Commit commit = position.lastCommit();
    if (confirmedLsn <= commit.lsn()) {
      if (commit.publicationNames().isEmpty()) {
        throw new CopyRequiredException(
            relationIds, "the source has not recorded the end of the copy");
      }
      requireFirstCommit(
          commit.publicationNames(), commit.lsn(), commit.lsn() + 1, Optional.of(commit));
    }
    requireFirstCommit(
        slot.source().publicationNames(), commit.lsn() + 1, position.lsn(), Optional.empty());
  }

  private void requireFirstCommit(
      List<String> publicationNames,
      long startLsn,
      long endLsn,
      Optional<SubscriptionPosition.Commit> expected)
      throws InterruptedException {
    Subscription.Source source = slot.source();
    ReplicationSlot replayedSlot =
        new ReplicationSlot(
            slot.connection(),
            new Subscription.Source(
                source.connection(),
                source.databaseId(),
                publicationNames,
                source.slotName(),
                source.textColumnNames()));
    try (ChangeStream stream = ChangeStream.openReplay(replayedSlot, position.lsn(), startLsn)) {
      if (!readFirstCommit(stream, endLsn).equals(expected)) {
        throw ReplicationSlot.createGapFailure(
            "the source's commits below LSN %s differ from the applied ones: the source was restored to an earlier state"
                .formatted(SubscriptionPosition.formatLsn(position.lsn())));
      }
    }
  }

  private Optional<SubscriptionPosition.Commit> readFirstCommit(ChangeStream stream, long endLsn)
      throws InterruptedException {
    while (true) {
      ChangeStream.SizedMessage next = stream.pollMessage(POLL_TIMEOUT);
      switch (next == null ? null : next.message()) {
        case SourceMessage.Begin begin -> {
          return begin.commitLsn() < endLsn
              ? Optional.of(stream.identifyCommit(begin))
              : Optional.empty();
        }
        case SourceMessage.Keepalive keepalive when keepalive.lsn() >= endLsn -> {
          return Optional.empty();
        }
        case null, default -> waitCheck.accept(stream);
      }
    }
  }
}
