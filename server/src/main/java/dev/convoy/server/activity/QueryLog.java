package dev.convoy.server.activity;

import dev.convoy.types.HeapShare;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recent and the slowest statements of a node, and the metrics that sum up all of them.
 * Thread-safe.
 */
public final class QueryLog {

  public static final int MAX_RECENT_COUNT = 1000;
  private static final long MAX_RECENT_BYTES = Math.min(16 << 20, HeapShare.QUERY_LOG.getBytes());

  private final LinkedHashMap<StatementTrace, Long> bytesByTrace = new LinkedHashMap<>();
  private final SlowStatements<StatementTrace> slowTraces = new SlowStatements<>();
  private final StatementIds ids;
  private final Histogram duration;
  private final Counter errors;
  private final Counter planningSeconds;
  private final Counter cpuSeconds;
  private final Counter roundTrips;
  private final Counter retries;
  private final Counter spilledBytes;

  private long recentBytes;

  public QueryLog(int nodeId, PrometheusRegistry registry) {
    ids = new StatementIds(nodeId);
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

  /** Returns the recent statements, oldest first: those of {@code owner}, or all if it is null. */
  public List<StatementTrace> listRecentTraces(@Nullable RoleIdentity owner) {
    return copyRecentTraces().stream().filter(trace -> trace.belongsTo(owner)).toList();
  }

  synchronized List<StatementTrace> listSlowTraces(@Nullable RoleIdentity owner) {
    return slowTraces.listStatements(System.nanoTime()).stream()
        .filter(trace -> trace.belongsTo(owner))
        .toList();
  }

  StatementTrace startTrace(int processId, RoleIdentity owner, String sql) {
    return new StatementTrace(ids.allocateId(), processId, owner, sql);
  }

  /**
   * Records that a finished statement has failed after all, because its writes were buffered or not
   * yet committed.
   */
  public void failFinishedTrace(StatementTrace trace, SqlException failure) {
    if (trace.getState() == SqlState.SUCCESSFUL_COMPLETION) {
      trace.setFailure(failure);
      errors.labelValues(failure.getState().getCode()).inc();
    }
  }

  void finishTrace(StatementTrace trace) {
    trace.finish(
        statistics -> {
          cpuSeconds.inc(statistics.cpuNanos() / 1e9);
          roundTrips.inc(statistics.roundTripCount());
          retries.inc(trace.getAttemptCount(statistics) - 1);
          spilledBytes.inc(statistics.spilledBytes());
        });
    duration.observe(trace.getDurationNanos() / 1e9);
    planningSeconds.inc(trace.getPlanningNanos() / 1e9);
    if (trace.getState() != SqlState.SUCCESSFUL_COMPLETION) {
      errors.labelValues(trace.getState().getCode()).inc();
    }
    addTrace(trace);
  }

  private synchronized void addTrace(StatementTrace trace) {
    slowTraces.addStatement(trace, trace.getServerNanos(), System.nanoTime());
    updateSize(trace);
  }

  /** Must follow {@link #finishTrace}, but may wait until the client has its reply. */
  void summarizeTrace(StatementTrace trace) {
    if (trace.retainsPlan()) {
      return;
    }
    trace.summarizePlan();
    synchronized (this) {
      if (bytesByTrace.containsKey(trace)) {
        updateSize(trace);
      }
    }
  }

  private void updateSize(StatementTrace trace) {
    long byteCount = trace.estimateBytes();
    recentBytes += byteCount - Objects.requireNonNullElse(bytesByTrace.put(trace, byteCount), 0L);
    while (bytesByTrace.size() > MAX_RECENT_COUNT || recentBytes > MAX_RECENT_BYTES) {
      recentBytes -= bytesByTrace.pollFirstEntry().getValue();
    }
  }

  private synchronized List<StatementTrace> copyRecentTraces() {
    return List.copyOf(bytesByTrace.keySet());
  }

  private static Counter.Builder createCounter(String name, String help) {
    return Counter.builder().name("convoy_" + name + "_total").help(help).withoutExemplars();
  }
}
