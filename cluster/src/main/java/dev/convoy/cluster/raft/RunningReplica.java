package dev.convoy.cluster.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A group's replicated log and its state, on a replica that has passed the recovery gate, until
 * that is stopped or fails. Shards and the metadata group know no more of the Raft library than
 * this. Futures fail with 57P03.
 */
public interface RunningReplica<S extends ReplicatedState> {
  S getState();

  /**
   * Returns whether the replica has at some time applied everything that a leader had committed, it
   * can write its log and its vote, and its state has not diverged.
   */
  boolean isCurrent();

  /** Returns the term in which this replica believes that it leads, else 0. */
  long getLeaderTerm();

  boolean isLeader();

  /** Returns whether this replica knows another one as its leader. */
  boolean isFollowing();

  /** Returns the leader that this replica knows, or 0. Does not block. */
  int peekLeaderId();

  /** Returns whether this replica leads, and no membership change is in progress. */
  boolean isStableLeader();

  List<Integer> listMemberIds();

  /** Returns the other members to which this node has a working connection. */
  List<Integer> listReachablePeerIds();

  LogPosition getLastPosition();

  /** Returns a recent entry that is both committed and synced here, or the start of the log. */
  LogPosition getStoredPosition();

  /**
   * Appends {@code command} and returns the state's reply. After a failure it may still be applied.
   */
  <R> CompletableFuture<R> propose(byte[] command, Class<R> replyType);

  /**
   * As the other form, for a command that was decided in {@code term} and is logged in no other.
   */
  <R> CompletableFuture<R> propose(byte[] command, long term, Class<R> replyType);

  /**
   * Returns this replica's claim to lead. If a quorum confirms it, the state has from now on every
   * entry whose effect anyone has seen: only a leader's state answers clients.
   */
  LeaderClaim claimLeadership();

  /** See {@link AppliedPosition#awaitApplied}. */
  CompletableFuture<Void> awaitApplied(LogPosition position);

  /** Changes the voters by joint consensus. New members must be running. */
  void changeMembers(List<Integer> nodeIds);

  /** Returns whether the transfer has started. */
  @CanIgnoreReturnValue
  boolean transferLeadership(int nodeId);

  /**
   * Starts to pass the leadership to the most current follower whose replicator is not blocked.
   * Returns false if there is none. Blocks.
   */
  boolean transferToCurrentFollower();

  /** Passes the recovery gate again, unless the replica has entered {@code era}. */
  void requireEra(long era);
}
