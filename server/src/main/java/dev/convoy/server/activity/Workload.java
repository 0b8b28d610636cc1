package dev.convoy.server.activity;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.plan.expression.Constant;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups the successful statements in the query logs of all nodes by their text without constants.
 */
public final class Workload {
  /** The {@code executionCount} similar statements of one user, with the latest as an example. */
  @Tag("StatementGroup")
  public record StatementGroup(
      String userName,
      String sql,
      List<Constant> parameters,
      long executionCount,
      long durationNanos) {}

  @Tag("Request")
  record Request(@Nullable RoleIdentity owner) {}

  @Tag("Reply")
  record Reply(List<StatementGroup> groups) {}

  private static final Endpoint<Request, Reply> LIST =
      new Endpoint<>("workload.list", TrafficClass.INTERACTIVE, Request.class, Reply.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_GROUP_COUNT = 50;
  private static final Pattern CONSTANT = Pattern.compile("'[^']*+'|\\b\\d[\\d.]*+");

  private final Transport transport;

  public Workload(Transport transport, QueryLog queryLog) {
    this.transport = transport;
    transport.registerHandler(
        LIST,
        (_, request) ->
            CompletableFuture.supplyAsync(
                () -> new Reply(listLocalGroups(queryLog, request.owner)),
                Thread::startVirtualThread));
  }

  /**
   * Returns the groups that took the most time on the nodes that answer in time: those of {@code
   * owner}, or all if it is null.
   */
  public List<StatementGroup> listGroups(ClusterStatus cluster, @Nullable RoleIdentity owner) {
    List<CompletableFuture<Reply>> replies =
        cluster.nodes().stream()
            .map(
                status -> transport.call(status.node().nodeId(), LIST, new Request(owner), TIMEOUT))
            .toList();
    return mergeGroups(
        replies.stream()
            .flatMap(
                reply -> reply.exceptionally(_ -> new Reply(List.of())).join().groups().stream()));
  }

  private static List<StatementGroup> listLocalGroups(
      QueryLog queryLog, @Nullable RoleIdentity owner) {
    List<StatementGroup> groups = new ArrayList<>();
    for (StatementTrace trace : queryLog.listRecentTraces(owner)) {
      StatementRecord statement = trace.toRecord(false);
      List<Constant> parameters = trace.getParameters();
      if (parameters != null && statement.state() == SqlState.SUCCESSFUL_COMPLETION) {
        groups.add(
            new StatementGroup(
                statement.userName(), statement.sql(), parameters, 1, statement.getServerNanos()));
      }
    }
    return mergeGroups(groups.stream());
  }

  private static List<StatementGroup> mergeGroups(Stream<StatementGroup> groups) {
    Map<List<String>, StatementGroup> merged =
        groups.collect(
            Collectors.toMap(
                group -> List.of(group.userName, CONSTANT.matcher(group.sql).replaceAll("?")),
                group -> group,
                (first, second) ->
                    new StatementGroup(
                        second.userName,
                        second.sql,
                        second.parameters,
                        first.executionCount + second.executionCount,
                        first.durationNanos + second.durationNanos)));
    return merged.values().stream()
        .sorted(Comparator.comparingLong(StatementGroup::durationNanos).reversed())
        .limit(MAX_GROUP_COUNT)
        .toList();
  }
}
