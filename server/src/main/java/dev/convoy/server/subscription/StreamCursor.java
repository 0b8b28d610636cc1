package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import dev.convoy.cluster.schema.SubscriptionPosition;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes whole transactions from a stream to an applier, and tracks the position after the last.
 */
final class StreamCursor {
  private static final int CHANGES_PER_CHECK = 4096;

  private final ChangeStream stream;
  private final ChangeApplier applier;
  private long lsn;
  private SubscriptionPosition.Commit lastCommit;
  private long changeCount;

  /** The message beyond the last {@code endLsn}. */
  private ChangeStream.@Nullable SizedMessage deferredMessage;

  StreamCursor(ChangeStream stream, ChangeApplier applier, SubscriptionPosition start) {
    this.stream = stream;
    this.applier = applier;
    lsn = start.lsn();
    lastCommit = start.lastCommit();
  }

  ChangeApplier getApplier() {
    return applier;
  }

  long getLsn() {
    return lsn;
  }

  /** A replay cannot show that the source still has a schema change, so that hides the commit. */
  SubscriptionPosition.Commit getLastCommit() {
    if (applier.getSchema().removeAlterationFlag()) {
      lastCommit = new SubscriptionPosition.Commit(lsn - 1, lastCommit.timeMillis(), List.of());
    }
    return lastCommit;
  }

  /** Returns the number of row changes since the last call. */
  long removeChangeCount() {
    long count = changeCount;
    changeCount = 0;
    return count;
  }

  /**
   * Applies the next transaction or keepalive, if one begins within {@code timeout}. A transaction
   * that committed at or above {@code endLsn} moves the position to {@code endLsn}, and is left for
   * the next call.
   *
   * @param waitCheck runs periodically inside a transaction, and ends the wait by throwing
   */
  void applyTransaction(long endLsn, Duration timeout, Runnable waitCheck)
      throws InterruptedException {
    SourceMessage.Begin transaction = null;
    while (true) {
      ChangeStream.SizedMessage next =
          deferredMessage != null ? deferredMessage : stream.pollMessage(timeout);
      deferredMessage = null;
      if (next == null) {
        if (transaction == null) {
          return;
        }
        waitCheck.run();
        continue;
      }
      switch (next.message()) {
        case SourceMessage.Begin begin when begin.commitLsn() >= endLsn -> {
          lsn = endLsn;
          deferredMessage = next;
          return;
        }
        case SourceMessage.Keepalive keepalive when keepalive.lsn() > endLsn -> {
          lsn = endLsn;
          deferredMessage = next;
          return;
        }
        case SourceMessage.Begin begin -> {
          transaction = begin;
          applier.getSchema().beginTransaction(begin);
          long commitLsn = begin.commitLsn();
          lastCommit = stream.identifyCommit(begin);
          Preconditions.checkState(
              commitLsn >= lsn,
              "the source has repeated the commit at %s after %s",
              commitLsn,
              lsn);
        }
        case SourceMessage.Relation relation ->
            applier.describeRelation(relation, requireNonNull(transaction));
        case SourceMessage.RowChange change -> {
          applier.addChange(change, next.byteCount(), requireNonNull(transaction));
          if (++changeCount % CHANGES_PER_CHECK == 0) {
            waitCheck.run();
          }
        }
        case SourceMessage.OversizedChange change ->
            applier.refuseChange(change, next.byteCount(), requireNonNull(transaction));
        case SourceMessage.Truncate truncate ->
            applier.truncateTables(truncate.oids(), requireNonNull(transaction));
        case SourceMessage.Commit commit -> {
          lsn = commit.endLsn();
          return;
        }
        case SourceMessage.Keepalive keepalive -> {
          lsn = keepalive.lsn();
          return;
        }
      }
    }
  }
}
