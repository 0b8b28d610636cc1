package dev.convoy.cluster.raft;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leader of a group. It tries the members in turn while they answer 57P03 or
 * are unreachable, and waits while the leader answers 53000, so every request must be idempotent.
 */
public final class LeaderClient {
  private static final long MAX_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long MAX_OVERLOAD_BACKOFF_MILLIS = 1000;

  private final Transport transport;
  private final Relay relay;
  private final IntFunction<List<Integer>> candidateIds;
  private final Map<Integer, Integer> leaderIds = new ConcurrentHashMap<>();
  private final Map<Integer, AtomicInteger> pendingCounts = new ConcurrentHashMap<>();
  private final LongAdder retryCount = new LongAdder();
  private volatile boolean isClosed;

  /** {@code candidateIds} maps a group id to the nodes that may lead it, the likeliest first. */
  public LeaderClient(Transport transport, IntFunction<List<Integer>> candidateIds) {
    this.transport = transport;
    this.candidateIds = candidateIds;
    relay = new Relay(transport);
  }

  /** Lets this node forward requests of {@code endpoints} for peers that cannot reach a leader. */
  public void relayEndpoints(Endpoint<?, ?>... endpoints) {
    Stream.of(endpoints).forEach(relay::allowEndpoint);
  }

  /** Fails with 57P03, naming the group, if no leader has answered within {@code timeout}. */
  public <Q, R> CompletableFuture<R> call(
      int groupId, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
    return new Call<>(groupId, endpoint, request, timeout, null).start();
  }

  /** As {@link #call}, but accepts a reply only if a quorum confirms the claim in it. */
  public <Q, R> CompletableFuture<R> read(
      int groupId,
      Endpoint<Q, R> endpoint,
      Q request,
      Duration timeout,
      Function<R, LeaderClaim> claimOfReply) {
    return new Call<>(groupId, endpoint, request, timeout, claimOfReply).start();
  }

  /** Probes the nodes that owe a reply, so that a paused one fails within a second. Call often. */
  public void tick() {
    pendingCounts.forEach(
        (nodeId, count) -> {
          if (count.get() > 0) {
            transport.probe(nodeId);
          }
        });
  }

  public long getRetryCount() {
    return retryCount.sum();
  }

  /** Makes calls fail instead of retrying. */
  public void close() {
    isClosed = true;
  }

  private final class Call<Q, R> {
    private final int groupId;
    private final Endpoint<Q, R> endpoint;
    private final Q request;
    private final Duration timeout;
    private final @Nullable Function<R, LeaderClaim> claimOfReply;
    private final long deadlineNanos;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private int attemptCount;

    Call(
        int groupId,
        Endpoint<Q, R> endpoint,
        Q request,
        Duration timeout,
        @Nullable Function<R, LeaderClaim> claimOfReply) {
      this.claimOfReply = claimOfReply;
      this.groupId = groupId;
      this.endpoint = endpoint;
      this.request = request;
      this.timeout = timeout;
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    CompletableFuture<R> start() {
      sendTo(leaderIds.getOrDefault(groupId, candidateIds.apply(groupId).getFirst()));
      return result;
    }

    private void sendTo(int nodeId) {
      AtomicInteger pendingCount = pendingCounts.computeIfAbsent(nodeId, _ -> new AtomicInteger());
      pendingCount.incrementAndGet();
      var _ =
          attempt(nodeId)
              .whenComplete(
                  (reply, failure) -> {
                    pendingCount.decrementAndGet();
                    if (failure == null) {
                      leaderIds.put(groupId, nodeId);
                      result.complete(reply);
                    } else {
                      retryAfter(nodeId, SqlException.from(failure));
                    }
                  });
    }

    private CompletableFuture<R> attempt(int nodeId) {
      CompletableFuture<R> reply = send(nodeId);
      if (claimOfReply == null || reply.isCompletedExceptionally()) {
        return reply;
      }
      ClaimCheck check =
          new ClaimCheck(transport, groupId, nodeId, candidateIds.apply(groupId), attemptCount > 0);
      return reply.thenCompose(
          value -> check.confirm(claimOfReply.apply(value)).thenApply(_ -> value));
    }

    private CompletableFuture<R> send(int nodeId) {
      // One lost reply must not use up the whole timeout.
      Duration attemptTimeout =
          Duration.ofNanos(
              Math.clamp(
                  deadlineNanos - System.nanoTime(),
                  1,
                  Math.min(MAX_ATTEMPT_NANOS, timeout.toNanos() / 3)));
      if (transport.isReachable(nodeId)) {
        return transport.call(nodeId, endpoint, request, attemptTimeout);
      }
      List<Integer> relayIds =
          candidateIds.apply(groupId).stream()
              .filter(id -> id != transport.getLocalNodeId() && transport.isReachable(id))
              .toList();
      if (relayIds.isEmpty()) {
        return CompletableFuture.failedFuture(
            Futures.createUnavailable("node " + nodeId + " is unreachable"));
      }
      return relay.call(
          relayIds.get(ThreadLocalRandom.current().nextInt(relayIds.size())),
          nodeId,
          endpoint,
          request,
          attemptTimeout);
    }

    private void retryAfter(int failedNodeId, SqlException failure) {
      boolean isOverloaded = failure.getState() == SqlState.INSUFFICIENT_RESOURCES;
      if (!isOverloaded
          && failure.getState() != SqlState.CANNOT_CONNECT_NOW
          && failure.getState() != SqlState.CONNECTION_FAILURE) {
        result.completeExceptionally(failure);
      } else if (isClosed) {
        result.completeExceptionally(
            new SqlException(SqlState.ADMIN_SHUTDOWN, "the node is shutting down"));
      } else if (System.nanoTime() - deadlineNanos >= 0) {
        String group = groupId < 0 ? "the metadata group" : "shard " + groupId;
        result.completeExceptionally(
            Futures.createUnavailable(
                group
                    + " had no available leader for "
                    + timeout.toSeconds()
                    + " s: "
                    + failure.getMessage()));
      } else if (isOverloaded) {
        var _ =
            Futures.delay(
                    ThreadLocalRandom.current()
                        .nextLong(MAX_BACKOFF_MILLIS, MAX_OVERLOAD_BACKOFF_MILLIS))
                .thenRun(() -> sendTo(failedNodeId));
      } else {
        retryCount.increment();
        List<Integer> nodeIds = candidateIds.apply(groupId);
        int nextId = nodeIds.get((nodeIds.indexOf(failedNodeId) + 1) % nodeIds.size());
        if (++attemptCount % nodeIds.size() == 0) {
          var _ =
              Futures.delay(Math.min(2L * attemptCount, MAX_BACKOFF_MILLIS))
                  .thenRun(() -> sendTo(nextId));
        } else {
          sendTo(nextId);
        }
      }
    }
  }
}
