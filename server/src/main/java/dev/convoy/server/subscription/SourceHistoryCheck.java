package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Detects a source that was restored from a disk snapshot, which keeps its slot and its system
 * identifier, or replaced by a standby. The log below the slot's confirmed LSN is the applied one,
 * unless the slot was created again. From there to the applied LSN, it is the applied one if it has
 * the same last commit.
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
    SubscriptionPosition.Server previous = position.server();
    SubscriptionPosition.Server current = slot.readServer();
    if (relationIds.isEmpty()
        || (previous != null && previous.startTimeMicros() == current.startTimeMicros())) {
      return;
    }
    if (previous != null
        && previous.timeline() != 0
        && current.timeline() != 0
        && previous.timeline() != current.timeline()) {
      requireAncestor(previous.timeline(), current.timeline());
      return;
    }
    long confirmedLsn = slot.readConfirmedLsn();
    if (confirmedLsn >= position.lsn()) {
      return;
    }
    SubscriptionPosition.Commit commit = position.lastCommit();
    if (confirmedLsn <= commit.lsn()) {
      if (commit.publicationNames().isEmpty()) {
        throw new CopyRequiredException(
            relationIds, "the source has not recorded the end of a copy or a schema change");
      }
      requireFirstCommit(
          commit.publicationNames(), commit.lsn(), commit.lsn() + 1, Optional.of(commit));
    }
    requireFirstCommit(
        slot.source().publicationNames(), commit.lsn() + 1, position.lsn(), Optional.empty());
    if (confirmedLsn > commit.lsn()
        && (previous == null
            ? !isSameServer(slot, position)
            : previous.slotRestartLsn() != current.slotRestartLsn())) {
      throw new CopyRequiredException(
          relationIds, "the source has restarted, and its slot may be another one");
    }
  }

  /**
   * Returns whether the source has run without a restart since {@code position}. Unless that names
   * its server, it must have been a primary since before the last commit, and the time of a
   * promotion is unknown.
   */
  static boolean isSameServer(ReplicationSlot slot, SubscriptionPosition position) {
    SubscriptionPosition.Server server = slot.readServer();
    if (position.server() != null) {
      return position.server().startTimeMicros() == server.startTimeMicros();
    }
    return TimeUnit.MICROSECONDS.toMillis(server.startTimeMicros())
            < position.lastCommit().timeMillis()
        && (server.timeline() == 1
            || slot.connection()
                .queryTexts("SELECT pg_last_wal_replay_lsn() IS NULL")
                .contains("t"));
  }

  /** Raises 55000 unless {@code timeline} has the log of {@code ancestor} up to the position. */
  private void requireAncestor(long ancestor, long timeline) {
    String history = "";
    if (timeline > ancestor) {
      try (SourceConnection connection = SourceConnection.open(slot.source(), true)) {
        history =
            connection
                .queryRows("TIMELINE_HISTORY " + timeline, row -> row.getString(2))
                .getFirst();
      }
    }
    Matcher branch = Pattern.compile("(?m)^" + ancestor + "\\t(\\S+)").matcher(history);
    if (!branch.find() || SourceConnection.parseLsn(branch.group(1)) < position.lsn()) {
      throw ReplicationSlot.createGapFailure(
          "the source's timeline %s lacks the log of timeline %s up to the applied LSN %s: the source has failed over or was restored"
              .formatted(timeline, ancestor, SubscriptionPosition.formatLsn(position.lsn())));
    }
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
