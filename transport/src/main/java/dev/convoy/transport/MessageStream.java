package dev.convoy.transport;

import java.util.concurrent.CompletableFuture;

/** A sequence of one-way messages to one node. */
public interface MessageStream<M> {
  /**
   * Queues {@code message}. The future completes once the connection has room for more, and fails
   * with 08006.
   */
  CompletableFuture<Void> send(M message);
}
