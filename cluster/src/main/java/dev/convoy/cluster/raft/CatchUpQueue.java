package dev.convoy.cluster.raft;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests of this node's replicas for the logs and snapshots of one source node. Their large
 * replies share one connection, and the source still sends a reply whose request has timed out. So
 * only a few requests are in flight, the others wait here in order of arrival without a timeout,
 * and the timeout grows with the measured latency. Thread-safe.
 */
final class CatchUpQueue {
  /** The metadata group may exceed this limit, because all shards depend on its recovery. */
  static final int MAX_IN_FLIGHT_COUNT = 4;

  private static final long MIN_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  private final Transport transport;
  private final int sourceId;
  private final Executor executor;
  private final LongSupplier nanoClock;
  private final Queue<Request<?, ?>> waiting = new ArrayDeque<>();
  private final List<Request<?, ?>> inFlight = new ArrayList<>();
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private long lastFinishNanos;

  private record Request<Q, R>(
      int groupId, Endpoint<Q, R> endpoint, Q message, CompletableFuture<R> result) {}

  CatchUpQueue(Transport transport, int sourceId, Executor executor, LongSupplier nanoClock) {
    this.transport = transport;
    this.sourceId = sourceId;
    this.executor = executor;
    this.nanoClock = nanoClock;
  }

  /** Fails as {@link Transport#call} does, or with the 08006 of a request ahead of this one. */
  <Q, R> CompletableFuture<R> submitRequest(int groupId, Endpoint<Q, R> endpoint, Q message) {
    Request<Q, R> request = new Request<>(groupId, endpoint, message, new CompletableFuture<>());
    synchronized (this) {
      if (inFlight.isEmpty() && nanoClock.getAsLong() - lastFinishNanos > MIN_TIMEOUT_NANOS) {
        timeoutNanos = MIN_TIMEOUT_NANOS;
      }
      if (groupId >= 0 && inFlight.size() >= MAX_IN_FLIGHT_COUNT) {
        waiting.add(request);
        return request.result();
      }
      inFlight.add(request);
    }
    sendRequest(request);
    return request.result();
  }

  /** Fails the requests of {@code groupId}. One in flight counts until its reply or timeout. */
  void cancelRequests(int groupId) {
    List<Request<?, ?>> requests = new ArrayList<>();
    synchronized (this) {
      requests.addAll(inFlight);
      requests.addAll(waiting);
      waiting.removeIf(request -> request.groupId() == groupId);
    }
    String message = "the replica of " + RaftHost.getGroupName(groupId) + " is closed";
    requests.stream()
        .filter(request -> request.groupId() == groupId)
        .forEach(
            request -> request.result().completeExceptionally(Futures.createUnavailable(message)));
  }

  /** Makes the requests to a dead source fail before their timeout. Call often. */
  void probeSource() {
    synchronized (this) {
      if (inFlight.isEmpty()) {
        return;
      }
    }
    transport.probe(sourceId);
  }

  private synchronized Duration getTimeout() {
    return Duration.ofNanos(timeoutNanos);
  }

  private <Q, R> void sendRequest(Request<Q, R> request) {
    long sendNanos = nanoClock.getAsLong();
    var _ =
        transport
            .call(sourceId, request.endpoint(), request.message(), getTimeout())
            .whenComplete(
                (reply, failure) -> {
                  finishRequest(request, sendNanos, failure);
                  if (failure == null) {
                    request.result().complete(reply);
                  } else {
                    request.result().completeExceptionally(failure);
                  }
                });
  }

  private void finishRequest(Request<?, ?> request, long sendNanos, @Nullable Throwable failure) {
    List<Request<?, ?>> rejected = new ArrayList<>();
    Request<?, ?> next;
    synchronized (this) {
      inFlight.remove(request);
      lastFinishNanos = nanoClock.getAsLong();
      timeoutNanos = Math.clamp(2 * (lastFinishNanos - sendNanos), timeoutNanos, MAX_TIMEOUT_NANOS);
      if (failure != null && SqlException.from(failure).getState() == SqlState.CONNECTION_FAILURE) {
        // Their replicas can choose another source now, instead of timing out a few at a time.
        rejected.addAll(waiting);
        waiting.clear();
      }
      next = inFlight.size() < MAX_IN_FLIGHT_COUNT ? waiting.poll() : null;
      if (next != null) {
        inFlight.add(next);
      }
    }
    rejected.forEach(other -> other.result().completeExceptionally(failure));
    if (next != null) {
      executor.execute(() -> sendRequest(next));
    }
  }
}
