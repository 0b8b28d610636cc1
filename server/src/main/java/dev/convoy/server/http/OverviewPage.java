package dev.convoy.server.http;

import static dev.convoy.server.http.Pages.formatDuration;
import static dev.convoy.server.http.Pages.formatOutcome;
import static dev.convoy.server.http.Pages.formatStartTime;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.NodeState;
import dev.convoy.server.activity.ClusterQueryLog;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.RoleIdentity;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionStatus;
import dev.convoy.server.activity.StatementRecord;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.statement.NodeServices;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The page that shows the cluster and its statements.
 *
 * @param visibleOwner the user whose statements are shown, or null for all
 */
record OverviewPage(NodeServices node, NodeStates nodeStates, @Nullable RoleIdentity visibleOwner) {
  static final Duration REFRESH_PERIOD = Duration.ofSeconds(5);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
  private static final int RUNNING_STATEMENT_COUNT = 10;
  private static final int SLOW_STATEMENT_COUNT = 20;
  private static final int RECENT_STATEMENT_COUNT = 50;
  private static final int MAX_SUMMARY_LENGTH = 160;

  Html renderPage() {
    ClusterStatus members = node.cluster().getKnownMembers();
    CompletableFuture<Optional<ClusterStatus>> request =
        CompletableFuture.supplyAsync(
                () -> Optional.of(node.cluster().getStatus()), Thread::startVirtualThread)
            .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> Optional.empty());
    CompletableFuture<ClusterStatus> observation =
        CompletableFuture.supplyAsync(
            () -> nodeStates.observeStatus(members), Thread::startVirtualThread);
    ClusterQueryLog.Ranking ranking =
        node.queryLog().rankStatements(members.listNodeIds(), visibleOwner, SLOW_STATEMENT_COUNT);
    Optional<ClusterStatus> status = request.join();
    ClusterStatus observed = observation.join();
    return Pages.renderPage(
        "Convoy node " + node.nodeId(),
        Html.fill("<meta http-equiv=\"refresh\" content=\"%s\">", REFRESH_PERIOD.toSeconds()),
        renderWarning(
            status.isEmpty(),
            "The metadata group does not answer. These are the last known nodes, in the states that they report to this node."),
        renderWarning(
            !ranking.unreachableNodeIds().isEmpty(),
            "The statements of these nodes are missing, because they do not answer: "
                + ranking.unreachableNodeIds()),
        renderReplicaWarnings(status.orElse(observed)),
        new BackupStatusFormatter(node.backups().listStatuses()).renderTable(),
        status.isEmpty()
            ? Html.of("")
            : new SubscriptionReport(node).renderTable(visibleOwner == null),
        renderRunningStatements(observed),
        renderStatements("Slowest statements of the last hour", ranking.statements().stream()),
        renderZones(status.orElse(observed)),
        renderNodes(status.orElse(observed)),
        renderStatements(
            "Recent statements on this node",
            node.queryLog().getLocalLog().listRecentTraces(visibleOwner).reversed().stream()
                .limit(RECENT_STATEMENT_COUNT)
                .map(trace -> trace.toRecord(false))));
  }

  private static Html renderWarning(boolean isShown, String text) {
    return isShown ? Html.fill("<p class=\"down\" role=\"alert\">%s</p>", text) : Html.of("");
  }

  private static Html renderReplicaWarnings(ClusterStatus cluster) {
    Set<Integer> upNodeIds =
        cluster.nodes().stream()
            .filter(status -> status.state() == NodeState.UP)
            .map(status -> status.node().nodeId())
            .collect(Collectors.toSet());
    Map<String, List<Integer>> shardIdsByWarning = new TreeMap<>();
    for (ClusterStatus.ShardStatus shard : cluster.shards()) {
      long upCount = shard.replicaNodeIds().stream().filter(upNodeIds::contains).count();
      if (upCount < shard.replicaNodeIds().size()) {
        shardIdsByWarning
            .computeIfAbsent(
                "Shards with only %d of %d replicas up: "
                    .formatted(upCount, shard.replicaNodeIds().size()),
                _ -> new ArrayList<>())
            .add(shard.shardId());
      }
    }
    return Html.join(
        shardIdsByWarning.entrySet().stream()
            .map(entry -> renderWarning(true, entry.getKey() + entry.getValue())));
  }

  private static Html renderZones(ClusterStatus cluster) {
    List<ClusterStatus.ZoneStatus> zones = cluster.describeZones();
    return zones.isEmpty()
        ? Html.of("")
        : Html.createTable(
            "Zones",
            List.of("Zone", "Nodes", "The cluster survives its loss"),
            zones.stream().map(OverviewPage::renderZone));
  }

  private static Html renderZone(ClusterStatus.ZoneStatus zone) {
    return Html.createRow(
        zone.name(),
        zone.nodeIds().size(),
        zone.isSafeToStop()
            ? Html.of("yes")
            : Html.fill(
                "<span class=\"down\">no</span>: needed by %s",
                String.join(", ", zone.dependentGroupNames())));
  }

  private static Html renderNodes(ClusterStatus cluster) {
    return Html.createTable(
        "Nodes",
        List.of(
            "Node",
            "Host",
            "Zone",
            "Build",
            "State",
            "Metadata group",
            "Shard replicas (leaders in bold)"),
        cluster.nodes().stream().map(status -> renderNode(status, cluster)));
  }

  private static Html renderNode(ClusterStatus.NodeStatus status, ClusterStatus cluster) {
    int nodeId = status.node().nodeId();
    String state = status.state().name().toLowerCase(Locale.ROOT);
    String membership = cluster.metadataNodeIds().contains(nodeId) ? "member" : "";
    return Html.createRow(
        nodeId,
        status.node().host(),
        requireNonNullElse(status.node().zone(), ""),
        status.findBuildVersion().orElse(""),
        Html.fill(
            "<span class=\"%s\">%s</span>%s", state, state, status.isLeaving() ? ", leaving" : ""),
        cluster.metadataLeaderId() == nodeId ? "leader" : membership,
        Html.join(
            cluster.shards().stream()
                .filter(shard -> shard.replicaNodeIds().contains(nodeId))
                .map(
                    shard ->
                        Html.fill(
                            shard.leaderNodeId() == nodeId ? "<b>%s</b>" : "%s",
                            shard.shardId()))));
  }

  private Html renderRunningStatements(ClusterStatus cluster) {
    List<SessionStatus> sessions =
        node.sessions().listSessions(cluster, visibleOwner).stream()
            .filter(session -> session.state().equals("active"))
            .toList();
    long now = SessionActivity.toMicroseconds(Instant.now());
    ToLongFunction<SessionStatus> ageNanos =
        session ->
            TimeUnit.MICROSECONDS.toNanos(
                now - requireNonNull(session.statementStartMicroseconds()));
    return Html.createTable(
        sessions.size() <= RUNNING_STATEMENT_COUNT
            ? "Running statements"
            : "Running statements: the oldest %d of %d"
                .formatted(RUNNING_STATEMENT_COUNT, sessions.size()),
        List.of("pid", "Node", "User", "Duration", "SQL"),
        sessions.stream()
            .sorted(Comparator.comparingLong(ageNanos).reversed())
            .limit(RUNNING_STATEMENT_COUNT)
            .map(
                session ->
                    Html.createRow(
                        session.processId(),
                        session.nodeId(),
                        session.userName(),
                        formatDuration(ageNanos.applyAsLong(session)),
                        summarizeSql(session.sql()))));
  }

  private static Html renderStatements(String title, Stream<StatementRecord> statements) {
    return Html.createTable(
        title,
        List.of(
            "Start (UTC)",
            "Node",
            "User",
            "Duration",
            "Longest phase",
            "Rows",
            "Round trips",
            "Outcome",
            "SQL"),
        statements.map(OverviewPage::renderStatement));
  }

  private static Html renderStatement(StatementRecord statement) {
    Phase longest =
        Collections.max(List.of(Phase.values()), Comparator.comparingLong(statement::getNanos));
    return Html.createRow(
        formatStartTime(statement),
        statement.getNodeId(),
        statement.userName(),
        formatDuration(statement.durationNanos()),
        longest.getTitle() + " " + formatDuration(statement.getNanos(longest)),
        statement.rowCount(),
        statement.statistics().roundTripCount(),
        formatOutcome(statement),
        Html.fill(
            "<a href=\"%s\">%s</a>",
            StatementPage.PATH + statement.id(), summarizeSql(statement.sql())));
  }

  private static String summarizeSql(String sql) {
    // The text of a running statement may have megabytes.
    String prefix = StatementTrace.truncateText(sql, 8 * MAX_SUMMARY_LENGTH);
    return StatementTrace.truncateText(prefix.replaceAll("\\s+", " "), MAX_SUMMARY_LENGTH);
  }
}
