package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/**
 * Sends each arrival of a schedule at its time, whether or not earlier ones have finished, and logs
 * what happens.
 */
final class LoadDriver {
  private static final double COLD_FRACTION = 0.1;

  private final DataSet data;
  private final ConnectionPool queryPool;
  private final ConnectionPool portalPool;
  private final WriteSender writes;
  private final RunRecorder recorder;

  LoadDriver(
      DataSet data,
      ConnectionPool queryPool,
      ConnectionPool portalPool,
      WriteSender writes,
      RunRecorder recorder) {
    this.data = data;
    this.queryPool = queryPool;
    this.portalPool = portalPool;
    this.writes = writes;
    this.recorder = recorder;
  }

  /**
   * Returns when every statement has finished.
   *
   * @param portalSampleFraction the share of the portal queries whose counters and answers are
   *     logged, at the cost of a second statement
   */
  void runSchedule(
      List<ArrivalSchedule.Arrival> arrivals, double portalSampleFraction, RandomGenerator random)
      throws InterruptedException, ExecutionException {
    List<Future<?>> statements = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ArrivalSchedule.Arrival arrival : arrivals) {
        Thread.sleep(
            Duration.ofNanos((long) (-1e6 * recorder.getMillisecondsSince(arrival.seconds()))));
        if (arrival.templates().isEmpty()) {
          statements.add(
              executor.submit(writes.createTask(recorder, arrival.seconds(), random.nextLong())));
        }
        QueryParameters page =
            arrival.isPortalPage()
                ? QueryParameters.drawPage(random, data, writes.getEndId())
                : null;
        for (QueryTemplate template : arrival.templates()) {
          QueryParameters parameters =
              page != null
                  ? page
                  : QueryParameters.draw(random, data, writes.getEndId(), COLD_FRACTION);
          boolean isSampled = page == null || random.nextDouble() < portalSampleFraction;
          statements.add(
              executor.submit(
                  () ->
                      recorder.logTiming(
                          template.name(),
                          arrival.seconds(),
                          () -> executeQuery(arrival.seconds(), template, parameters, isSampled))));
        }
      }
    }
    for (Future<?> statement : statements) {
      statement.get();
    }
  }

  /**
   * Sends a query once more if its connection broke, as an application's pool would. The latency
   * includes both attempts.
   */
  private Event.Timing executeQuery(
      double arrivalSeconds, QueryTemplate template, QueryParameters parameters, boolean isSampled)
      throws SQLException, InterruptedException {
    ConnectionPool pool = template.isPortal() ? portalPool : queryPool;
    ConnectionPool.Operation<Event.Timing> query =
        connection -> {
          long minVersion = recorder.getObservedVersion();
          String rows =
              template.isPortal()
                  ? Sql.queryText(
                      connection,
                      template.createPreparedSql(),
                      template.listPlaceholders().stream().map(parameters::getValue).toList())
                  : Sql.queryText(connection, parameters.fillTemplate(template.sql()));
          if (!isSampled) {
            return recorder.createTiming(template.name(), arrivalSeconds);
          }
          Event.Timing timing = recorder.createTiming(template.name(), arrivalSeconds, connection);
          if (timing.counters().snapshotVersion() < minVersion) {
            throw new SQLException(
                "WRONG: snapshot %d lacks the acknowledged version %d"
                    .formatted(timing.counters().snapshotVersion(), minVersion),
                "XX000");
          }
          recorder.appendEvent(
              new Event.Answer(
                  template,
                  parameters,
                  timing.counters().snapshotVersion(),
                  Event.Answer.abbreviateRows(rows)));
          return timing;
        };
    try {
      return pool.runOperation(query);
    } catch (SQLRecoverableException _) {
      recorder.appendEvent(new Event.Resend(arrivalSeconds));
      return pool.runOperation(query);
    }
  }
}
