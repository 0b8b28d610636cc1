package dev.convoy.cluster.shard;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The accepted losses of data that this process knows of. Every member of a shard knows of its loss
 * before the shard continues: a recovery gate reads the floor first, and then needs an answer to
 * its poll from each member. Polls and their replies carry {@link #getShardEras}. Thread-safe.
 */
public final class AcceptedLosses {
  private final LongSupplier metadataEra;
  private final Map<Integer, Long> shardEras = new ConcurrentHashMap<>();

  public AcceptedLosses(LongSupplier metadataEra) {
    this.metadataEra = metadataEra;
  }

  /** Returns the era that follows the last loss of the metadata group, or 0. */
  public long getMetadataEra() {
    return metadataEra.getAsLong();
  }

  /** Returns the era that follows the last loss of {@code groupId}, or 0. */
  public long getShardEra(int groupId) {
    return shardEras.getOrDefault(groupId, 0L);
  }

  /** Returns {@link #getShardEra} of each shard with a loss, by shard id. */
  public Map<Integer, Long> getShardEras() {
    return Map.copyOf(shardEras);
  }

  public void addShardEras(Map<Integer, Long> eras) {
    eras.forEach((groupId, era) -> shardEras.merge(groupId, era, Math::max));
  }

  /** A loss of metadata affects every shard. */
  boolean affectsShard(int groupId) {
    return shardEras.containsKey(groupId) || getMetadataEra() > 0;
  }
}
