package dev.convoy.cluster.gateway;

import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.GroupReadToken;
import dev.convoy.cluster.shard.KeyLookupService;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The keys that one transaction has locked in the memory of the shards' leaders. */
final class RowLocks {
  private final Gateway gateway;
  private final TransactionContext context;

  /** Names the snapshot and the prepares of this transaction that a shard's rows must include. */
  interface TokenFactory {
    ReadToken createToken(MetadataSnapshot metadata, int groupId);
  }

  RowLocks(Gateway gateway, TransactionContext context) {
    this.gateway = gateway;
    this.context = context;
  }

  /**
   * Locks the keys of {@code reads}, also absent ones, with one request for each shard, and returns
   * their current rows. The locks last until the transaction ends or {@code statementNumber} is
   * rolled back. Until this returns, an earlier request may take some of them, which only prolongs
   * the call.
   *
   * <p>The requests leave with the snapshot of the current statement. The rows also include the
   * commits of {@code snapshot}, which may still be on its way. Afterwards this node's latest
   * metadata has the commit of each row that has changed.
   */
  LockedRows lockRows(
      int statementNumber,
      List<KeyedRead> reads,
      CompletableFuture<MetadataSnapshot> snapshot,
      TokenFactory tokens) {
    MetadataSnapshot metadata = Futures.await(snapshot);
    ShardMap shardMap = context.getMetadata().shardMap();
    List<List<Batch>> rowsByRead = new ArrayList<>();
    for (KeyedRead read : reads) {
      List<CompletableFuture<Supplier<BatchSource>>> lookups = new ArrayList<>();
      read.partitionKeys(shardMap.shardCount(), 0)
          .forEach(
              (shardIndex, keys) -> {
                int groupId = shardMap.getGroupId(shardIndex);
                GroupReadToken token =
                    new GroupReadToken(groupId, tokens.createToken(metadata, groupId));
                lookups.add(
                    gateway
                        .getKeyLookups()
                        .startLookup(
                            new KeyLookupService.Lookup(
                                token, read.table(), read.ordinals(), keys)));
              });
      List<Batch> batches = new ArrayList<>();
      for (Supplier<BatchSource> lookup : Futures.await(Futures.collectAll(lookups))) {
        try (BatchSource rows = lookup.get()) {
          for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            batches.add(batch.copy());
          }
        }
      }
      rowsByRead.add(batches);
    }
    return new LockedRows(rowsByRead, false);
  }
}
