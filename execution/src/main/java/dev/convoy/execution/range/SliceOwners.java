package dev.convoy.execution.range;

import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.ShardFunction;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * The worker that joins each slice of a spread key. A shard has one hash <em>bucket</em> for each
 * of the workers that divide its keys, and a slice belongs to the key's bucket of the slice's
 * shard.
 */
public final class SliceOwners {
  final TimeSlices slices;
  private final int[] bucketWorkers;
  private final int bucketsPerShard;

  public SliceOwners(int[] bucketWorkers, int shardCount) {
    this.bucketWorkers = bucketWorkers;
    slices = new TimeSlices(shardCount);
    bucketsPerShard = bucketWorkers.length / shardCount;
  }

  int getBucket(long keyHash, long slice) {
    return slices.getShard(keyHash, slice) * bucketsPerShard
        + ShardFunction.getShard(keyHash, bucketWorkers.length) % bucketsPerShard;
  }

  int getWorker(long keyHash, long slice) {
    return bucketWorkers[getBucket(keyHash, slice)];
  }

  /** Returns, for each worker that has a bucket, a bigint that a hash exchange sends to it. */
  Map<Integer, Long> findReceiverValues() {
    Map<Integer, Long> values = new TreeMap<>();
    long workerCount = Arrays.stream(bucketWorkers).distinct().count();
    for (long value = 0; values.size() < workerCount; value++) {
      values.putIfAbsent(
          bucketWorkers[ShardFunction.getShardOfValue(SqlType.BIGINT, value, bucketWorkers.length)],
          value);
    }
    return values;
  }

  /**
   * Returns, for a slice in each bucket, how many slices later the next one of {@code worker}
   * comes: 0 for its own slices, and for all slices of a key of which it has none.
   */
  int[] computeDistances(int worker) {
    int[] distances = new int[bucketWorkers.length];
    for (int index = 2 * distances.length - 1; index >= 0; index--) {
      int bucket = index % distances.length;
      int next = (bucket + bucketsPerShard) % distances.length;
      if (bucketWorkers[bucket] != worker
          && (bucketWorkers[next] == worker || distances[next] > 0)) {
        distances[bucket] = distances[next] + 1;
      }
    }
    return distances;
  }
}
