package dev.convoy.distributed.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Collects the short streams from one worker to the receivers of one cell. It is sent, even if it
 * is empty, when each of the streams has been added or omitted. Used by the sending task only.
 */
final class OutboundBundle {
  private final boolean isBroadcast;
  private final long maxStreamBytes;
  private final Function<List<StreamMessage.Part>, CompletableFuture<Void>> sender;
  private List<StreamMessage.Part> parts = new ArrayList<>();
  // Includes 1 for the call of start, since a bundle may have no stream.
  private int pendingCount = 1;

  OutboundBundle(
      boolean isBroadcast,
      long maxStreamBytes,
      Function<List<StreamMessage.Part>, CompletableFuture<Void>> sender) {
    this.isBroadcast = isBroadcast;
    this.maxStreamBytes = maxStreamBytes;
    this.sender = sender;
  }

  void registerStream() {
    pendingCount++;
  }

  /** Call once, after all streams are registered. */
  CompletableFuture<Void> start() {
    return sendIfComplete();
  }

  /** The streams of a broadcast share one payload, so forwarding adds few bytes at any size. */
  boolean acceptsStream(int byteCount) {
    return isBroadcast || byteCount <= maxStreamBytes;
  }

  CompletableFuture<Void> addStream(int receiverNodeId, Supplier<byte[]> payload) {
    if (!isBroadcast || parts.isEmpty()) {
      parts.add(new StreamMessage.Part(new ArrayList<>(), payload.get()));
    }
    parts.getLast().receiverNodeIds().add(receiverNodeId);
    return sendIfComplete();
  }

  /** Call with the first direct frame of a stream. */
  CompletableFuture<Void> omitStream() {
    return sendIfComplete();
  }

  private CompletableFuture<Void> sendIfComplete() {
    if (--pendingCount > 0) {
      return CompletableFuture.allOf();
    }
    List<StreamMessage.Part> completeParts = parts;
    parts = List.of();
    return sender.apply(completeParts);
  }
}
