package dev.convoy.distributed.worker;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import java.util.Map;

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
}
