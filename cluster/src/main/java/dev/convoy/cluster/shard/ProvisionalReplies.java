package dev.convoy.cluster.shard;

import dev.convoy.transport.Transport;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;

/**
 * Receives the messages by which a leader predicts that it will accept a prepare that it has not
 * yet replicated. One that is lost only makes its sender wait for the final reply.
 */
public final class ProvisionalReplies {
  private final Transport transport;
  private final Map<Long, IntConsumer> listeners = new ConcurrentHashMap<>();

  public ProvisionalReplies(Transport transport) {
    this.transport = transport;
    transport.registerReceiver(
        ShardProtocol.PROVISIONAL_REPLY,
        (leaderId, reply) ->
            Optional.ofNullable(listeners.remove(reply.previewId()))
                .ifPresent(listener -> listener.accept(leaderId)));
  }

  /**
   * Sends {@code request} with a new preview id, and runs {@code listener} with the leader's id at
   * its provisional reply.
   */
  public <T> CompletableFuture<T> sendRequest(
      LongFunction<CompletableFuture<T>> request, IntConsumer listener) {
    // Random, because a node that relays the request gets the reply.
    long previewId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    listeners.put(previewId, listener);
    return request.apply(previewId).whenComplete((_, _) -> listeners.remove(previewId));
  }

  /** Asks a leader for the final replies, which it otherwise delays to share a log entry. */
  public void requestFinalReplies(int leaderId, int groupId) {
    transport.send(leaderId, ShardProtocol.FLUSH, new ShardProtocol.Flush(groupId));
  }
}
