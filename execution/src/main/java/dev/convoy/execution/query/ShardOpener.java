package dev.convoy.execution.query;

import dev.convoy.storage.TableReader;

/** Gives access to the replicas on the local node. */
public interface ShardOpener {
  /**
   * Returns a reader of one snapshot, which is closed later if it is AutoCloseable. May block until
   * the replica has caught up.
   */
  TableReader openShard(int shardId, byte[] readToken);
}
