package dev.convoy.server.http;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.server.activity.SubscriptionMonitor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.statement.NodeServices;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shows all subscriptions in the metrics and on the status page. Without a metadata leader it shows
 * none.
 */
public record SubscriptionReport(NodeServices node) implements MultiCollector {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private List<SubscriptionMonitor.Status> listStatuses() {
    return node.subscriptions()
        .listStatuses(
            CompletableFuture.supplyAsync(
                    () -> AccessCatalog.readLatest(node.cluster()).contents(),
                    Thread::startVirtualThread)
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> CatalogContents.EMPTY)
                .join());
  }

  Html renderTable(boolean isSuperuser) {
    List<SubscriptionMonitor.Status> statuses = listStatuses();
    return statuses.isEmpty()
        ? Html.of("")
        : Html.createTable(
            "Subscriptions",
            List.of("Name", "State", "Applied LSN", "Lag (ms)", "Lag (bytes)", "Last error"),
            statuses.stream()
                .map(
                    status ->
                        Html.createRow(
                            status.subscription().name(),
                            status.state()
                                + (status.state().equals("copying")
                                    ? " (" + status.progress().copiedPercent() + "%)"
                                    : ""),
                            Objects.toString(status.getAppliedLsn(), ""),
                            Objects.toString(status.progress().lagMillis(), ""),
                            Objects.toString(status.progress().lagBytes(), ""),
                            Html.fill(
                                "<span class=\"down\">%s</span>",
                                Objects.toString(status.getLastError(isSuperuser), "")))));
  }

  @Override
  public MetricSnapshots collect() {
    List<SubscriptionMonitor.Status> statuses = listStatuses();
    return MetricSnapshots.of(
        createGauge(
            "is_streaming", statuses, status -> status.state().equals("streaming") ? 1L : 0L),
        createGauge("has_error", statuses, status -> status.getLastError(false) == null ? 0L : 1L),
        createGauge("lag_milliseconds", statuses, status -> status.progress().lagMillis()),
        createGauge("lag_bytes", statuses, status -> status.progress().lagBytes()));
  }

  private static GaugeSnapshot createGauge(
      String name,
      List<SubscriptionMonitor.Status> statuses,
      Function<SubscriptionMonitor.Status, @Nullable Long> getter) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("convoy_subscription_" + name);
    for (SubscriptionMonitor.Status status : statuses) {
      Long value = getter.apply(status);
      if (value != null) {
        gauge.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("subscription", status.subscription().name()))
                .value(value.doubleValue())
                .build());
      }
    }
    return gauge.build();
  }
}
