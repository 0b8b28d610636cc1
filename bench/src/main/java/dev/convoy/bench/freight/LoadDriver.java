package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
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

  private final DataSet data;
  private final ConnectionPool queryPool;
  private final ConnectionPool writePool;
  private final RunLog log;
  private final WriteGenerator writes;
  private final OutcomeResolver resolver;

  /** The highest version in any reply. A write that is sent afterwards commits above it. */
  private final AtomicLong observedVersion;

  /** The System.nanoTime at which the warm-up ends. */
  private final long originTime;

  LoadDriver(
      DataSet data,
      ConnectionPool queryPool,
      ConnectionPool writePool,
      RunLog log,
      long startVersion,
      Duration warmUp) {
    observedVersion = new AtomicLong(startVersion);
    writes = new WriteGenerator(data);
    resolver = new OutcomeResolver(data, writePool);
    this.data = data;
    this.queryPool = queryPool;
    this.writePool = writePool;
    this.log = log;
    originTime = System.nanoTime() + warmUp.toNanos();
  }

  /** Returns when every statement has finished. */
  void runSchedule(
      List<ArrivalSchedule.Arrival> arrivals,
      PrimitiveIterator.OfLong idBlocks,
      RandomGenerator random)
      throws InterruptedException, ExecutionException {
    List<Future<?>> statements = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ArrivalSchedule.Arrival arrival : arrivals) {

        Thread.sleep(Duration.ofNanos((long) (-1e6 * getMillisecondsSince(arrival.seconds()))));
        if (arrival.templates().isEmpty()) {
          long seed = random.nextLong();
          long idBlock = idBlocks.nextLong();
          statements.add(executor.submit(() -> executeWrite(arrival.seconds(), seed, idBlock)));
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
              new Event.Answer(
                  template,
                  parameters,
                  timing.counters().snapshotVersion(),
                  Event.Answer.abbreviateRows(rows)));
          return timing;
        });
  }

  /** Logs the write before it is sent, and its outcome afterwards. */
  private Event.Timing executeWrite(double arrivalSeconds, long seed, long idBlock)
      throws InterruptedException {
    Event.Intent intent = new Event.Intent(seed, idBlock, observedVersion.get());
    String sql = writes.createWrite(seed, idBlock).getSql();
    AtomicBoolean isSent = new AtomicBoolean();
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    Event.Timing result =
        logTiming(
            Event.Timing.WRITE_KIND,
            arrivalSeconds,
            writePool,
            connection -> {
              log.appendEvent(intent);
              isSent.set(true);
              long rowCount = Sql.executeStatement(connection, sql);
              isAcknowledged.set(true);
              Event.Timing timing =
                  createTiming(Event.Timing.WRITE_KIND, arrivalSeconds, connection);
              long version = timing.counters().commitVersion();
              log.appendEvent(
                  rowCount > 0 ? new Event.Commit(seed, version, version) : new Event.Abort(seed));
              return timing;
            });
    if (isSent.get() && !result.error().isEmpty()) {
      // Class 08 is a lost connection or an unknown outcome, and 57P01 a node that shuts down.
      // Other errors mean an abort.
      if (isAcknowledged.get()
          || result.error().startsWith("08")
          || result.error().startsWith("57P01")) {
        resolver.resolveOutcome(intent).ifPresent(log::appendEvent);
      } else {
        log.appendEvent(new Event.Abort(seed));
      }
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
}
