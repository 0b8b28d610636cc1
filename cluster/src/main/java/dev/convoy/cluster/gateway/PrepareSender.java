package dev.convoy.cluster.gateway;

import dev.convoy.runtime.Limits;
import dev.convoy.storage.ShardCommand;
import dev.convoy.transport.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Packs prepares into log entries. */
final class PrepareSender {
  private PrepareSender() {}

  /**
   * Sends {@code prepares}, which commute. Those of one shard share an entry, up to the size of a
   * chunk, and the entries for one node share a packet.
   */
  static void sendPrepares(List<PrepareAttempts> prepares) {
    Map<Integer, List<PrepareAttempts>> preparesByShard = new TreeMap<>();
    for (PrepareAttempts attempts : prepares) {
      preparesByShard.computeIfAbsent(attempts.getShardId(), _ -> new ArrayList<>()).add(attempts);
    }
    new WriteBatch().flushWith(() -> preparesByShard.values().forEach(PrepareSender::sendToShard));
  }

  private static void sendToShard(List<PrepareAttempts> prepares) {
    long maxEntryBytes = Limits.getLimit("entry bytes", 1, ShardCommand.MAX_CHUNK_BYTES);
    List<PrepareAttempts> entry = new ArrayList<>();
    long entryBytes = 0;
    for (PrepareAttempts attempts : prepares) {
      EncodedWrite write = attempts.getWrite();
      if (write.countChunks() > 0) {
        attempts.sendWithChunks();
        continue;
      }
      if (entryBytes + write.estimateBytes() > maxEntryBytes) {
        PrepareAttempts.sendEntry(entry);
        entry.clear();
        entryBytes = 0;
      }
      entry.add(attempts);
      entryBytes += write.estimateBytes();
    }
    PrepareAttempts.sendEntry(entry);
  }
}
