package dev.convoy.bench.freight;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The clock and the log of a run, and the highest version that any of its replies has shown. */
final class RunRecorder {
  /** A statement that returns its own timing. */
  @FunctionalInterface
  interface TimedStatement {
    Event.Timing execute() throws SQLException, InterruptedException;
  }

  private final RunLog log;
  private final boolean readsCounters;
  private final AtomicLong observedVersion;

  /** The System.nanoTime at which the warm-up ends. */
  private final long originTime;

  RunRecorder(RunLog log, boolean readsCounters, long startVersion, Duration warmUp) {
    this.log = log;
    this.readsCounters = readsCounters;
    observedVersion = new AtomicLong(startVersion);
    originTime = System.nanoTime() + warmUp.toNanos();
  }

  void appendEvent(Event event) {
    log.appendEvent(event);
  }

  /** A write that is sent after this call commits above the result. */
  long getObservedVersion() {
    return observedVersion.get();
  }

  double getMillisecondsSince(double arrivalSeconds) {
    return (System.nanoTime() - originTime) / 1e6 - 1000 * arrivalSeconds;
  }

  /** Returns the timing of a statement that has just ended, without its counters. */
  Event.Timing createTiming(String kind, double arrivalSeconds) {
    return new Event.Timing(
        kind, arrivalSeconds, getMillisecondsSince(arrivalSeconds), StatementCounters.NONE, "");
  }

  /**
   * Returns the timing and the counters of the statement that has just ended on {@code connection}.
   */
  Event.Timing createTiming(String kind, double arrivalSeconds, Connection connection)
      throws SQLException {
    double latencyMilliseconds = getMillisecondsSince(arrivalSeconds);
    StatementCounters counters =
        readsCounters ? StatementCounters.read(connection) : StatementCounters.NONE;
    observedVersion.accumulateAndGet(
        Math.max(counters.snapshotVersion(), counters.commitVersion()), Math::max);
    return new Event.Timing(kind, arrivalSeconds, latencyMilliseconds, counters, "");
  }

  /** Executes {@code statement}, and logs its timing or its failure. */
  Event.Timing logTiming(String kind, double arrivalSeconds, TimedStatement statement)
      throws InterruptedException {
    Event.Timing timing;
    try {
      timing = statement.execute();
    } catch (SQLException failure) {
      timing =
          new Event.Timing(
              kind,
              arrivalSeconds,
              Double.POSITIVE_INFINITY,
              StatementCounters.NONE,
              failure.getSQLState() + " " + failure.getMessage());
    }
    log.appendEvent(timing);
    return timing;
  }
}
