package dev.convoy.cluster.index;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.VectorHasher;
import java.util.function.IntUnaryOperator;

/**
 * Maps the rows of an index to shards. Part of the stored format. Immutable.
 *
 * <p>A row is on the shard of its key's hash, unless the key is spread. A row of a spread key is on
 * the shard of its {@link TimeSlices time of day}, so that the two edges of a window of whole days
 * meet on one shard. Without a time of day it is on the shard of its table row.
 */
public final class IndexRouter {
  private final IndexDescriptor index;
  private final int shardCount;
  private final FlatVector spreadKeys;

  /** An open-addressing table of positions in {@link #spreadKeys}, plus 1, and their hashes. */
  private final int[] slots;

  private final long[] slotHashes;

  public IndexRouter(IndexDescriptor index, int shardCount) {
    this.index = index;
    this.shardCount = shardCount;
    spreadKeys = FlatVector.of(index.storage().columns().getFirst().type(), index.spreadKeys());
    slots = new int[8 * Integer.highestOneBit(spreadKeys.getRowCount() + 1)];
    slotHashes = new long[slots.length];
    for (int position = 0; position < spreadKeys.getRowCount(); position++) {
      long hash = VectorHasher.hashRow(spreadKeys, position);
      int slot = findSlot(spreadKeys, position, hash);
      slots[slot] = position + 1;
      slotHashes[slot] = hash;
    }
  }

  public IndexDescriptor getIndex() {
    return index;
  }

  /**
   * Returns the shard of each row.
   *
   * @param rows starts with the storage columns
   * @param tableShardIndex the shard of the table rows
   */
  public int[] routeRows(Batch rows, int tableShardIndex) {
    return routeRows(rows, _ -> tableShardIndex);
  }

  /** {@code tableShards} maps a row to the shard of its table row. */
  public int[] routeRows(Batch rows, IntUnaryOperator tableShards) {
    FlatVector keys = rows.getVector(0).flatten();
    FlatVector times = rows.getVector(index.storage().sortKey().getFirst()).flatten();
    long[] hashes = new long[rows.getRowCount()];
    VectorHasher.hashVector(keys, hashes);
    int[] shardIndexes = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      if (slots[findSlot(keys, row, hashes[row])] == 0) {
        shardIndexes[row] = ShardFunction.getShard(hashes[row], shardCount);
      } else {
        shardIndexes[row] = getTimeShard(hashes[row], times, row, tableShards.applyAsInt(row));
      }
    }
    return shardIndexes;
  }

  /**
   * Returns the distinct shards that may hold a row. It may be older than the spreading of its key.
   */
  public int[] listCandidateShards(
      FlatVector keys, FlatVector times, int row, int tableShardIndex) {
    long hash = VectorHasher.hashRow(keys, row);
    int hashShardIndex = ShardFunction.getShard(hash, shardCount);
    int otherShardIndex =
        isSpread(keys, row) ? getTimeShard(hash, times, row, tableShardIndex) : hashShardIndex;
    return otherShardIndex == hashShardIndex
        ? new int[] {hashShardIndex}
        : new int[] {hashShardIndex, otherShardIndex};
  }

  boolean isSpread(FlatVector keys, int row) {
    return slots[findSlot(keys, row, VectorHasher.hashRow(keys, row))] != 0;
  }

  public int getShardCount() {
    return shardCount;
  }

  /** Returns the slot that holds the key, or else an empty one. */
  private int findSlot(FlatVector keys, int row, long hash) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && (slotHashes[slot] != hash || !isEqual(keys, row, slots[slot] - 1))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean isEqual(FlatVector keys, int row, int position) {
    return (keys.isNull(row) || spreadKeys.isNull(position))
        ? keys.isNull(row) == spreadKeys.isNull(position)
        : keys.compareRows(row, spreadKeys, position) == 0;
  }

  /** A timestamp at midnight has no time of day: the column may hold only dates. */
  private int getTimeShard(long keyHash, FlatVector times, int row, int tableShardIndex) {
    long time =
        index.storage().sortKey().getFirst() != 0
                && TimeSlices.isSliceable(times.getType())
                && !times.isNull(row)
            ? ((LongVector) times).getValues()[row]
            : 0;
    TimeSlices slices = new TimeSlices(shardCount);
    return time % Timestamps.MICROSECONDS_PER_DAY == 0
        ? tableShardIndex
        : slices.getShard(keyHash, slices.getSlice(time));
  }
}
