package dev.convoy.cluster.gateway;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.IndexDescriptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the writers of one statement share.
 *
 * @param metadata the statement's snapshot
 * @param encoder encodes large buffers
 */
record WriteContext(
    Gateway gateway,
    Participants participants,
    WriteBuffer buffer,
    WriteMemory.Account memory,
    AtomicInteger lastWriteNumber,
    IntSupplier statementNumber,
    MetadataSnapshot metadata,
    KeySpreader keySpreader,
    Executor encoder) {
  /** Makes keys spread for every snapshot that can see the rows which are written afterwards. */
  interface KeySpreader {
    /** Returns the index with its new spread keys. A concurrent call may have chosen others. */
    IndexDescriptor spreadKeys(IndexDescriptor index, List<@Nullable Object> keys);
  }

  ShardMap getShardMap() {
    return metadata.shardMap();
  }

  /** Returns the token for what the statement reads: its snapshot and the earlier statements. */
  ReadToken createReadToken(int groupId) {
    buffer.sendWrites();
    return participants.createReadToken(metadata, groupId, statementNumber.getAsInt());
  }

  /** See {@link Participants#sendStatementWrites}. */
  void sendWrites(List<ShardWrite> writes) {
    if (!writes.isEmpty()) {
      CompletableFuture<?> end = participants.sendStatementWrites(writes);
      long byteCount = ShardWrite.estimateBytes(writes);
      memory.addInFlightBytes(byteCount);
      var _ = end.thenRun(() -> memory.addInFlightBytes(-byteCount));
    }
  }

  /** Waits until the transaction has memory for more rows. */
  void awaitMemory() {
    participants.awaitCapacity(memory.getCapacity());
  }
}
