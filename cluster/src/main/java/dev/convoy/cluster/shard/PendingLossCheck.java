package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.io.RecordCodec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * Keeps outcomes and prepares out of a shard's log between a loss and the entry that accepts it.
 * Only that entry omits the commits of which some prepares are lost; any other would commit the
 * remaining ones. A loss starts a new era, so a leader asks the commit log once in each.
 */
final class PendingLossCheck {
  private final IntFunction<CompletableFuture<CommitFloor>> floorReader;

  /** The last era in which no loss was pending, by shard id. */
  private final Map<Integer, Long> verifiedEras = new ConcurrentHashMap<>();

  PendingLossCheck(IntFunction<CompletableFuture<CommitFloor>> floorReader) {
    this.floorReader = floorReader;
  }

  boolean isVerified(int shardId, long era) {
    return era <= verifiedEras.getOrDefault(shardId, 0L);
  }

  /** Fails with 57P03 if a leader in {@code era} must not yet propose {@code encodedEntry}. */
  CompletableFuture<Void> verifyEntry(int shardId, long era, byte[] encodedEntry) {
    ShardEntry entry = RecordCodec.decode(encodedEntry, ShardEntry.class);
    if (entry.isLossAccepted()
        || (entry.resolution().equals(Resolution.NONE) && entry.commands().isEmpty())) {
      return CompletableFuture.allOf();
    }
    return floorReader
        .apply(shardId)
        .thenAccept(
            floor -> {
              if (floor.acceptedEra() > era) {
                throw Futures.createUnavailable(
                    "shard " + shardId + " has not yet logged the accepted loss of data");
              }
              verifiedEras.merge(shardId, era, Math::max);
            });
  }
}
