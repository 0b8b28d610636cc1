package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks a forwarder to send an {@link AttemptStart} to each node of {@code readTokensByNode}, which
 * includes the forwarder, and to reply with all of their reports.
 */
public record GroupStart(
    long attemptId, byte[] encodedProgram, Map<Integer, Map<Integer, byte[]>> readTokensByNode) {
  public static final Endpoint<GroupStart, Reply> ENDPOINT =
      new Endpoint<>("query.start.group", TrafficClass.INTERACTIVE, GroupStart.class, Reply.class);

  /** {@code reports} omits the lost nodes. The forwarder's report counts the forwarded requests. */
  public record Reply(Map<Integer, NodeReport> reports) {}

  /**
   * Tells the coordinator of a failure at once. The reply waits for the group's other nodes, which
   * may wait for the failed node until they are stopped.
   */
  public record FailureNotice(long attemptId, int nodeId, NodeReport.Failure failure) {
    public static final Endpoint<FailureNotice, Void> ENDPOINT =
        Endpoint.createOneWay("query.failure", TrafficClass.INTERACTIVE, FailureNotice.class);
  }

  CompletableFuture<Reply> forwardRequests(int coordinatorId, Transport transport) {
    Map<Integer, NodeReport> reports = new ConcurrentHashMap<>();
    TrafficCounters counters = new TrafficCounters();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    readTokensByNode.forEach(
        (nodeId, readTokens) ->
            calls.add(
                transport
                    .call(
                        nodeId,
                        AttemptStart.ENDPOINT,
                        new AttemptStart(attemptId, encodedProgram, readTokens),
                        null,
                        // The coordinator has counted the forwarder's own request.
                        nodeId == transport.getLocalNodeId() ? null : counters)
                    .handle(
                        (report, cause) -> {
                          FailureNotice notice =
                              findFailure(nodeId, transport.getLocalNodeId(), report, cause);
                          if (notice != null) {
                            transport.send(coordinatorId, FailureNotice.ENDPOINT, notice);
                          }
                          return report == null ? null : reports.put(nodeId, report);
                        })));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              reports.computeIfPresent(
                  transport.getLocalNodeId(), (_, report) -> report.addTraffic(counters));
              return new Reply(reports);
            });
  }

  private @Nullable FailureNotice findFailure(
      int nodeId, int forwarderId, @Nullable NodeReport report, @Nullable Throwable cause) {
    if (report != null) {
      NodeReport.Failure failure = report.failure();
      return failure == null ? null : new FailureNotice(attemptId, nodeId, failure);
    }
    SqlException exception = SqlException.from(requireNonNull(cause));
    return new FailureNotice(
        attemptId,
        forwarderId,
        new NodeReport.Failure(exception.getState(), exception.getMessage(), nodeId));
  }
}
