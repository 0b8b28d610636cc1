package dev.convoy.bench.freight;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The rates and latencies of a run in consecutive periods. A change counts in the period of its
 * commit, and a latency or an error in that of its arrival.
 */
final class TimeSeries {
  private TimeSeries() {}

  static String formatTable(List<Event> events, int periodSeconds) {
    int durationSeconds = Event.selectKind(events, Event.Start.class).getFirst().durationSeconds();
    Map<Integer, List<Event.Timing>> timingsByPeriod =
        groupByPeriod(events, Event.Timing.class, Event.Timing::arrivalSeconds, periodSeconds);
    Map<Integer, List<Event.ChangeCommit>> commitsByPeriod =
        groupByPeriod(
            events, Event.ChangeCommit.class, Event.ChangeCommit::endSeconds, periodSeconds);
    List<String> lines = new ArrayList<>();
    lines.add(" second   rows/s  lag p99 ms  portal p99 ms  dashboard p99 ms  errors");
    for (int index = 0; (index + 1) * periodSeconds <= durationSeconds; index++) {
      List<Event.Timing> timings = timingsByPeriod.getOrDefault(index, List.of());
      long rowCount =
          commitsByPeriod.getOrDefault(index, List.of()).stream()
              .mapToLong(Event.ChangeCommit::changedRowCount)
              .sum();
      lines.add(
          String.format(
              Locale.ROOT,
              "%7d %8d %11s %14s %17s %7d",
              index * periodSeconds,
              rowCount / periodSeconds,
              formatP99(timings, Event.Timing::isChange),
              formatP99(timings, timing -> timing.isQueryOf(QueryTemplate::isPortal)),
              formatP99(timings, timing -> timing.isQueryOf(QueryTemplate::isDashboard)),
              timings.stream().filter(timing -> !timing.error().isEmpty()).count()));
    }
    return String.join("\n", lines);
  }

  private static <T extends Event> Map<Integer, List<T>> groupByPeriod(
      List<Event> events, Class<T> kind, ToDoubleFunction<T> seconds, int periodSeconds) {
    return Event.selectKind(events, kind).stream()
        .collect(
            Collectors.groupingBy(
                event -> (int) Math.floor(seconds.applyAsDouble(event) / periodSeconds)));
  }

  private static String formatP99(List<Event.Timing> timings, Predicate<Event.Timing> predicate) {
    double p99 = Report.getPercentile(timings.stream().filter(predicate).toList(), 0.99);
    return Double.isNaN(p99) ? "-" : String.format(Locale.ROOT, "%.0f", p99);
  }
}
