package dev.convoy.distributed.schedule;

import dev.convoy.storage.scan.TableReader;
import java.util.concurrent.CompletableFuture;

/** Gives access to the replicas on the local node. */
public interface ShardOpener {
  /** Completes with a reader of one snapshot when the replica has caught up with it. */
  CompletableFuture<TableReader> openShard(int shardIndex, byte[] readToken);
}
