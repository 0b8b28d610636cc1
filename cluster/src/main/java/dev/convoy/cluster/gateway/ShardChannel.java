package dev.convoy.cluster.gateway;

import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * This node's writes to one shard. Small commands of all transactions share log entries. Every
 * entry carries the commits that this node has seen, so that a write never conflicts with one of
 * them.
 */
final class ShardChannel {
  private static final int COMMAND_OVERHEAD_BYTES = 64;
  private static final Set<SqlState> REFUSAL_STATES =
      Set.of(SqlState.OUT_OF_MEMORY, SqlState.DISK_FULL);

  private final int groupId;
  private final ShardClient shards;
  private final MetadataReader metadataReader;
  private final Batcher<ShardCommand, Result> batcher =
      new Batcher<>(
          commands -> append(commands, new CompletableFuture<>()),
          ShardChannel::estimateBytes,
          ShardClient.MAX_CONTROL_BYTES / 2);

  /** The resolved version of the shard's last reply; commits through it need not be sent again. */
  private volatile long resolvedVersion;

  /** The result of one command, and the entry that held it. */
  record Result(CommandResult result, ShardReply.Applied entry) {}

  ShardChannel(int groupId, ShardClient shards, MetadataReader metadataReader) {
    this.groupId = groupId;
    this.shards = shards;
    this.metadataReader = metadataReader;
  }

  /** A large command is no longer queued or repeated once {@code cancellation} is done. */
  CompletableFuture<Result> send(ShardCommand command, CompletableFuture<?> cancellation) {
    if (!isSmall(command)) {
      return append(List.of(command), cancellation).thenApply(List::getFirst);
    }
    return repeatAloneIfRefused(batcher.submit(command), command);
  }

  /** See {@link ShardClient#appendChunk}. */
  CompletableFuture<ShardReply.Applied> sendChunk(
      Supplier<ShardCommand> chunk, CompletableFuture<?> cancellation) {
    return shards.appendChunk(groupId, chunk, cancellation);
  }

  static boolean isSmall(ShardCommand command) {
    return estimateBytes(command) <= ShardClient.MAX_CONTROL_BYTES / 2;
  }

  /** Queues a small command for the next entry. The caller then calls {@link #sendDeferred}. */
  CompletableFuture<Result> defer(ShardCommand command) {
    return repeatAloneIfRefused(batcher.enqueue(command), command);
  }

  /** A leader refuses a whole entry, perhaps for the command of another transaction. */
  private CompletableFuture<Result> repeatAloneIfRefused(
      CompletableFuture<Result> result, ShardCommand command) {
    return result.exceptionallyCompose(
        failure ->
            REFUSAL_STATES.contains(SqlException.from(failure).getState())
                ? append(List.of(command), new CompletableFuture<>()).thenApply(List::getFirst)
                : CompletableFuture.failedFuture(failure));
  }

  void sendDeferred() {
    batcher.startSending();
  }

  /** Discards the writes of {@code transaction}, which will never commit on this shard. */
  CompletableFuture<?> abort(TransactionId transaction) {
    return shards.append(groupId, new ShardEntry(Resolution.NONE, List.of(transaction), List.of()));
  }

  private CompletableFuture<List<Result>> append(
      List<ShardCommand> commands, CompletableFuture<?> cancellation) {
    Resolution resolution = metadataReader.getLatestMetadata().getResolution(groupId);
    return shards
        .append(
            groupId,
            new ShardEntry(resolution.removeThrough(resolvedVersion), List.of(), commands),
            cancellation)
        // A fence can drop the entry of the last reply. The shard then refuses, and changes
        // nothing.
        .exceptionallyCompose(
            failure ->
                SqlException.from(failure).getState() == SqlState.DATA_CORRUPTED
                    ? shards.append(
                        groupId, new ShardEntry(resolution, List.of(), commands), cancellation)
                    : CompletableFuture.failedFuture(failure))
        .whenComplete(
            (reply, failure) -> resolvedVersion = failure == null ? reply.resolvedVersion() : 0)
        .thenApply(
            reply -> reply.results().stream().map(result -> new Result(result, reply)).toList());
  }

  private static int estimateBytes(ShardCommand command) {
    int rowIdCount = 0;
    if (command instanceof ShardCommand.Prepare prepare) {
      long[] checkedRowIds = prepare.checkedRowIds();
      rowIdCount =
          prepare.deletedRowIds().length + (checkedRowIds == null ? 0 : checkedRowIds.length);
    }
    return COMMAND_OVERHEAD_BYTES
        + ShardClient.countPayloadBytes(command)
        + Long.BYTES * rowIdCount;
  }
}
