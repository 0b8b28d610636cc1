package dev.convoy.cluster.raft;

import java.util.List;

/**
 * Why a promise that a replica's disk may have lost does no harm, so that the replica may start.
 */
public sealed interface StartReason {
  /** Each promise is known to the member that asked for it. */
  record AllMembersAnswered() implements StartReason {}

  /** A running quorum does not count the replica as a voter. */
  record NotAVoter() implements StartReason {}

  /** The disk has everything that its {@link SyncRecord} names. */
  record SyncRecordMatched() implements StartReason {}

  /** The process that stopped the replica has reopened all that it had synced. */
  record ReopenedBySameProcess() implements StartReason {}

  /** None of {@code confirmingPeerIds} has met a process after the {@link CleanShutdown}. */
  record CleanShutdownConfirmed(List<Integer> confirmingPeerIds) implements StartReason {}

  /** An operator has run {@code confirm-disks}. */
  record ConfirmedByOperator(boolean isForced) implements StartReason {}

  /**
   * A quorum of the shard has entered {@code era}, and the commit log refuses positions of earlier
   * ones. A lost entry beyond the floor never becomes a commit.
   */
  record ShardFenced(long era) implements StartReason {}

  /**
   * Every majority of the metadata group contains a running replica that has reached {@code term}.
   * No earlier promise can complete a quorum afterwards.
   */
  record BarrierRaised(long term) implements StartReason {}

  /** An operator has accepted the loss of entries from before {@code era}. */
  record LossAccepted(long era) implements StartReason {}
}
