package dev.convoy.bench.freight;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The latency statistics of one run, from the events of all its drivers. */
final class Report {
  private static final double TARGET_P99_MILLISECONDS = 2000;
  private static final int WINDOW_SECONDS = 10;
  private static final int MAX_LISTED_ERROR_COUNT = 5;

  private final List<Event.Start> starts;
  private final long resendCount;
  private final List<Event.Timing> timings;
  private final List<Event.Timing> queries;
  private final List<Event.Timing> dashboards;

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
    queries =
        timings.stream().filter(timing -> !timing.kind().equals(Event.Timing.WRITE_KIND)).toList();
    dashboards =
        queries.stream()
            .filter(timing -> QueryTemplate.findByPrefix(timing.kind()).isDashboard())
            .toList();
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
    lines.add("queries sent again after their connection broke: " + resendCount);
    lines.add(
        "queries above their round-trip bound: "
            + queries.stream().filter(timing -> !timing.counters().isWithinBound()).count());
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

  private static List<Event.Timing> selectSuccesses(List<Event.Timing> timings) {
    return timings.stream().filter(timing -> timing.error().isEmpty()).toList();
  }

  private static String formatRow(String label, List<Event.Timing> group) {
    List<StatementCounters> counters =
        selectSuccesses(group).stream().map(Event.Timing::counters).toList();
    return String.format(
        Locale.ROOT,
        "%-30s %7d %6d %9.1f %9.1f %9.1f %8.3f %11d",
        label,
        group.size(),
        group.size() - counters.size(),
        getPercentile(group, 0.5),
        getPercentile(group, 0.99),
        getPercentile(group, 1),
        counters.stream().mapToDouble(StatementCounters::cpuMilliseconds).average().orElse(0)
            / 1000,
        counters.stream().mapToLong(StatementCounters::roundTripCount).max().orElse(0));
  }
}
