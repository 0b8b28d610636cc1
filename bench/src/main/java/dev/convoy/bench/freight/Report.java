package dev.convoy.bench.freight;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The latency statistics of one run, from the events of all its drivers. */
final class Report {
  private static final double TARGET_P99_MILLISECONDS = 2000;
  private static final double MIN_REACHED_FRACTION = 0.95;
  private static final int WINDOW_SECONDS = 10;
  private static final int MAX_LISTED_ERROR_COUNT = 5;

  private final List<Event.Start> starts;
  private final long resendCount;
  private final List<Event.Timing> timings;
  private final List<Event.Timing> queries;
  private final List<Event.Timing> dashboards;
  private final List<Event.Timing> portalQueries;
  private final List<Event.Timing> changes;
  private final List<Event.ChangeCommit> commits;

  Report(List<Event> events) {
    starts = Event.selectKind(events, Event.Start.class);
    resendCount =
        Event.selectKind(events, Event.Resend.class).stream()
            .filter(resend -> resend.arrivalSeconds() >= 0)
            .count();
    timings =
        Event.selectKind(events, Event.Timing.class).stream()
            .filter(timing -> timing.arrivalSeconds() >= 0)
            .toList();
    queries = selectQueries(template -> !template.isPortal());
    dashboards = selectQueries(QueryTemplate::isDashboard);
    portalQueries = selectQueries(QueryTemplate::isPortal);
    changes = timings.stream().filter(Event.Timing::isChange).toList();
    commits =
        Event.selectKind(events, Event.ChangeCommit.class).stream()
            .filter(
                commit ->
                    commit.endSeconds() >= 0
                        && commit.endSeconds() < starts.getFirst().durationSeconds())
            .sorted(Comparator.comparingDouble(Event.ChangeCommit::endSeconds))
            .toList();
  }

  private List<Event.Timing> selectQueries(Predicate<QueryTemplate> predicate) {
    return timings.stream().filter(timing -> timing.isQueryOf(predicate)).toList();
  }

  /**
   * Returns a description of each of {@code limits} that the run exceeded. It must also have had no
   * error, and have nearly reached the offered change rate.
   */
  List<String> listExceededLimits(LiveLimits limits) {
    return Stream.of(
            Optional.of((timings.size() - selectSuccesses(timings).size()) + " statements failed")
                .filter(_ -> hasErrors()),
            Optional.of("only " + computeChangeRate() + " rows a second changed")
                .filter(_ -> computeChangeRate() < MIN_REACHED_FRACTION * getOfferedChangeRate()),
            describeExcess("dashboard", dashboards, limits.dashboardMilliseconds),
            describeExcess("portal", portalQueries, limits.portalMilliseconds),
            describeExcess("lag", changes, limits.lagMilliseconds))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> describeExcess(
      String label, List<Event.Timing> group, int limitMilliseconds) {
    double p99 = getPercentile(group, 0.99);
    return p99 > limitMilliseconds
        ? Optional.of(
            String.format(
                Locale.ROOT, "%s p99 %.0f ms exceeds %d ms", label, p99, limitMilliseconds))
        : Optional.empty();
  }

  double getOfferedChangeRate() {
    return starts.stream().mapToDouble(Event.Start::changedRowsPerSecond).sum();
  }

  private String formatCompletedRates() {
    return String.format(
        Locale.ROOT,
        "completed: %d changed rows a second, %.0f transactions a second, %.0f portal queries a second, %.0f templates a minute",
        computeChangeRate(),
        (double) commits.size() / starts.getFirst().durationSeconds(),
        computeCompletedRate(portalQueries),
        60 * computeCompletedRate(queries));
  }

  /** Returns the statements a second that have begun and succeeded within the measured period. */
  private double computeCompletedRate(List<Event.Timing> group) {
    double durationSeconds = starts.getFirst().durationSeconds();
    return group.stream().filter(timing -> timing.getEndSeconds() < durationSeconds).count()
        / durationSeconds;
  }

  boolean hasErrors() {
    return timings.stream().anyMatch(timing -> !timing.error().isEmpty());
  }

  boolean meetsTarget() {
    return getPercentile(dashboards, 0.99) < TARGET_P99_MILLISECONDS;
  }

  /** Returns the nearest-rank percentile of the latencies, or NaN if there is none. */
  static double getPercentile(List<Event.Timing> timings, double fraction) {
    double[] latencies =
        timings.stream().mapToDouble(Event.Timing::latencyMilliseconds).sorted().toArray();
    return latencies.length == 0
        ? Double.NaN
        : latencies[(int) Math.ceil(fraction * latencies.length) - 1];
  }

  String formatText() {
    Event.Start start = starts.getFirst();
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "run %s: %d days of %d shipments, %d driver(s), %d s, %.0f queries a minute scheduled and %.0f answered",
            start.name(),
            start.data().dayCount(),
            start.data().shipmentsPerDay(),
            starts.size(),
            start.durationSeconds(),
            starts.stream().mapToDouble(Event.Start::queriesPerMinute).sum(),
            60.0 * selectSuccesses(queries).size() / start.durationSeconds()));
    lines.add(
        String.format(
            Locale.ROOT,
            "%-30s %7s %6s %9s %9s %9s %8s %11s",
            "",
            "count",
            "errors",
            "p50 ms",
            "p99 ms",
            "max ms",
            "core-s",
            "round trips"));
    timings.stream()
        .collect(Collectors.groupingBy(Event.Timing::kind, TreeMap::new, Collectors.toList()))
        .forEach((kind, group) -> lines.add(formatRow(kind, group)));
    lines.add(formatRow("all queries", queries));
    lines.add(formatRow("dashboard", dashboards));
    if (!portalQueries.isEmpty()) {
      lines.add(formatRow("portal", portalQueries));
    }
    if (selectSuccesses(dashboards).size() < dashboards.size()) {
      lines.add(formatRow("answered dashboard", selectSuccesses(dashboards)));
    }
    dashboards.stream()
        .collect(
            Collectors.groupingBy(
                timing -> (int) timing.arrivalSeconds() / WINDOW_SECONDS * WINDOW_SECONDS))
        .entrySet()
        .stream()
        .map(window -> Map.entry(window.getKey(), getPercentile(window.getValue(), 0.99)))
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            worst ->
                lines.add(
                    String.format(
                        Locale.ROOT,
                        "worst %d-second window: dashboard p99 %.1f ms, from second %d",
                        WINDOW_SECONDS,
                        worst.getValue(),
                        worst.getKey())));
    if (!changes.isEmpty()) {
      lines.add(formatCommits());
      lines.add(
          "p99 ms in the first and the last fifth: "
              + formatDrift("dashboard", dashboards)
              + "; "
              + formatDrift("portal", portalQueries)
              + "; "
              + formatDrift("lag", changes));
    }
    lines.add(formatCompletedRates());
    lines.add("queries sent again after their connection broke: " + resendCount);
    lines.add(
        "queries above their round-trip bound: "
            + timings.stream()
                .filter(timing -> timing.isQuery() && !timing.counters().isWithinBound())
                .count());
    timings.stream()
        .filter(timing -> !timing.error().isEmpty())
        .collect(
            Collectors.groupingBy(
                timing -> timing.error().replaceAll("(?<=\\s)\\d+(?=\\s)", "N"),
                Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_LISTED_ERROR_COUNT)
        .forEach(error -> lines.add(error.getValue() + " times: " + error.getKey()));
    return String.join("\n", lines);
  }

  private long computeChangeRate() {
    return commits.stream().mapToLong(Event.ChangeCommit::changedRowCount).sum()
        / starts.getFirst().durationSeconds();
  }

  private String formatCommits() {
    int durationSeconds = starts.getFirst().durationSeconds();
    double previousSeconds = 0;
    double maxGapSeconds = 0;
    for (Event.ChangeCommit commit : commits) {
      maxGapSeconds = Math.max(maxGapSeconds, commit.endSeconds() - previousSeconds);
      previousSeconds = commit.endSeconds();
    }
    return String.format(
        Locale.ROOT,
        "changed %d rows a second in %.1f transactions a second; %d retries; longest time without a commit %.2f s",
        computeChangeRate(),
        (double) commits.size() / durationSeconds,
        commits.stream().mapToLong(commit -> commit.attemptCount() - 1L).sum(),
        Math.max(maxGapSeconds, durationSeconds - previousSeconds));
  }

  private String formatDrift(String label, List<Event.Timing> group) {
    double fifthSeconds = starts.getFirst().durationSeconds() / 5.0;
    return String.format(
        Locale.ROOT,
        "%s %.0f, %.0f",
        label,
        getPercentile(
            group.stream().filter(timing -> timing.arrivalSeconds() < fifthSeconds).toList(), 0.99),
        getPercentile(
            group.stream().filter(timing -> timing.arrivalSeconds() >= 4 * fifthSeconds).toList(),
            0.99));
  }

  private static List<Event.Timing> selectSuccesses(List<Event.Timing> timings) {
    return timings.stream().filter(timing -> timing.error().isEmpty()).toList();
  }

  private static String formatRow(String label, List<Event.Timing> group) {
    List<StatementCounters> counters =
        selectSuccesses(group).stream()
            .map(Event.Timing::counters)
            .filter(Predicate.not(StatementCounters.NONE::equals))
            .toList();
    return String.format(
        Locale.ROOT,
        "%-30s %7d %6d %9.1f %9.1f %9.1f %8.4f %11d",
        label,
        group.size(),
        group.size() - selectSuccesses(group).size(),
        getPercentile(group, 0.5),
        getPercentile(group, 0.99),
        getPercentile(group, 1),
        counters.stream().mapToDouble(StatementCounters::cpuMilliseconds).average().orElse(0)
            / 1000,
        counters.stream().mapToLong(StatementCounters::roundTripCount).max().orElse(0));
  }
}
