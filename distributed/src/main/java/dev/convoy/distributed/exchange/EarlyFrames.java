package dev.convoy.distributed.exchange;

import com.google.common.collect.Maps;
import dev.convoy.runtime.QueryResources;
import dev.convoy.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Limits the frames that reach a node before their attempt's request: reserves their memory, and
 * pauses the streams that exceed the smallest window. Not thread-safe.
 */
public final class EarlyFrames implements AutoCloseable {
  private final Transport transport;
  private final QueryResources resources;
  private final ReceiveBuffer buffer;
  private final Map<Sender, Long> byteCounts = new HashMap<>();

  private record Sender(int nodeId, long attemptId, int exchangeId, int senderIndex) {}

  /** Takes ownership of {@code resources}. */
  public EarlyFrames(Transport transport, QueryResources resources) {
    this.transport = transport;
    this.resources = resources;
    buffer = new ReceiveBuffer(resources.createReservation());
  }

  /** Counts a message that the caller keeps. Raises 53200 at the node's hard limit. */
  public void addMessage(int senderNodeId, StreamMessage message) {
    long frameBytes = message.getPayloadBytes();
    buffer.addBytes(frameBytes);
    if (!(message instanceof StreamMessage.Rows frame)) {
      return;
    }
    Sender sender =
        new Sender(senderNodeId, frame.attemptId(), frame.exchangeId(), frame.senderIndex());
    long byteCount = byteCounts.merge(sender, (long) frameBytes, Long::sum);
    if (exceedsWindow(byteCount) && !exceedsWindow(byteCount - frameBytes)) {
      sendFlow(sender, true);
    }
  }

  /**
   * Resumes the paused streams. Call before the attempt gets the frames, which may pause them
   * again.
   *
   * @param unreachableListener gets each node that stays paused, because the transport drops the
   *     message. The transport itself reports a later loss.
   */
  public void resumeStreams(IntConsumer unreachableListener) {
    for (Sender sender : Maps.filterValues(byteCounts, EarlyFrames::exceedsWindow).keySet()) {
      if (transport.isReachable(sender.nodeId())) {
        sendFlow(sender, false);
      } else {
        unreachableListener.accept(sender.nodeId());
      }
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  private static boolean exceedsWindow(long byteCount) {
    return byteCount > NodeExchanges.MIN_WINDOW_BYTES;
  }

  private void sendFlow(Sender sender, boolean isPaused) {
    transport.send(
        sender.nodeId(),
        StreamMessage.FLOW_ENDPOINT,
        new StreamMessage.Flow(
            sender.attemptId(), sender.exchangeId(), sender.senderIndex(), isPaused));
  }
}
