package dev.convoy.distributed.schedule;

import dev.convoy.storage.TableReader;
import org.slf4j.LoggerFactory;

/** Gives access to the replicas on the local node. */
public interface ShardOpener {
  /**
   * Returns a reader of one snapshot, which is closed later if it is AutoCloseable. May block until
   * the replica has caught up.
   */
  TableReader openShard(int shardId, byte[] readToken);

  /** Closes a reader from {@link #openShard}, and logs any failure. */
  static void closeShard(TableReader reader) {
    try {
      if (reader instanceof AutoCloseable closeable) {
        closeable.close();
      }
    } catch (Exception e) {
      LoggerFactory.getLogger(ShardOpener.class).warn("Cannot close a shard reader", e);
    }
  }
}
