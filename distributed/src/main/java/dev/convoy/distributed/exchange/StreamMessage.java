package dev.convoy.distributed.exchange;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;

/** A one-way message about one stream. {@code attemptId} is unique in the cluster. */
public sealed interface StreamMessage {
  Endpoint<StreamMessage, Void> ENDPOINT =
      Endpoint.createOneWay("query.stream", TrafficClass.INTERACTIVE, StreamMessage.class);

  /** On the control connection, so that a pause does not wait behind rows. */
  Endpoint<StreamMessage, Void> FLOW_ENDPOINT =
      Endpoint.createOneWay("query.flow", TrafficClass.CONTROL, StreamMessage.class);

  long attemptId();

  /** Rows: a sequence of receiver index, byte count and encoded batch. */
  record Rows(
      long attemptId,
      int exchangeId,
      int senderIndex,
      int frameIndex,
      boolean isLast,
      byte[] payload)
      implements StreamMessage {}

  /** From the receiving node: stops or restarts the sender. */
  record Flow(long attemptId, int exchangeId, int senderIndex, boolean isPaused)
      implements StreamMessage {}
}
