package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends the transactions of the live load. As a loader would, it repeats each one until its commit
 * is acknowledged, which also settles an unknown outcome.
 */
final class ChangeSender implements WriteSender {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  /**
   * The SQLSTATE classes of a lost connection, a conflict, exhausted resources and an unavailable
   * node.
   */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("(08|40|53|55|57|58|72)...");

  private final DriverPart part;
  private final ChangeForm form;
  private final ChangeShape shape;
  private final ConnectionPool pool;
  private final ChangeGenerator generator;
  private final NavigableSet<Long> uncommittedInsertIndexes = new TreeSet<>();
  private long nextInsertIndex;

  /**
   * First repeats the transactions of {@code ledger} that a killed driver left without an outcome.
   */
  ChangeSender(
      DataSet data,
      DriverPart part,
      ChangeForm form,
      ChangeShape shape,
      ConnectionPool pool,
      ChangeLedger ledger,
      RunRecorder recorder)
      throws SQLException, InterruptedException {
    this.part = part;
    this.form = form;
    this.shape = shape;
    this.pool = pool;
    generator = new ChangeGenerator(data, part);
    nextInsertIndex = ledger.getInsertCount(part);
    for (Event.ChangeIntent intent : ledger.listUnacknowledged()) {
      if (intent.part().equals(part)) {
        Transaction transaction = new Transaction(recorder, 0, intent.seed());
        transaction.intent = intent;
        transaction.mayHaveCommitted = true;
        var _ = transaction.commitWithRetries();
      }
    }
  }

  @Override
  public Callable<Event.Timing> createTask(RunRecorder recorder, double arrivalSeconds, long seed) {
    return () ->
        recorder.logTiming(
            Event.Timing.CHANGE_KIND,
            arrivalSeconds,
            new Transaction(recorder, arrivalSeconds, seed)::commitWithRetries);
  }

  @Override
  public long getEndId() {
    return generator.getEndId(getCommittedInsertCount());
  }

  private synchronized long getCommittedInsertCount() {
    return uncommittedInsertIndexes.isEmpty() ? nextInsertIndex : uncommittedInsertIndexes.first();
  }

  /**
   * Runs once the transaction has a connection, so that one which is never sent leaves no gap among
   * the inserts.
   */
  private synchronized Event.ChangeIntent logIntent(RunRecorder recorder, long seed) {
    Event.ChangeIntent intent =
        new Event.ChangeIntent(
            seed,
            shape,
            part,
            nextInsertIndex,
            getCommittedInsertCount(),
            recorder.getObservedVersion());
    recorder.appendEvent(intent);
    nextInsertIndex = intent.getEndInsertIndex();
    if (nextInsertIndex > intent.firstInsertIndex()) {
      uncommittedInsertIndexes.add(intent.firstInsertIndex());
    }
    return intent;
  }

  private synchronized void recordCommit(Event.ChangeIntent intent) {
    if (intent.getEndInsertIndex() > intent.firstInsertIndex()) {
      uncommittedInsertIndexes.remove(intent.firstInsertIndex());
    }
  }

  private final class Transaction {
    private final RunRecorder recorder;
    private final double arrivalSeconds;
    private final long seed;
    private final long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    private Event.@Nullable ChangeIntent intent;
    private boolean mayHaveCommitted;
    private int attemptCount;

    Transaction(RunRecorder recorder, double arrivalSeconds, long seed) {
      this.recorder = recorder;
      this.arrivalSeconds = arrivalSeconds;
      this.seed = seed;
    }

    Event.Timing commitWithRetries() throws SQLException, InterruptedException {
      while (true) {
        try {
          return pool.runOperation(this::commitOnConnection);
        } catch (SQLException failure) {
          // A transaction that has waited out the pool's timeout is dropped, which bounds the
          // backlog.
          if ((intent == null && failure instanceof SQLTimeoutException) || !canRetry(failure)) {
            throw failure;
          }
          Thread.sleep(RETRY_DELAY);
        }
      }
    }

    private boolean canRetry(SQLException failure) {
      return TRANSIENT_STATE.matcher(String.valueOf(failure.getSQLState())).matches()
          && System.nanoTime() - deadline < 0;
    }

    /**
     * Keeps a usable connection for the retries, which would otherwise queue behind the backlog.
     */
    private Event.Timing commitOnConnection(Connection connection)
        throws SQLException, InterruptedException {
      if (intent == null) {
        intent = logIntent(recorder, seed);
      }
      while (true) {
        try {
          return commitOnce(connection, intent);
        } catch (SQLException failure) {
          if (!connection.isClosed() && !connection.getAutoCommit()) {
            connection.rollback();
            connection.setAutoCommit(true);
          }
          if (connection.isClosed() || !canRetry(failure)) {
            throw failure;
          }
          if (!failure.getSQLState().startsWith("40")) {
            Thread.sleep(RETRY_DELAY);
          }
        }
      }
    }

    private Event.Timing commitOnce(Connection connection, Event.ChangeIntent sentIntent)
        throws SQLException {
      attemptCount++;
      boolean isVersionExact = !mayHaveCommitted;
      connection.setAutoCommit(false);
      long rowCount = form.sendChanges(connection, generator.createChanges(sentIntent));
      try {
        connection.commit();
      } catch (SQLException failure) {
        mayHaveCommitted |= Sql.isOutcomeUnknown(String.valueOf(failure.getSQLState()));
        throw failure;
      }
      mayHaveCommitted = true;
      connection.setAutoCommit(true);
      Event.Timing timing =
          recorder.createTiming(Event.Timing.CHANGE_KIND, arrivalSeconds, connection);
      // A transaction that changed no row has no version of its own.
      long version =
          rowCount > 0 ? timing.counters().commitVersion() : recorder.getObservedVersion();
      recorder.appendEvent(
          new Event.ChangeCommit(
              seed,
              isVersionExact ? version : sentIntent.precedingVersion() + 1,
              version,
              rowCount,
              attemptCount,
              timing.getEndSeconds()));
      recordCommit(sentIntent);
      return timing;
    }
  }
}
