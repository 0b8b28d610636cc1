package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableSummary;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the leaders of shards. */
public final class ShardClient {
  /** Larger entries travel on the bulk connections. */
  public static final int MAX_CONTROL_BYTES = 64 << 10;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(60);

  private final LeaderClient leaders;

  public ShardClient(LeaderClient leaders) {
    this.leaders = leaders;
    leaders.relayEndpoints(
        ShardProtocol.APPEND, ShardProtocol.BULK_APPEND, ShardProtocol.SUMMARIZE);
  }

  /** Logs {@code entry} on a majority. It may be logged more than once, also after a failure. */
  public CompletableFuture<ShardReply.Applied> append(int shardId, ShardEntry entry) {
    boolean hasInserts =
        entry.commands().stream().anyMatch(command -> countPayloadBytes(command) > 0);
    ShardProtocol.Append request =
        new ShardProtocol.Append(shardId, hasInserts, RecordCodec.encodeSharing(entry));
    boolean isBulk = request.entry().length > MAX_CONTROL_BYTES;
    return leaders
        .call(
            shardId,
            isBulk ? ShardProtocol.BULK_APPEND : ShardProtocol.APPEND,
            request,
            isBulk ? BULK_TIMEOUT : TIMEOUT)
        .thenApply(
            reply ->
                switch (reply) {
                  case ShardReply.Applied applied -> applied;
                  case ShardReply.Incomplete _ -> throw ShardState.createLossFailure(shardId);
                });
  }

  /** Returns the statistics of the resolved rows of {@code table} on one shard. */
  public CompletableFuture<TableSummary> summarizeTable(int shardId, TableDescriptor table) {
    return leaders.call(
        shardId,
        ShardProtocol.SUMMARIZE,
        new ShardProtocol.Summarize(shardId, table),
        BULK_TIMEOUT);
  }

  /** Returns the size of the encoded rows that {@code command} inserts. */
  public static int countPayloadBytes(ShardCommand command) {
    if (command instanceof ShardCommand.PayloadChunk chunk) {
      return chunk.bytes().length;
    }
    return command instanceof ShardCommand.Prepare prepare ? prepare.payload().length : 0;
  }
}
