package dev.convoy.distributed.exchange;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import java.util.List;

/** A one-way message about one stream. {@code attemptId} is unique in the cluster. */
@Tag("StreamMessage")
public sealed interface StreamMessage {
  Endpoint<StreamMessage, Void> ENDPOINT =
      Endpoint.createOneWay("query.stream", TrafficClass.INTERACTIVE, StreamMessage.class);

  /** On the control connection, so that a pause does not wait behind rows. */
  Endpoint<StreamMessage, Void> FLOW_ENDPOINT =
      Endpoint.createOneWay("query.flow", TrafficClass.CONTROL, StreamMessage.class);

  long attemptId();

  /** Returns the size of the rows in this message. */
  default long getPayloadBytes() {
    return switch (this) {
      case Rows rows -> rows.payload().length;
      case Bundle bundle -> bundle.parts().stream().mapToLong(part -> part.payload().length).sum();
      case Forwarded forwarded ->
          forwarded.frames().stream().mapToLong(Rows::getPayloadBytes).sum();
      case Flow _ -> 0;
    };
  }

  /** Rows: a sequence of receiver index, byte count and encoded batch. */
  @Tag("Rows")
  record Rows(
      long attemptId,
      int exchangeId,
      int senderIndex,
      int frameIndex,
      boolean isLast,
      byte[] payload)
      implements StreamMessage {}

  /** To a forwarder: the short streams of one worker. Its other streams are sent directly. */
  @Tag("Bundle")
  record Bundle(long attemptId, int exchangeId, int senderIndex, List<Part> parts)
      implements StreamMessage {}

  /** The whole stream to each of {@code receiverNodeIds}. */
  @Tag("Part")
  record Part(List<Integer> receiverNodeIds, byte[] payload) {}

  /** From a forwarder: the only frame of each short stream from its cell's senders. */
  @Tag("Forwarded")
  record Forwarded(long attemptId, int exchangeId, List<Rows> frames) implements StreamMessage {}

  /** From the receiving node: stops or restarts the sender. */
  @Tag("Flow")
  record Flow(long attemptId, int exchangeId, int senderIndex, boolean isPaused)
      implements StreamMessage {}
}
