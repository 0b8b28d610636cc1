package dev.convoy.cluster.raft;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Proves that a replica's disk has lost nothing, from what its earlier processes have left. */
public record DiskVerifier(
    @Nullable CleanShutdown shutdown, DiskOrigin origin, RecordedProcesses processes) {
  Optional<StartReason> proveIntact(
      Membership membership, ReplicaStatus local, PollResult result, CommitFloor floor) {
    if (result.isKnownToBeOld(membership.getLocalNodeId())) {
      return Optional.empty();
    }
    return verifyShutdown(membership, local, result, floor)
        .or(() -> verifySyncRecord(membership, local, result));
  }

  private Optional<StartReason> verifyShutdown(
      Membership membership, ReplicaStatus local, PollResult result, CommitFloor floor) {
    if (shutdown == null || local.term() < shutdown.term()) {
      return Optional.empty();
    }
    if (shutdown.incarnation() == membership.getIncarnation()) {
      // A failed write may have left further entries.
      return local.lastPosition().isBefore(shutdown.lastPosition())
          ? Optional.empty()
          : Optional.of(new StartReason.ReopenedBySameProcess());
    }
    // A later process could have started the replica without polling a confirming peer only behind
    // a fence, or on an operator's word. A copy may also have been restored with those peers.
    // So may an image, if a loss is pending: the shard must not repeat the terms of lost entries.
    boolean isConfirmed =
        origin == DiskOrigin.ORIGINAL
            && local.lastPosition().equals(shutdown.lastPosition())
            && floor.era() <= Eras.getEra(shutdown.term())
            && !floor.isLossPending()
            && result.isAnsweringQuorum(shutdown.confirmingPeerIds())
            && shutdown.confirmingPeerIds().stream()
                .map(membership::listPreviousIncarnations)
                .allMatch(shutdown::isConfirmedBy);
    return isConfirmed
        ? Optional.of(new StartReason.CleanShutdownConfirmed(shutdown.confirmingPeerIds()))
        : Optional.empty();
  }

  /** The record is stale if a peer has met a later process, which ran on another machine. */
  private Optional<StartReason> verifySyncRecord(
      Membership membership, ReplicaStatus local, PollResult result) {
    boolean isMatched =
        local.diskState() == DiskState.INTACT
            && result.hasQuorumAt(0)
            && processes.isConfirmedBy(membership, result.getReplies().keySet());
    return isMatched ? Optional.of(new StartReason.SyncRecordMatched()) : Optional.empty();
  }
}
