package dev.convoy.bench.freight;

import dev.convoy.bench.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Sends each arrival of a schedule at its time, whether or not earlier ones have finished, and logs
 * what happens.
 */
final class LoadDriver {
  private static final double COLD_FRACTION = 0.1;
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /**
   * A write whose acknowledgement was lost counts as aborted once it has stayed invisible in this
   * many probes.
   */
  private static final int MAX_NEGATIVE_PROBE_COUNT = 30;

  private static final int MAX_PROBE_COUNT = 300;

  private final DataSet data;
  private final ConnectionPool queryPool;
  private final ConnectionPool writePool;
  private final RunLog log;

  /** The highest version in any reply. A write that is sent afterwards commits above it. */
  private final AtomicLong observedVersion = new AtomicLong();

  /** The System.nanoTime at which the warm-up ends. */
  private final long originTime;

  LoadDriver(
      DataSet data,
      ConnectionPool queryPool,
      ConnectionPool writePool,
      RunLog log,
      Duration warmUp) {
    this.data = data;
    this.queryPool = queryPool;
    this.writePool = writePool;
    this.log = log;
    originTime = System.nanoTime() + warmUp.toNanos();
  }

  /** Returns when every statement has finished. */
  void runSchedule(
      List<ArrivalSchedule.Arrival> arrivals, WriteGenerator writes, RandomGenerator random)
      throws InterruptedException, ExecutionException {
    List<Future<?>> statements = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ArrivalSchedule.Arrival arrival : arrivals) {
        WriteGenerator.Write write =
            arrival.templates().isEmpty() ? writes.drawWrite(random) : null;
        Thread.sleep(Duration.ofNanos((long) (-1e6 * getMillisecondsSince(arrival.seconds()))));
        if (write != null) {
          statements.add(executor.submit(() -> executeWrite(arrival.seconds(), write)));
        }
        for (QueryTemplate template : arrival.templates()) {
          QueryParameters parameters = QueryParameters.draw(random, data, COLD_FRACTION);
          statements.add(
              executor.submit(() -> executeQuery(arrival.seconds(), template, parameters)));
        }
      }
    }
    for (Future<?> statement : statements) {
      statement.get();
    }
  }

  private double getMillisecondsSince(double arrivalSeconds) {
    return (System.nanoTime() - originTime) / 1e6 - 1000 * arrivalSeconds;
  }

  private Event.Timing executeQuery(
      double arrivalSeconds, QueryTemplate template, QueryParameters parameters)
      throws InterruptedException {
    return logTiming(
        template.name(),
        arrivalSeconds,
        queryPool,
        connection -> {
          String rows = Sql.queryText(connection, parameters.fillTemplate(template.sql()));
          Event.Timing timing = createTiming(template.name(), arrivalSeconds, connection);
          log.appendEvent(
              new Event.Answer(template, parameters, timing.counters().snapshotVersion(), rows));
          return timing;
        });
  }

  private Event.Timing executeWrite(double arrivalSeconds, WriteGenerator.Write write)
      throws InterruptedException {
    long precedingVersion = observedVersion.get();
    AtomicBoolean isSent = new AtomicBoolean();
    Event.Timing result =
        logTiming(
            Event.Timing.WRITE_KIND,
            arrivalSeconds,
            writePool,
            connection -> {
              isSent.set(true);
              long rowCount = Sql.executeStatement(connection, write.sql());
              Event.Timing timing =
                  createTiming(Event.Timing.WRITE_KIND, arrivalSeconds, connection);
              if (rowCount > 0) {
                log.appendEvent(
                    new Event.Commit(
                        timing.counters().commitVersion(),
                        timing.counters().commitVersion(),
                        write.sql()));
              }
              return timing;
            });
    // Class 08 is a lost connection or an unknown outcome, and 57P a node that shuts down. Other
    // errors mean an abort.
    if (isSent.get() && (result.error().startsWith("08") || result.error().startsWith("57P"))) {
      resolveOutcome(write, precedingVersion);
    }
    return result;
  }

  private Event.Timing createTiming(
      String kind, double arrivalSeconds, java.sql.Connection connection) throws SQLException {
    double latencyMilliseconds = getMillisecondsSince(arrivalSeconds);
    StatementCounters counters = StatementCounters.read(connection);
    observedVersion.accumulateAndGet(
        Math.max(counters.snapshotVersion(), counters.commitVersion()), Math::max);
    return new Event.Timing(kind, arrivalSeconds, latencyMilliseconds, counters, "");
  }

  private Event.Timing logTiming(
      String kind,
      double arrivalSeconds,
      ConnectionPool pool,
      ConnectionPool.Operation<Event.Timing> statement)
      throws InterruptedException {
    Event.Timing timing;
    try {
      timing =
          kind.equals(Event.Timing.WRITE_KIND)
              ? pool.runOperation(statement)
              : runQuery(arrivalSeconds, pool, statement);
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

  /**
   * Sends a query once more if its connection broke, as an application's pool would. The latency
   * includes both attempts.
   */
  private Event.Timing runQuery(
      double arrivalSeconds, ConnectionPool pool, ConnectionPool.Operation<Event.Timing> query)
      throws SQLException, InterruptedException {
    try {
      return pool.runOperation(query);
    } catch (java.sql.SQLRecoverableException _) {
      log.appendEvent(new Event.Resend(arrivalSeconds));
      return pool.runOperation(query);
    }
  }

  /** Finds out whether a write committed, and between which versions, by looking for its effect. */
  private void resolveOutcome(WriteGenerator.Write write, long precedingVersion)
      throws InterruptedException {
    record Probe(boolean isVisible, long snapshotVersion) {}
    long invisibleVersion = precedingVersion;
    int negativeCount = 0;
    String lastError = "";
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      try {
        Probe probe =
            writePool.runOperation(
                connection ->
                    new Probe(
                        Sql.queryLong(connection, write.probeSql()) > 0,
                        StatementCounters.read(connection).snapshotVersion()));
        if (probe.isVisible()) {
          log.appendEvent(
              new Event.Commit(
                  Math.min(invisibleVersion + 1, probe.snapshotVersion()),
                  probe.snapshotVersion(),
                  write.sql()));
          return;
        }
        invisibleVersion = probe.snapshotVersion();
        if (++negativeCount == MAX_NEGATIVE_PROBE_COUNT) {
          return;
        }
      } catch (SQLException failure) {
        lastError = failure.toString();
      }
      Thread.sleep(PROBE_INTERVAL);
    }
    System.err.println(
        "the outcome of a write stays unknown, so later answers cannot be checked: " + lastError);
    log.appendEvent(new Event.Commit(invisibleVersion + 1, Long.MAX_VALUE, write.sql()));
  }
}
