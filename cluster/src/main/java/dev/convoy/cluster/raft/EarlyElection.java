package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Starts an election before the election timeout once a follower's leader is unreachable. A busy
 * leader is not unreachable, and members that still reach it refuse the pre-vote.
 *
 * <p>The followers campaign in the order of their ids, so that votes do not split. All of them take
 * a turn, because the first may have the shortest log, unless they have just granted a pre-vote.
 */
final class EarlyElection {
  private static final int TURNS_PER_ELECTION_TIMEOUT = 8;

  private final RaftHost host;
  private final int groupId;
  private final JRaftNode node;
  private final VoteFile votes;

  /** The last leader that this replica followed, which JRaft forgets when it sends a pre-vote. */
  private volatile Leader leader = new Leader(0, 0);

  /** When the last granted pre-vote stops holding this replica back. */
  private volatile long deferralEndNanos = System.nanoTime();

  private boolean isScheduled;

  private record Leader(int nodeId, long term) {}

  EarlyElection(GroupOptions options, JRaftNode node, VoteFile votes) {
    host = options.getHost();
    groupId = options.getGroupId();
    this.node = node;
    this.votes = votes;
  }

  /**
   * Reconnects at once if {@code nodeId} is the leader. A dead process refuses, which causes a
   * second call.
   */
  void handleDisconnect(int nodeId) {
    if (nodeId != leader.nodeId()) {
      return;
    }
    Transport transport = host.getTransport();
    if (transport.isReachable(nodeId)) {
      var _ =
          transport.call(
              nodeId,
              RaftProtocol.GET_TERM,
              new RaftProtocol.GetTerm(groupId),
              host.getElectionTimeout());
    } else {
      host.getExecutor().execute(this::checkLeader);
    }
  }

  /** Answers a vote or pre-vote. May block. */
  CompletableFuture<RaftProtocol.Reply> handleVoteRequest(RaftProtocol.Call call) {
    checkLeader();
    if (!host.getTransport().isReachable(node.peekLeaderId())) {
      // JRaft refuses pre-votes while it still trusts its leader.
      node.forgetLeader();
    }
    return RequestDispatcher.dispatch(node, call)
        .thenApply(
            reply -> {
              if (reply.parseResponse(call.kind()) instanceof RequestVoteResponse vote
                  && vote.getGranted()) {
                deferralEndNanos = System.nanoTime() + host.getElectionTimeout().toNanos() / 2;
              }
              return reply;
            });
  }

  /** Call periodically. May block. */
  synchronized void checkLeader() {
    Transport transport = host.getTransport();
    long term = votes.getTerm();
    int leaderId = PeerIds.toNodeId(node.getLeaderId());
    Leader current = leaderId == 0 ? leader : new Leader(leaderId, term);
    boolean isLost = current.nodeId() != 0 && !transport.isReachable(current.nodeId());
    boolean wasScheduled = isScheduled && current.equals(leader);
    leader = current;
    isScheduled = isLost;
    if (isLost && !wasScheduled) {
      List<Integer> followerIds =
          node.getVoters().listIds().stream().filter(transport::isReachable).toList();
      int rank = followerIds.indexOf(host.getLocalNodeId());
      campaignAfter(rank, current);
      // The others refuse the first pre-vote if they notice the failure a moment later.
      campaignAfter(rank + 0.4, current);
      campaignAfter(rank + followerIds.size(), current);
    }
  }

  private void campaignAfter(double turnCount, Leader lost) {
    long delayNanos =
        (long) (turnCount * host.getElectionTimeout().toNanos() / TURNS_PER_ELECTION_TIMEOUT);
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, host.getExecutor())
        .execute(
            () -> {
              if (votes.getTerm() == lost.term()
                  && System.nanoTime() - deferralEndNanos >= 0
                  && !host.getTransport().isReachable(lost.nodeId())) {
                node.campaign();
              }
            });
  }
}
