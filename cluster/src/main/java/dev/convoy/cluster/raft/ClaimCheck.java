package dev.convoy.cluster.raft;

import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a leader from the reader's side. The members are asked for their terms in parallel with
 * the read itself, so a linearizable read takes one round trip and costs the leader one reply.
 */
final class ClaimCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final int leaderId;
  private final Map<Integer, Long> terms = new HashMap<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private @Nullable LeaderClaim claim;
  private int pendingCount;

  /**
   * Asks enough of {@code memberIds} for a majority and one spare, so that a slow member delays
   * nothing; only the local node if that and the leader are a majority. A retry asks all.
   */
  ClaimCheck(
      Transport transport, int groupId, int leaderId, List<Integer> memberIds, boolean isRetry) {
    this.leaderId = leaderId;
    List<Integer> rotatedIds = new ArrayList<>(memberIds);
    // Spreads the requests of all nodes evenly.
    Collections.rotate(rotatedIds, transport.getLocalNodeId());
    List<Integer> otherIds =
        rotatedIds.stream()
            .filter(nodeId -> nodeId != leaderId && transport.isReachable(nodeId))
            .limit(isRetry ? memberIds.size() : memberIds.size() / 2 + 1)
            .toList();
    boolean isLocalEnough =
        !isRetry && memberIds.size() <= 3 && otherIds.contains(transport.getLocalNodeId());
    List<Integer> askedIds = isLocalEnough ? List.of(transport.getLocalNodeId()) : otherIds;
    pendingCount = askedIds.size();
    for (int nodeId : askedIds) {
      var _ =
          transport
              .call(nodeId, RaftProtocol.GET_TERM, new RaftProtocol.GetTerm(groupId), TIMEOUT)
              .whenComplete(
                  (reply, failure) ->
                      recordTerm(nodeId, failure == null ? reply.term() : Long.MAX_VALUE));
    }
  }

  /** The future fails with 57P03 if no quorum supports {@code leaderClaim}. */
  CompletableFuture<Void> confirm(LeaderClaim leaderClaim) {
    synchronized (this) {
      claim = leaderClaim;
      terms.put(leaderId, leaderClaim.term());
    }
    decide();
    return result;
  }

  private void recordTerm(int nodeId, long term) {
    synchronized (this) {
      terms.put(nodeId, term);
      pendingCount--;
    }
    decide();
  }

  private void decide() {
    boolean isConfirmed;
    synchronized (this) {
      if (claim == null) {
        return;
      }
      long claimedTerm = claim.term();
      isConfirmed =
          claim
              .voters()
              .hasQuorum(nodeId -> terms.getOrDefault(nodeId, Long.MAX_VALUE) <= claimedTerm);
      if (!isConfirmed && pendingCount > 0) {
        return;
      }
    }
    if (isConfirmed) {
      result.complete(null);
    } else {
      result.completeExceptionally(
          Futures.createUnavailable("no majority confirms node " + leaderId + " as the leader"));
    }
  }
}
