package dev.convoy.bench.freight;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the reports of logged runs. */
@Command(
    name = "report",
    description = "Prints the report of each logged run, merging the logs of its drivers.")
public final class ReportCommand implements Callable<Integer> {
  @Option(names = "--results", description = "The directory of the run logs.")
  private Path resultsDirectory = Path.of(RunLog.DEFAULT_DIRECTORY);

  @Mixin private ReportOptions reportOptions = new ReportOptions();

  @Override
  public Integer call() throws IOException {
    reportOptions.checkOptions();
    Map<String, List<Event>> runs = new TreeMap<>();
    for (Path log : RunLog.listLogs(resultsDirectory)) {
      List<Event> events = RunLog.readEvents(log);
      for (Event.Start start : Event.selectKind(events, Event.Start.class)) {
        runs.computeIfAbsent(start.name(), _ -> new ArrayList<>()).addAll(events);
      }
    }
    if (runs.isEmpty()) {
      throw new IllegalArgumentException("--results " + resultsDirectory + " holds no run log");
    }
    for (List<Event> events : runs.values()) {
      Report report = reportOptions.printReport(events);
      if (report.getOfferedChangeRate() > 0) {
        var _ = reportOptions.checkLimits(report);
      }
      System.out.println();
    }
    return 0;
  }
}
