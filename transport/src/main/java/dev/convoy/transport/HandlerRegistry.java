package dev.convoy.transport;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.RecordCodec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handlers of one node, by the hash of their endpoint's name. */
final class HandlerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerRegistry.class);

  private final int localNodeId;
  private final Map<Integer, Handler<?>> handlers = new ConcurrentHashMap<>();

  HandlerRegistry(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  <Q, R> void registerHandler(
      Endpoint<Q, R> endpoint, BiFunction<Integer, Q, CompletableFuture<R>> handler) {
    handlers.merge(
        endpoint.name().hashCode(),
        new Handler<>(endpoint.name(), endpoint.requestType(), handler),
        (previous, added) -> {
          if (!previous.name().equals(added.name())) {
            throw new IllegalArgumentException(
                "the endpoint names "
                    + previous.name()
                    + " and "
                    + added.name()
                    + " have equal hashes");
          }
          return added;
        });
  }

  /** Passes {@code message}, an object or its encoding, to its handler. */
  CompletableFuture<?> dispatch(int senderId, int endpointId, Object message) {
    Handler<?> handler = handlers.get(endpointId);
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.CONNECTION_FAILURE, "node " + localNodeId + " is still starting"));
    }
    try {
      return handler.handle(senderId, message);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.CONNECTION_FAILURE, "node " + localNodeId + " is shutting down"));
    } catch (RuntimeException e) {
      if (!(e instanceof SqlException)) {
        LOGGER.error("The handler of {} failed", handler.name(), e);
      }
      return CompletableFuture.failedFuture(e);
    }
  }

  private record Handler<Q>(
      String name,
      Class<Q> requestType,
      BiFunction<Integer, Q, ? extends CompletableFuture<?>> function) {
    CompletableFuture<?> handle(int senderId, Object message) {
      return function.apply(
          senderId,
          message instanceof ByteReader payload
              ? RecordCodec.read(payload, requestType)
              : requestType.cast(message));
    }
  }
}
