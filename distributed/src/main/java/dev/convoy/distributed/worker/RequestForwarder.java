package dev.convoy.distributed.worker;

import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;

/** Starts groups of nodes on behalf of coordinators, and collects their reports. Thread-safe. */
final class RequestForwarder {
  private final Transport transport;
  private final Set<Group> groups = ConcurrentHashMap.newKeySet();

  RequestForwarder(Transport transport) {
    this.transport = transport;
  }

  CompletableFuture<GroupStart.Reply> forwardRequests(int coordinatorId, GroupStart start) {
    Group group = new Group(coordinatorId, start);
    groups.add(group);
    start.readTokensByNode().forEach(group::startMember);
    return group.reply;
  }

  /**
   * Probes the members that have not reported, for the attempts whose id passes {@code isOverdue}.
   * A request has no timeout, so only a probe ends the wait for a silent node.
   */
  void probeMembers(LongPredicate isOverdue) {
    for (Group group : groups) {
      if (isOverdue.test(group.start.attemptId())) {
        group.pendingNodeIds.forEach(transport::probe);
      }
    }
  }

  /** The requests of one {@link GroupStart}. */
  private final class Group {
    private final int coordinatorId;
    private final GroupStart start;
    private final int localId = transport.getLocalNodeId();
    private final Set<Integer> pendingNodeIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, NodeReport> reports = new ConcurrentHashMap<>();
    private final AtomicBoolean isNoticeSent = new AtomicBoolean();
    private final TrafficCounters counters = new TrafficCounters();
    private final CompletableFuture<GroupStart.Reply> reply = new CompletableFuture<>();

    Group(int coordinatorId, GroupStart start) {
      this.coordinatorId = coordinatorId;
      this.start = start;
      pendingNodeIds.addAll(start.readTokensByNode().keySet());
    }

    void startMember(int nodeId, Map<Integer, byte[]> readTokens) {
      AttemptStart request =
          new AttemptStart(start.attemptId(), start.encodedProgram(), readTokens);
      // The coordinator has counted the forwarder's own request.
      var _ =
          transport
              .call(
                  nodeId, AttemptStart.ENDPOINT, request, null, nodeId == localId ? null : counters)
              .whenComplete(
                  (report, cause) -> {
                    if (report == null) {
                      reportLoss(nodeId, SqlException.from(cause));
                    } else {
                      acceptReport(nodeId, report);
                    }
                    endMember(nodeId);
                  });
    }

    private void acceptReport(int nodeId, NodeReport report) {
      reports.put(nodeId, report);
      NodeReport.Failure failure = report.failure();
      if (failure != null) {
        sendNotice(nodeId, failure);
      }
    }

    private void reportLoss(int nodeId, SqlException cause) {
      sendNotice(localId, new NodeReport.Failure(cause.getState(), cause.getMessage(), nodeId));
    }

    private void sendNotice(int reporterId, NodeReport.Failure failure) {
      if (isNoticeSent.compareAndSet(false, true)) {
        transport.send(
            coordinatorId,
            GroupStart.FailureNotice.ENDPOINT,
            new GroupStart.FailureNotice(start.attemptId(), reporterId, failure));
      }
    }

    private void endMember(int nodeId) {
      pendingNodeIds.remove(nodeId);
      if (pendingNodeIds.isEmpty() && groups.remove(this)) {
        reports.computeIfPresent(localId, (_, report) -> report.addTraffic(counters));
        reply.complete(new GroupStart.Reply(reports));
      }
    }
  }
}
