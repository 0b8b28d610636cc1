package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.RecordCodec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Keeps outcomes and prepares out of a shard's log between a loss and the entry that accepts it.
 * Only that entry omits the commits of which some prepares are lost; any other would commit the
 * remaining ones. It asks the commit log only about the {@link AcceptedLosses} that may be pending.
 */
final class PendingLossCheck {
  private final AcceptedLosses losses;
  private final IntFunction<CompletableFuture<CommitFloor>> floorReader;

  /** The era of the last loss that is no longer pending, by shard id. */
  private final Map<Integer, Long> verifiedEras = new ConcurrentHashMap<>();

  PendingLossCheck(IntFunction<CompletableFuture<CommitFloor>> floorReader, AcceptedLosses losses) {
    this.losses = losses;
    this.floorReader = floorReader;
  }

  /** Runs {@code proposal}, or fails with 57P03 if {@code request} must wait for the loss entry. */
  CompletableFuture<ShardReply> proposeEntry(
      ShardProtocol.Append request, Supplier<CompletableFuture<ShardReply>> proposal) {
    int groupId = request.groupId();
    if (!losses.affectsShard(groupId)) {
      return proposal.get();
    }
    if (hasUnverifiedLoss(groupId) && !isExempt(request)) {
      return requireNoPendingLoss(groupId).thenCompose(_ -> proposal.get());
    }
    // After a loss of metadata, the shard keeps its era, and refuses the entries of later views.
    return proposal
        .get()
        .thenCompose(
            reply ->
                reply instanceof ShardReply.Incomplete
                    ? requireNoPendingLoss(groupId).thenApply(_ -> reply)
                    : CompletableFuture.completedFuture(reply));
  }

  /** Learns that a loss has ended, so that no later write has to ask the metadata group. */
  void verifyInBackground(int groupId) {
    if (hasUnverifiedLoss(groupId)) {
      var _ = requireNoPendingLoss(groupId);
    }
  }

  private boolean hasUnverifiedLoss(int groupId) {
    return losses.getShardEra(groupId) > verifiedEras.getOrDefault(groupId, 0L);
  }

  private static boolean isExempt(ShardProtocol.Append request) {
    ShardEntry entry = RecordCodec.decode(request.entry(), ShardEntry.class);
    return entry.isLossAccepted()
        || (entry.resolution().equals(Resolution.NONE) && entry.commands().isEmpty());
  }

  private CompletableFuture<Void> requireNoPendingLoss(int groupId) {
    long era = losses.getShardEra(groupId);
    return floorReader
        .apply(groupId)
        .thenAccept(
            floor -> {
              if (floor.acceptedEra() > era) {
                throw createPendingFailure(groupId);
              }
              verifiedEras.merge(groupId, era, Math::max);
            });
  }

  static SqlException createPendingFailure(int groupId) {
    return Futures.createUnavailable(
        "a replica of shard " + groupId + " has not yet applied the accepted loss of data");
  }
}
