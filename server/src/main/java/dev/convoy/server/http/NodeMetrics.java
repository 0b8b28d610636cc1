package dev.convoy.server.http;

import dev.convoy.cluster.NodeState;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.warmup.WarmUp;
import dev.convoy.transport.TrafficCounters;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The metrics that are read from other components when they are requested. A name ending in _total
 * is a counter.
 */
public record NodeMetrics(NodeServices node, TrafficCounters traffic, WarmUp warmUp)
    implements MultiCollector {
  private static final String COUNTER_SUFFIX = "_total";

  @Override
  public MetricSnapshots collect() {
    Map<String, Number> values = new HashMap<>(node.cluster().getMetrics());
    values.put("convoy_up", node.cluster().getState() == NodeState.UP ? 1 : 0);
    values.put("convoy_warm_up_remaining_rounds", warmUp.getRemainingRoundCount());
    values.put("convoy_query_attempts_total", node.coordinator().getStartedAttemptCount());
    values.put("convoy_plan_searches_total", node.planCache().getSearchCount());
    values.put("convoy_sessions", node.sessions().getSessionCount());
    values.put("convoy_round_trips_total", traffic.roundTrips().sum());
    values.put("convoy_frames_total", traffic.frames().sum());
    values.put("convoy_network_bytes_total", traffic.bytes().sum());
    values.put("convoy_running_query_attempts", node.coordinator().getRunningAttemptCount());
    values.put("convoy_waiting_queries", node.coordinator().getWaitingQueryCount());
    values.put("convoy_refused_queries_total", node.coordinator().getRefusedQueryCount());
    values.putAll(node.coordinator().getCache().getMetrics());
    values.put("convoy_runnable_tasks", node.resources().getRunnableTaskCount());
    values.put("convoy_reserved_memory_bytes", node.resources().getReservedMemoryBytes());
    values.put("convoy_spill_file_bytes", node.resources().getSpillBytes());
    values.put(
        "process_cpu_seconds_total",
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9);
    values.put(
        "jvm_heap_used_bytes", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    values.put(
        "jvm_gc_seconds_total",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum()
            / 1e3);
    MetricSnapshots.Builder snapshots =
        MetricSnapshots.builder().metricSnapshot(createZoneSnapshot());
    new BackupStatusFormatter(node.backups().listStatuses())
        .createMetrics()
        .forEach(snapshots::metricSnapshot);
    values.forEach(
        (name, value) -> snapshots.metricSnapshot(createSnapshot(name, value.doubleValue())));
    return snapshots.build();
  }

  private MetricSnapshot createZoneSnapshot() {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("convoy_survives_zone_loss");
    node.cluster()
        .describeKnownZones()
        .forEach(
            zone ->
                gauge.dataPoint(
                    GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("zone", zone.name()))
                        .value(zone.isSafeToStop() ? 1 : 0)
                        .build()));
    return gauge.build();
  }

  private static MetricSnapshot createSnapshot(String name, double value) {
    if (name.endsWith(COUNTER_SUFFIX)) {
      return CounterSnapshot.builder()
          .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
          .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder().value(value).build())
          .build();
    }
    return GaugeSnapshot.builder()
        .name(name)
        .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }
}
