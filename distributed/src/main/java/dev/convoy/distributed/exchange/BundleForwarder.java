package dev.convoy.distributed.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.transport.MessageStream;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Regroups the bundles of one cell by receiver, without decoding them. The thread that delivers the
 * last bundle sends them on, so forwarding waits for no CPU permit. Thread-safe.
 */
final class BundleForwarder {
  private final long attemptId;
  private final int exchangeId;
  private final ReceiveBuffer buffer;
  private final IntFunction<MessageStream<StreamMessage>> streamOpener;
  private final BitSet pendingSenderIndexes = new BitSet();
  private final Map<Integer, List<StreamMessage.Rows>> framesByReceiver = new LinkedHashMap<>();
  private final CompletableFuture<Void> lastArrival = new CompletableFuture<>();
  private long bufferedBytes;

  BundleForwarder(
      long attemptId,
      int exchangeId,
      int[] senderIndexes,
      int[] receiverNodeIds,
      ReceiveBuffer buffer,
      IntFunction<MessageStream<StreamMessage>> streamOpener) {
    this.attemptId = attemptId;
    this.exchangeId = exchangeId;
    this.buffer = buffer;
    this.streamOpener = streamOpener;
    for (int senderIndex : senderIndexes) {
      pendingSenderIndexes.set(senderIndex);
    }
    for (int nodeId : receiverNodeIds) {
      framesByReceiver.put(nodeId, new ArrayList<>());
    }
  }

  /** Completes when all bundles have arrived. */
  CompletableFuture<Void> getLastArrival() {
    return lastArrival;
  }

  void acceptBundle(StreamMessage.Bundle bundle) {
    if (addFrames(bundle)) {
      lastArrival.complete(null);
    }
  }

  synchronized int[] getPendingSenderIndexes() {
    return pendingSenderIndexes.stream().toArray();
  }

  /** Returns whether {@code bundle} is the last one. */
  private synchronized boolean addFrames(StreamMessage.Bundle bundle) {
    if (!pendingSenderIndexes.get(bundle.senderIndex())) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE,
          "exchange " + exchangeId + " expects no bundle from worker " + bundle.senderIndex());
    }
    bufferedBytes += bundle.getPayloadBytes();
    buffer.addBytes(bundle.getPayloadBytes());
    for (StreamMessage.Part part : bundle.parts()) {
      StreamMessage.Rows frame =
          new StreamMessage.Rows(
              attemptId, exchangeId, bundle.senderIndex(), 0, true, part.payload());
      part.receiverNodeIds().forEach(id -> requireNonNull(framesByReceiver.get(id)).add(frame));
    }
    pendingSenderIndexes.clear(bundle.senderIndex());
    return pendingSenderIndexes.isEmpty();
  }

  /** Call once, after the last arrival. */
  CompletableFuture<Void> sendFrames() {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    framesByReceiver.forEach(
        (nodeId, frames) ->
            writes.add(
                streamOpener
                    .apply(nodeId)
                    .send(new StreamMessage.Forwarded(attemptId, exchangeId, frames))));
    framesByReceiver.clear();
    buffer.addBytes(-bufferedBytes);
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
  }
}
