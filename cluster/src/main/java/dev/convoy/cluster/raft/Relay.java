package dev.convoy.cluster.raft;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Carries a request to a leader through another member, when only the direct link has failed. */
final class Relay {
  private static final Endpoint<Request, Reply> FORWARD =
      new Endpoint<>("raft.forward", TrafficClass.INTERACTIVE, Request.class, Reply.class);

  private final Transport transport;
  private final Map<String, Endpoint<?, ?>> endpoints = new ConcurrentHashMap<>();

  @Tag("Request")
  private record Request(int targetId, String endpointName, long timeoutNanos, byte[] message) {}

  @Tag("Reply")
  private record Reply(byte[] message) {}

  Relay(Transport transport) {
    this.transport = transport;
    transport.registerHandler(
        FORWARD, (_, request) -> forward(endpoints.get(request.endpointName()), request));
  }

  void allowEndpoint(Endpoint<?, ?> endpoint) {
    endpoints.put(endpoint.name(), endpoint);
  }

  <Q, R> CompletableFuture<R> call(
      int relayId, int targetId, Endpoint<Q, R> endpoint, Q message, Duration timeout) {
    return transport
        .call(
            relayId,
            FORWARD,
            new Request(targetId, endpoint.name(), timeout.toNanos(), RecordCodec.encode(message)),
            timeout)
        .thenApply(reply -> RecordCodec.decode(reply.message(), endpoint.responseType()));
  }

  private <Q, R> CompletableFuture<Reply> forward(
      @Nullable Endpoint<Q, R> endpoint, Request request) {
    if (endpoint == null || !transport.isReachable(request.targetId())) {
      throw Futures.createUnavailable("node " + request.targetId() + " is unreachable");
    }
    transport.probeOverdue(request.targetId());
    return transport
        .call(
            request.targetId(),
            endpoint,
            RecordCodec.decode(request.message(), endpoint.requestType()),
            Duration.ofNanos(request.timeoutNanos()))
        .thenApply(reply -> new Reply(RecordCodec.encode(reply)));
  }
}
