package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
  private final double portalSampleFraction;

  /**
   * @param portalSampleFraction the share of the portal queries whose counters and answers are
   *     logged, at the cost of a second statement
   */
  LoadDriver(
      DataSet data,
      ConnectionPool queryPool,
      ConnectionPool portalPool,
      WriteSender writes,
      RunRecorder recorder,
      double portalSampleFraction) {
    this.data = data;
    this.queryPool = queryPool;
    this.portalPool = portalPool;
    this.writes = writes;
    this.recorder = recorder;
    this.portalSampleFraction = portalSampleFraction;
  }

  /**
   * Returns when every statement has finished.
   *
   * @param loops run beside the arrivals
   */
  void runSchedule(
      List<ArrivalSchedule.Arrival> arrivals, List<Callable<?>> loops, RandomGenerator random)
      throws InterruptedException, ExecutionException {
    List<Future<?>> tasks = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      loops.forEach(loop -> tasks.add(executor.submit(loop)));
      for (ArrivalSchedule.Arrival arrival : arrivals) {
        Thread.sleep(
            Duration.ofNanos((long) (-1e6 * recorder.getMillisecondsSince(arrival.seconds()))));
        createStatements(arrival, random).forEach(task -> tasks.add(executor.submit(task)));
      }
    }
    for (Future<?> task : tasks) {
      task.get();
    }
  }

  /**
   * Returns a task that sends one statement after the other until {@code endSeconds}: queries of
   * {@code templates}, or writes if that is empty.
   */
  Callable<?> createLoop(List<QueryTemplate> templates, int endSeconds, RandomGenerator random) {
    return () -> {
      for (double seconds; (seconds = recorder.getMillisecondsSince(0) / 1000) < endSeconds; ) {
        List<QueryTemplate> drawn =
            templates.isEmpty()
                ? templates
                : List.of(ArrivalSchedule.drawTemplate(random, templates));
        createStatements(new ArrivalSchedule.Arrival(seconds, drawn), random).getFirst().call();
      }
      return null;
    };
  }

  private List<Callable<Event.Timing>> createStatements(
      ArrivalSchedule.Arrival arrival, RandomGenerator random) {
    if (arrival.templates().isEmpty()) {
      return List.of(writes.createTask(recorder, arrival.seconds(), random.nextLong()));
    }
    QueryParameters page =
        arrival.isPortalPage() ? QueryParameters.drawPage(random, data, writes.getEndId()) : null;
    List<Callable<Event.Timing>> statements = new ArrayList<>();
    for (QueryTemplate template : arrival.templates()) {
      QueryParameters parameters =
          page != null
              ? page
              : QueryParameters.draw(random, data, writes.getEndId(), COLD_FRACTION);
      boolean isSampled = page == null || random.nextDouble() < portalSampleFraction;
      statements.add(
          () ->
              recorder.logTiming(
                  template.name(),
                  arrival.seconds(),
                  () -> executeQuery(arrival.seconds(), template, parameters, isSampled)));
    }
    return statements;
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
