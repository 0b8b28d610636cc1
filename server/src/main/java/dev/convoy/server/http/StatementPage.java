package dev.convoy.server.http;

import static dev.convoy.server.http.Pages.formatDuration;
import static dev.convoy.server.http.Pages.formatOutcome;
import static dev.convoy.server.http.Pages.formatStartTime;

import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.PlanSummary;
import dev.convoy.server.activity.StatementRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The page of one finished statement. */
record StatementPage(StatementRecord statement) {
  /** Followed by the statement's id. */
  static final String PATH = "/query/";

  Html renderPage() {
    return Pages.renderPage(
        "Statement " + statement.id(),
        Html.of(""),
        Html.fill(
            "<p><a href=\"/\">Overview</a></p><p>Sent by %s to node %s at %s UTC</p><pre>%s</pre>",
            statement.userName(),
            statement.getNodeId(),
            formatStartTime(statement),
            statement.sql()),
        renderPhases(),
        renderStages(),
        renderCounters(),
        renderPlan());
  }

  private Html renderPhases() {
    return Html.createTable(
        "Duration: " + formatDuration(statement.durationNanos()),
        List.of(),
        Arrays.stream(Phase.values())
            .map(
                phase ->
                    Html.createRow(
                        phase.getTitle(),
                        formatDuration(statement.getNanos(phase)),
                        renderShare(statement.getNanos(phase)))));
  }

  private Html renderStages() {
    List<QueryStatistics.Stage> stages = statement.statistics().stages();
    return stages.isEmpty()
        ? Html.of("")
        : Html.createTable(
            "Execution by stage",
            List.of("Stage", "CPU on all nodes", "Slowest task", ""),
            stages.stream()
                .map(
                    stage ->
                        Html.createRow(
                            stage.description(),
                            formatDuration(stage.cpuNanos()),
                            formatDuration(stage.elapsedNanos()),
                            renderShare(stage.elapsedNanos()))));
  }

  private Html renderShare(long nanos) {
    return Html.fill("<meter value=\"%s\" max=\"%s\"></meter>", nanos, statement.durationNanos());
  }

  private Html renderCounters() {
    QueryStatistics statistics = statement.statistics();
    return Html.createTable(
        "Counters",
        List.of(),
        Stream.of(
            Html.createRow(
                "Outcome",
                formatOutcome(statement)
                    + (statement.errorMessage().isEmpty() ? "" : ": " + statement.errorMessage())),
            Html.createRow("Rows", statement.rowCount()),
            Html.createRow(
                "Round trips",
                statistics.roundTripCount() + " (bound " + statistics.roundTripBound() + ")"),
            Html.createRow("Attempts", statement.attemptCount()),
            Html.createRow("Cached subplans", statistics.cachedSubplanCount()),
            Html.createRow("CPU", formatDuration(statistics.cpuNanos())),
            Html.createRow(
                "Skew",
                "the busiest node used "
                    + formatDuration(statistics.maxNodeCpuNanos())
                    + " of the CPU time; EXPLAIN ANALYZE gives the skew per operator"),
            Html.createRow(
                "Network",
                statistics.networkBytes() + " bytes in " + statistics.frameCount() + " frames"),
            Html.createRow(
                "Memory",
                statistics.peakMemoryBytes()
                    + " bytes on the busiest node, "
                    + statistics.spilledBytes()
                    + " bytes spilled")));
  }

  private Html renderPlan() {
    PlanSummary plan = statement.plan();
    if (plan.lines().isEmpty()) {
      return Html.of("");
    }
    Deque<String> lines = new ArrayDeque<>(plan.lines());
    Stream<Html> forms =
        plan.subqueries().stream()
            .flatMap(
                subquery ->
                    subquery.forms().stream()
                        .map(
                            form ->
                                Html.createRow(
                                    subquery.description(),
                                    form.name(),
                                    String.format(Locale.ROOT, "%.2f ms", form.cost()),
                                    form.isChosen()
                                        ? Html.fill("<b class=\"chosen\">%s</b>", "chosen")
                                        : "lost")));
    return Html.fill(
        "<h2>Plan</h2>%s%s",
        renderTree(lines, 0),
        plan.subqueries().isEmpty()
            ? ""
            : Html.createTable(
                "Subquery forms", List.of("Subquery", "Form", "Estimated cost", ""), forms));
  }

  /**
   * Consumes the leading lines with at least {@code minIndent} spaces, and nests them by
   * indentation.
   */
  private static Html renderTree(Deque<String> lines, int minIndent) {
    List<Html> items = new ArrayList<>();
    while (!lines.isEmpty() && getIndent(lines.getFirst()) >= minIndent) {
      String line = lines.removeFirst();
      String[] words = line.strip().split(" ", 2);
      items.add(
          Html.fill(
              "<li><b>%s</b> %s%s</li>",
              words[0], words.length > 1 ? words[1] : "", renderTree(lines, getIndent(line) + 1)));
    }
    return items.isEmpty() ? Html.of("") : Html.fill("<ul>%s</ul>", Html.join(items.stream()));
  }

  private static int getIndent(String line) {
    return line.length() - line.stripLeading().length();
  }
}
