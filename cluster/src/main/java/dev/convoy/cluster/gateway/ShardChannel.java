package dev.convoy.cluster.gateway;

import dev.convoy.cluster.shard.LockSet;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * This node's writes to one shard. Every entry carries the commits that this node has seen, so that
 * a write never conflicts with one of them.
 */
final class ShardChannel {
  private final int groupId;
  private final ShardClient shards;

  private final MetadataReader metadataReader;

  /** The resolved version of the shard's last reply; commits through it need not be sent again. */
  private volatile long resolvedVersion;

  ShardChannel(int groupId, ShardClient shards, MetadataReader metadataReader) {

    this.groupId = groupId;
    this.shards = shards;

    this.metadataReader = metadataReader;
  }

  /**
   * Sends one entry. A large one is no longer queued or repeated once {@code cancellation} is done.
   */
  CompletableFuture<ShardReply.Applied> sendCommands(
      List<ShardCommand> commands, List<LockSet> locks, CompletableFuture<?> cancellation) {

    return append(commands, new ShardClient.Options(locks, cancellation));
  }

  /** See {@link ShardClient#appendChunk}. */
  CompletableFuture<ShardReply.Applied> sendChunk(
      Supplier<ShardCommand> chunk, CompletableFuture<?> cancellation) {
    return shards.appendChunk(groupId, chunk, cancellation);
  }

  /** Discards the writes of {@code transaction}, which will never commit on this shard. */
  CompletableFuture<?> abort(TransactionId transaction) {
    return shards.append(groupId, new ShardEntry(Resolution.NONE, List.of(transaction), List.of()));
  }

  private CompletableFuture<ShardReply.Applied> append(
      List<ShardCommand> commands, ShardClient.Options options) {
    Resolution resolution = metadataReader.getLatestMetadata().getResolution(groupId);
    return shards
        .append(
            groupId,
            new ShardEntry(resolution.removeThrough(resolvedVersion), List.of(), commands),
            options)
        // A fence can drop the entry of the last reply. The shard then refuses this one.
        .exceptionallyCompose(
            failure ->
                SqlException.from(failure).getState() == SqlState.DATA_CORRUPTED
                    ? shards.append(
                        groupId, new ShardEntry(resolution, List.of(), commands), options)
                    : CompletableFuture.failedFuture(failure))
        .whenComplete(
            (reply, failure) -> resolvedVersion = failure == null ? reply.resolvedVersion() : 0);
  }
}
