package dev.convoy.distributed.worker;

import dev.convoy.distributed.exchange.NodeExchanges;
import dev.convoy.distributed.exchange.StreamMessage;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import java.util.List;

/**
 * Asks a node which of some slow attempts, or of their streams to the sender, have ended there. A
 * stop message or the last frame of a stream can be lost while both nodes answer pings, and the
 * attempt that expects it would wait forever.
 */
@Tag("AttemptInquiry")
record AttemptInquiry(List<Entry> entries) {
  static final Endpoint<AttemptInquiry, Void> ENDPOINT =
      Endpoint.createOneWay("query.inquiry", TrafficClass.INTERACTIVE, AttemptInquiry.class);

  /** {@code isStarted} says that the attempt is known to have started on the receiving node. */
  @Tag("Entry")
  record Entry(long attemptId, boolean isStarted) {}

  /** The streams of a running attempt whose last frames precede the reply. */
  @Tag("EndedStreams")
  record EndedStreams(long attemptId, List<NodeExchanges.StreamSource> sources) {}

  /**
   * A one-way message on the connection of the streams, so that it cannot overtake their last
   * frames.
   */
  @Tag("Reply")
  record Reply(List<Long> endedAttemptIds, List<EndedStreams> endedStreams) {
    static final Endpoint<Reply, Void> ENDPOINT =
        Endpoint.createOneWay(
            "query.inquiry.reply", StreamMessage.ENDPOINT.trafficClass(), Reply.class);
  }
}
