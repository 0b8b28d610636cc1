package dev.convoy.cluster.raft;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.RetryHint;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leader of a group. It tries the members in turn while they answer 57P03 or
 * are unreachable, so every request must be idempotent. A call fails with 57P03, naming the group,
 * if it has found no leader within its timeout.
 */
public final class LeaderClient {
  private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  /** A node that takes this long to fail an attempt was working on it: a dead one fails sooner. */
  private static final long BUSY_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Most replies come sooner, and so cost no ping. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long MAX_BACKOFF_MILLIS = 50;

  private final Transport transport;
  private final Relay relay;
  private final IntFunction<List<Integer>> candidateIds;
  private final Map<Integer, Integer> leaderIds = new ConcurrentHashMap<>();
  private final Set<Attempt> pendingAttempts = ConcurrentHashMap.newKeySet();
  private final LongAdder retryCount = new LongAdder();
  private volatile boolean isClosed;

  /** One try at one member, which may consist of several requests. */
  public final class Attempt {
    private final int groupId;
    private final int nodeId;
    private final boolean isRetry;
    private final long startNanos = System.nanoTime();

    private Attempt(int groupId, int nodeId, boolean isRetry) {
      this.groupId = groupId;
      this.nodeId = nodeId;
      this.isRetry = isRetry;
    }

    /** Sends directly, or through another member if the node is unreachable from here. */
    public <Q, R> CompletableFuture<R> send(Endpoint<Q, R> endpoint, Q request, Duration timeout) {
      if (transport.isReachable(nodeId)) {
        return transport.call(nodeId, endpoint, request, timeout);
      }
      List<Integer> relayIds =
          candidateIds.apply(groupId).stream()
              .filter(id -> id != transport.getLocalNodeId() && transport.isReachable(id))
              .toList();
      if (relayIds.isEmpty()) {
        // Fails at once, with the cause.
        return transport.call(nodeId, endpoint, request, timeout);
      }
      return relay.call(
          relayIds.get(ThreadLocalRandom.current().nextInt(relayIds.size())),
          nodeId,
          endpoint,
          request,
          timeout);
    }
  }

  /** {@code candidateIds} maps a group id to the nodes that may lead it, the likeliest first. */
  public LeaderClient(Transport transport, IntFunction<List<Integer>> candidateIds) {
    this.transport = transport;
    this.candidateIds = candidateIds;
    relay = new Relay(transport);
  }

  /** Returns a failure after which a client tries {@code leaderId} next. */
  public static SqlException createRedirect(String message, int leaderId) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        message + "; its leader is node " + leaderId,
        new RetryHint(leaderId, false));
  }

  /** Lets this node forward requests of {@code endpoints} for peers that cannot reach a leader. */
  public void relayEndpoints(Endpoint<?, ?>... endpoints) {
    Stream.of(endpoints).forEach(relay::allowEndpoint);
  }

  /** Sends a request that a leader answers quickly. */
  public <Q, R> CompletableFuture<R> call(
      int groupId, Endpoint<Q, R> endpoint, Q request, Duration timeout) {
    return new Call<>(
            groupId,
            timeout,
            false,
            attempt -> attempt.send(endpoint, request, getAttemptTimeout(timeout)))
        .start();
  }

  /** As {@link #call}, but accepts a reply only if a quorum confirms the claim in it. */
  public <Q, E, R> CompletableFuture<R> read(
      int groupId,
      Endpoint<Q, E> endpoint,
      Q request,
      Duration timeout,
      Function<E, R> decoder,
      Function<R, LeaderClaim> claimOfReply) {
    Function<Attempt, CompletableFuture<R>> confirmedRead =
        attempt -> {
          CompletableFuture<R> reply =
              attempt.send(endpoint, request, getAttemptTimeout(timeout)).thenApply(decoder);
          if (reply.isCompletedExceptionally()) {
            return reply;
          }
          ClaimCheck check =
              new ClaimCheck(
                  transport, groupId, attempt.nodeId, candidateIds.apply(groupId), attempt.isRetry);
          return reply.thenCompose(
              value -> check.confirm(claimOfReply.apply(value)).thenApply(_ -> value));
        };
    return new Call<>(groupId, timeout, false, confirmedRead).start();
  }

  /**
   * Runs requests that a busy leader may keep waiting. That time does not count against {@code
   * timeout}: giving up or sending again would only add to the leader's load.
   */
  public <R> CompletableFuture<R> callQueued(
      int groupId, Duration timeout, Function<Attempt, CompletableFuture<R>> requests) {
    return new Call<>(groupId, timeout, true, requests).start();
  }

  /** As {@link #callQueued(int, Duration, Function)}, but tries {@code firstNodeId} first. */
  public <R> CompletableFuture<R> callQueued(
      int groupId,
      int firstNodeId,
      Duration timeout,
      Function<Attempt, CompletableFuture<R>> requests) {
    return new Call<>(groupId, timeout, true, requests).startAt(firstNodeId);
  }

  /**
   * Probes the nodes whose reply is overdue, so that a paused one fails within a second. Call
   * often.
   */
  public void probeOverdueNodes() {
    long now = System.nanoTime();
    for (Attempt attempt : pendingAttempts) {
      if (now - attempt.startNanos > OVERDUE_NANOS) {
        transport.probeOverdue(attempt.nodeId);
      }
    }
  }

  public long getRetryCount() {
    return retryCount.sum();
  }

  /** Returns the node that last answered as the leader of {@code groupId}, or 0. */
  public int getKnownLeaderId(int groupId) {
    return leaderIds.getOrDefault(groupId, 0);
  }

  /** Makes calls fail instead of retrying. */
  public void close() {
    isClosed = true;
  }

  /** Leaves time for more attempts after a lost reply. */
  private static Duration getAttemptTimeout(Duration timeout) {
    return Duration.ofNanos(Math.min(MAX_ATTEMPT_TIMEOUT.toNanos(), timeout.toNanos() / 3));
  }

  private final class Call<R> {
    private static final int MAX_BUSY_ATTEMPT_COUNT = 20;

    private final int groupId;
    private final Duration timeout;
    private final boolean isQueued;
    private final Function<Attempt, CompletableFuture<R>> requests;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private long deadlineNanos;
    private int attemptCount;
    private int busyAttemptCount;

    /** The node whose redirect the current attempt follows, or 0. */
    private int redirectingNodeId;

    /**
     * The last failure of a recovering replica, which says more than that of an unreachable one.
     */
    private @Nullable String recoveryMessage;

    Call(
        int groupId,
        Duration timeout,
        boolean isQueued,
        Function<Attempt, CompletableFuture<R>> requests) {
      this.groupId = groupId;
      this.timeout = timeout;
      this.isQueued = isQueued;
      this.requests = requests;
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    CompletableFuture<R> start() {
      return startAt(leaderIds.getOrDefault(groupId, candidateIds.apply(groupId).getFirst()));
    }

    CompletableFuture<R> startAt(int nodeId) {
      sendTo(nodeId);
      return result;
    }

    private void sendTo(int nodeId) {
      Attempt attempt = new Attempt(groupId, nodeId, attemptCount > 0);
      pendingAttempts.add(attempt);
      var _ =
          requests
              .apply(attempt)
              .whenComplete(
                  (reply, failure) -> {
                    pendingAttempts.remove(attempt);
                    if (failure == null) {
                      leaderIds.put(groupId, nodeId);
                      result.complete(reply);
                    } else {
                      retryAfter(
                          nodeId,
                          System.nanoTime() - attempt.startNanos,
                          SqlException.from(failure));
                    }
                  });
    }

    /** A failed redirect resumes the rotation, so that a stale one cannot hide the leader. */
    private int chooseNextId(List<Integer> nodeIds, int failedNodeId, SqlException failure) {
      int previousId = redirectingNodeId == 0 ? failedNodeId : redirectingNodeId;
      int leaderId = RetryHint.readFrom(failure).getLeaderId();
      if (redirectingNodeId == 0 && leaderId != 0) {
        redirectingNodeId = failedNodeId;
        return leaderId;
      }
      redirectingNodeId = 0;
      return nodeIds.get((nodeIds.indexOf(previousId) + 1) % nodeIds.size());
    }

    private boolean isGroupOfOtherCluster() {
      List<Integer> nodeIds = candidateIds.apply(groupId);
      return Voters.isMajority(
          nodeIds, id -> transport.getAdmission().getForeignClusterId(id) != 0);
    }

    private void retryAfter(int failedNodeId, long attemptNanos, SqlException failure) {
      if (isQueued
          && attemptNanos > BUSY_ATTEMPT_NANOS
          && busyAttemptCount++ < MAX_BUSY_ATTEMPT_COUNT) {
        deadlineNanos += attemptNanos;
      }
      if (RetryHint.readFrom(failure).isRecovering()) {
        recoveryMessage = failure.getMessage();
      }
      if (failure.getState() != SqlState.CANNOT_CONNECT_NOW
          && failure.getState() != SqlState.CONNECTION_FAILURE) {
        result.completeExceptionally(failure);
      } else if (isClosed) {
        result.completeExceptionally(
            new SqlException(SqlState.ADMIN_SHUTDOWN, "the node is shutting down"));
      } else if (System.nanoTime() - deadlineNanos >= 0 && isGroupOfOtherCluster()) {
        result.completeExceptionally(
            new SqlException(
                SqlState.DATA_CORRUPTED,
                "the data directories of node %d and of the nodes at its peers' addresses belong to different clusters"
                    .formatted(transport.getLocalNodeId())));
      } else if (System.nanoTime() - deadlineNanos >= 0) {
        String group = groupId < 0 ? "the metadata group" : "shard " + groupId;
        result.completeExceptionally(
            Futures.createUnavailable(
                group
                    + " had no available leader for "
                    + timeout.toSeconds()
                    + " s: "
                    + Objects.requireNonNullElse(recoveryMessage, failure.getMessage())));
      } else {
        retryCount.increment();
        List<Integer> nodeIds = candidateIds.apply(groupId);
        int nextId = chooseNextId(nodeIds, failedNodeId, failure);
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
