package dev.convoy.server.subscription;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Delays a read of the source's catalog until it can show the DDL of the streamed transactions. The
 * stream has a commit once it is flushed, but other sessions see it only after its wait for a
 * synchronous standby.
 */
final class CommitVisibility {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_TRANSACTION_COUNT = 100_000;

  /** A condition on a row of pg_locks. */
  static final String IS_DDL_LOCK =
      """
      locktype = 'object' OR locktype = 'relation' AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
        AND (mode <> 'RowExclusiveLock' OR relation < 16384)
      """;

  private final SourceConnection connection;
  private final List<Long> transactionIds = new ArrayList<>();

  /** A streamed transaction that may have run DDL is still invisible. */
  static final class PendingCommitException extends RuntimeException {}

  CommitVisibility(SourceConnection connection) {
    this.connection = connection;
  }

  void addTransaction(long transactionId) {
    if (transactionIds.size() >= MAX_TRANSACTION_COUNT) {
      requireVisibleDefinitions();
    }
    transactionIds.add(transactionId);
  }

  /** Raises {@link PendingCommitException} after {@link #TIMEOUT}. */
  void requireVisibleDefinitions() {
    Stopwatch age = Stopwatch.createStarted();
    while (hasInvisibleDefinitions()) {
      if (age.elapsed().compareTo(TIMEOUT) > 0) {
        throw new PendingCommitException();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /**
   * A transaction keeps its locks until it is visible. One that has only written rows does not
   * count, because it may be waiting for this subscriber.
   */
  boolean hasInvisibleDefinitions() {
    if (!transactionIds.isEmpty()) {
      transactionIds.removeIf(
          SourceSnapshot.parseText(connection.queryTexts("SELECT pg_current_snapshot()").getFirst())
              ::isVisible);
    }
    if (!transactionIds.isEmpty()) {
      transactionIds.retainAll(
          connection.queryRows(
              """
              WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
              SELECT transactionid::text FROM held WHERE locktype = 'transactionid' AND virtualtransaction IN (
                SELECT virtualtransaction FROM held WHERE %s)
              """
                  .formatted(IS_DDL_LOCK),
              row -> row.getLong(1)));
    }
    return !transactionIds.isEmpty();
  }
}
