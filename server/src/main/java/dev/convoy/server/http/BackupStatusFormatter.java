package dev.convoy.server.http;

import dev.convoy.cluster.backup.RepositoryStatus;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Presents the backup repositories as metrics, and on the status page. */
record BackupStatusFormatter(List<RepositoryStatus> statuses) {
  List<MetricSnapshot> createMetrics() {
    return List.of(
        createGauge(
            "convoy_backup_age_seconds",
            status ->
                status
                    .measureAge()
                    .map(age -> age.toMillis() / 1e3)
                    .orElse(Double.POSITIVE_INFINITY)),
        createGauge("convoy_backup_interval_seconds", status -> status.intervalMillis() / 1e3),
        createGauge("convoy_backup_failures", RepositoryStatus::failureCount));
  }

  private MetricSnapshot createGauge(String name, ToDoubleFunction<RepositoryStatus> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name);
    for (RepositoryStatus status : statuses) {
      gauge.dataPoint(
          GaugeSnapshot.GaugeDataPointSnapshot.builder()
              .labels(Labels.of("repository", status.uri()))
              .value(value.applyAsDouble(status))
              .build());
    }
    return gauge.build();
  }

  Html renderTable() {
    return statuses.isEmpty()
        ? Html.of("")
        : Html.createTable(
            "Backups",
            List.of("Repository", "Schedule", "Age of the last backup", "Failures"),
            statuses.stream().map(BackupStatusFormatter::renderRow));
  }

  private static Html renderRow(RepositoryStatus status) {
    return Html.createRow(
        status.uri(),
        status.intervalMillis() == 0 ? "none" : "every " + status.intervalMillis() / 1000 + " s",
        status.measureAge().map(age -> age.toSeconds() + " s").orElse("unknown"),
        status.failureCount() == 0
            ? Html.of("none")
            : Html.fill(
                "<span class=\"down\">%s failed</span>: %s",
                status.failureCount(), status.lastError()));
  }
}
