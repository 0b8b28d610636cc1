package dev.convoy.bench.freight;

import java.util.List;
import picocli.CommandLine.Option;

/** The options that decide what is printed about a run, and whether it holds. */
final class ReportOptions {
  @Option(
      names = "--limits",
      description = "The p99 limits of a sustained change rate: machine or cluster.")
  private LiveLimits limits = LiveLimits.MACHINE;

  @Option(
      names = "--series",
      paramLabel = "SECONDS",
      description = "Also prints rates and latencies for each period of this length; 0 for none.")
  private int periodSeconds;

  void checkOptions() {
    if (periodSeconds < 0) {
      throw new IllegalArgumentException("--series " + periodSeconds + " is negative");
    }
  }

  /** Prints the run of {@code events}, which may come from several drivers. */
  Report printReport(List<Event> events) {
    Report report = new Report(events);
    System.out.println(report.formatText());
    if (periodSeconds > 0) {
      System.out.println(TimeSeries.formatTable(events, periodSeconds));
    }
    return report;
  }

  /** Prints and returns whether the run has kept all limits of the live load. */
  boolean checkLimits(Report report) {
    List<String> exceeded = report.listExceededLimits(limits);
    System.out.println(
        "at %d changed rows a second: %s"
            .formatted(
                Math.round(report.getOfferedChangeRate()),
                exceeded.isEmpty() ? "all limits hold" : String.join("; ", exceeded)));
    return exceeded.isEmpty();
  }
}
