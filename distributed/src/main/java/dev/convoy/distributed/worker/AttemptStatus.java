package dev.convoy.distributed.worker;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;

/** A node's answer to the coordinator of a late attempt. Both messages are one-way. */
@Tag("AttemptStatus")
public record AttemptStatus(long attemptId, State state) {
  public static final Endpoint<AttemptStatus, Void> ENDPOINT =
      Endpoint.createOneWay("query.status", TrafficClass.CONTROL, AttemptStatus.class);

  /** What the tasks of an attempt do on one node. */
  @Tag("State")
  public enum State {
    /** A replica has not caught up with the snapshot. */
    BEHIND,
    /** A task holds a CPU permit or waits for one. */
    RUNNING,
    /** The tasks wait for other nodes, have ended, or have not been requested yet. */
    IDLE
  }

  /** Asks a node for its status. */
  @Tag("Request")
  public record Request(long attemptId) {
    public static final Endpoint<Request, Void> ENDPOINT =
        Endpoint.createOneWay("query.status.request", TrafficClass.CONTROL, Request.class);
  }
}
