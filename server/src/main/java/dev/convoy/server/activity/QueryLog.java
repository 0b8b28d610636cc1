package dev.convoy.server.activity;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The recent statements of a node, and the metrics that sum up all of them. Thread-safe. */
public final class QueryLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryLog.class);
  private static final int CAPACITY = 1000;

  private final Deque<StatementTrace> traces = new ArrayDeque<>();
  private final Histogram duration;
  private final Counter errors;
  private final Counter planningSeconds;
  private final Counter cpuSeconds;
  private final Counter roundTrips;
  private final Counter retries;
  private final Counter spilledBytes;

  public QueryLog(PrometheusRegistry registry) {
    duration =
        Histogram.builder()
            .name("convoy_statement_duration_seconds")
            .help("Statements by duration")
            .classicOnly()
            .classicExponentialUpperBounds(0.000_5, 2, 18)
            .withoutExemplars()
            .register(registry);
    errors =
        createCounter("statement_errors", "Failed statements")
            .labelNames("sqlstate")
            .register(registry);
    planningSeconds =
        createCounter("query_planning_seconds", "Time spent binding and optimizing")
            .register(registry);
    cpuSeconds =
        createCounter("query_cpu_seconds", "CPU time on all nodes of the queries coordinated here")
            .register(registry);
    roundTrips =
        createCounter(
                "query_round_trips", "Round trips on all nodes of the queries coordinated here")
            .register(registry);
    retries =
        createCounter("statement_retries", "Retries after node failures and write conflicts")
            .register(registry);
    spilledBytes =
        createCounter(
                "query_spilled_bytes", "Bytes spilled on all nodes by the queries coordinated here")
            .register(registry);
  }

  /** Returns the recent statements, oldest first. */
  public synchronized List<StatementTrace> getTraces() {
    return List.copyOf(traces);
  }

  void finishTrace(StatementTrace trace) {
    trace.finish(
        statistics -> {
          cpuSeconds.inc(statistics.cpuNanos() / 1e9);
          roundTrips.inc(statistics.roundTripCount());
          retries.inc(trace.getAttemptCount() - 1);
          spilledBytes.inc(statistics.spilledBytes());
        });
    duration.observe(trace.getDurationNanos() / 1e9);
    planningSeconds.inc(trace.getPlanningNanos() / 1e9);
    SqlException failure = trace.getFailure();
    if (failure != null) {
      errors.labelValues(failure.getState().getCode()).inc();
      if (failure.getState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("Internal error in statement: {}", trace.getSql(), failure);
      }
    }
    synchronized (this) {
      if (traces.size() == CAPACITY) {
        traces.removeFirst();
      }
      traces.addLast(trace);
    }
  }

  private static Counter.Builder createCounter(String name, String help) {
    return Counter.builder().name("convoy_" + name + "_total").help(help).withoutExemplars();
  }
}
