package dev.convoy.server.http;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.security.Role;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.types.SqlException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The pages that show the cluster and this node's queries to {@code viewer}, who sees others' SQL
 * only as a superuser.
 */
record StatusPages(NodeServices node, Role viewer) {
  static final String QUERY_PATH = "/query/";

  private static final int RECENT_QUERY_COUNT = 50;
  private static final int MAX_SUMMARY_LENGTH = 160;
  private static final String PAGE =
      """
      <!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>%s</title>
      <style>
      :root { color-scheme: light dark; } body { font: 14px/1.5 system-ui, sans-serif; margin: 1.5rem 2rem; }
      h2 { font-size: 1.1rem; margin: 1.8rem 0 .4rem; } table { border-collapse: collapse; }
      th, td { border-bottom: 1px solid #8884; padding: .2rem 1.2rem .2rem 0; text-align: left; vertical-align: top; }
      pre { background: #8882; padding: .8rem; white-space: pre-wrap; } .up, .chosen { color: #1a8f3c; } .down { color: #d33; } .recovering { color: #c70; }
      ul { list-style: none; margin: 0; padding-left: 1.1rem; } li li { border-left: 1px solid #888; }
      li li::before { content: ""; display: inline-block; width: .7rem; margin: 0 .3rem .3em 0; border-top: 1px solid #888; }
      li li:last-child { border-image: linear-gradient(#888 .8em, transparent .8em) 1; }
      </style><h1>%s</h1>%s</html>""";

  Html renderOverview() {
    Html clusterPart;
    try {
      clusterPart = renderCluster(node.cluster().getStatus());
    } catch (SqlException failure) {
      clusterPart =
          Html.fill(
              "<p class=\"down\">The state of the cluster is unknown: %s</p>",
              failure.getMessage());
    }
    Stream<Html> queries =
        node.queryLog().getTraces().reversed().stream()
            .filter(trace -> canSee(trace.getUserName()))
            .limit(RECENT_QUERY_COUNT)
            .map(
                trace ->
                    Html.createRow(
                        formatTime(trace.getStartTime()),
                        trace.getUserName(),
                        formatDuration(trace.getDurationNanos()),
                        trace.getRowCount(),
                        trace.getStatistics().roundTripCount(),
                        formatOutcome(trace),
                        Html.fill(
                            "<a href=\"%s\">%s</a>",
                            QUERY_PATH + trace.getId(), summarizeSql(trace.getSql()))));
    return renderPage(
        "Convoy node " + node.nodeId(),
        Html.fill(
            "%s%s",
            clusterPart,
            Html.createTable(
                "Recent statements on this node",
                List.of("Start (UTC)", "User", "Duration", "Rows", "Round trips", "Outcome", "SQL"),
                queries)));
  }

  /** Returns nothing if the statement has left the log. */
  Optional<Html> renderQuery(long queryId) {
    return node.queryLog().getTraces().stream()
        .filter(trace -> trace.getId() == queryId && canSee(trace.getUserName()))
        .findFirst()
        .map(
            trace ->
                renderPage(
                    "Statement " + queryId,
                    Html.fill(
                        "<p><a href=\"/\">Overview</a></p><pre>%s</pre>%s%s",
                        trace.getSql(), renderCounters(trace), renderPlan(trace))));
  }

  private Html renderCluster(ClusterStatus cluster) {
    Stream<Html> nodes =
        cluster.nodes().stream()
            .map(
                status -> {
                  int nodeId = status.node().nodeId();
                  String state = status.state().name().toLowerCase(Locale.ROOT);
                  String metadata =
                      cluster.metadataLeaderId() == nodeId
                          ? "leader"
                          : cluster.metadataNodeIds().contains(nodeId) ? "member" : "";
                  return Html.createRow(
                      nodeId,
                      status.node().host(),
                      Html.fill(
                          "<span class=\"%s\">%s</span>%s",
                          state, state, status.isLeaving() ? ", leaving" : ""),
                      metadata,
                      Html.join(
                          cluster.shards().stream()
                              .filter(shard -> shard.replicaNodeIds().contains(nodeId))
                              .map(
                                  shard ->
                                      Html.fill(
                                          shard.leaderNodeId() == nodeId ? "<b>%s</b>" : "%s",
                                          shard.shardId()))));
                });
    Stream<Html> running =
        node.sessions().listSessions(cluster, null).stream()
            .filter(session -> session.state().equals("active") && canSee(session.userName()))
            .map(
                session ->
                    Html.createRow(
                        session.processId(),
                        session.nodeId(),
                        session.userName(),
                        formatDuration(
                            1000
                                * (SessionActivity.toMicroseconds(Instant.now())
                                    - requireNonNull(session.statementStartMicroseconds()))),
                        summarizeSql(session.sql())));
    return Html.fill(
        "%s%s",
        Html.createTable(
            "Nodes",
            List.of("Node", "Host", "State", "Metadata group", "Shard replicas (leaders in bold)"),
            nodes),
        Html.createTable(
            "Running statements", List.of("pid", "Node", "User", "Duration", "SQL"), running));
  }

  private static Html renderCounters(StatementTrace trace) {
    QueryStatistics statistics = trace.getStatistics();
    SqlException failure = trace.getFailure();
    return Html.createTable(
        "Counters",
        List.of(),
        Stream.of(
            Html.createRow(
                "Outcome",
                failure == null
                    ? formatOutcome(trace)
                    : formatOutcome(trace) + ": " + failure.getMessage()),
            Html.createRow(
                "Duration",
                formatDuration(trace.getDurationNanos())
                    + ", of which planning "
                    + formatDuration(trace.getPlanningNanos())),
            Html.createRow("Rows", trace.getRowCount()),
            Html.createRow(
                "Round trips",
                statistics.roundTripCount() + " (bound " + statistics.roundTripBound() + ")"),
            Html.createRow("Attempts", trace.getAttemptCount()),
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

  private static Html renderPlan(StatementTrace trace) {
    OptimizedPlan plan = trace.getPlan();
    if (plan == null) {
      return Html.of("");
    }
    Deque<String> lines =
        new ArrayDeque<>(PlanExplainer.explainPlan(plan, false, trace.getStatistics().profiles()));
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

  private static Html renderPage(String title, Html body) {
    return Html.fill(PAGE, title, title, body);
  }

  private boolean canSee(String userName) {
    return viewer.isSuperuser() || viewer.name().equals(userName);
  }

  private static String formatOutcome(StatementTrace trace) {
    SqlException failure = trace.getFailure();
    return failure == null ? "success" : "error " + failure.getState().getCode();
  }

  private static String summarizeSql(String sql) {
    String line = sql.replaceAll("\\s+", " ");
    return line.length() > MAX_SUMMARY_LENGTH
        ? line.substring(0, MAX_SUMMARY_LENGTH) + "..."
        : line;
  }

  private static String formatTime(Instant time) {
    return time.atOffset(ZoneOffset.UTC)
        .format(java.time.format.DateTimeFormatter.ofPattern("HH:mm:ss"));
  }

  private static String formatDuration(long nanos) {
    return String.format(Locale.ROOT, "%.1f\u00A0ms", nanos / 1e6);
  }
}
