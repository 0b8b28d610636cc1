package dev.convoy.storage.segment;

import dev.convoy.types.io.ByteReader;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The leaves of a {@link PositionIndex}, decoded from its other nodes, so that a lookup reads only
 * one chunk. Immutable.
 */
final class LeafDirectory {
  private static final int PROBES_PER_STEP = 8;

  // For each leaf, its offset and its last key. Then the end of the last leaf.
  private final long[] entries;

  LeafDirectory(Segment segment, Chunk root, int height) {
    LongStream.Builder builder = LongStream.builder();
    builder.add(addLeaves(segment, root, height, Long.MAX_VALUE, builder));
    entries = builder.build().toArray();
  }

  /** Returns the end of the last leaf under {@code node}. */
  private static int addLeaves(
      Segment segment, Chunk node, int height, long lastKey, LongStream.Builder entries) {
    if (height == 0) {
      entries.add(node.offset()).add(lastKey);
      return node.getEnd();
    }
    ByteReader input = new ByteReader(segment.readChunk(node));
    int childCount = input.readVarInt();
    PackedLongs.View keys = PackedLongs.readView(input, childCount);
    PackedLongs.View bounds = PackedLongs.readView(input, childCount + 1);
    int end = 0;
    for (int child = 0; child < childCount; child++) {
      end =
          addLeaves(
              segment,
              Chunk.ofBounds(bounds.getValue(child), bounds.getValue(child + 1)),
              height - 1,
              keys.getValue(child),
              entries);
    }
    return end;
  }

  int getLeafCount() {
    return entries.length / 2;
  }

  /**
   * Returns the first leaf from {@code firstLeaf} on that may have {@code key} or a larger one, or
   * the leaf count.
   */
  int findLeaf(long key, int firstLeaf) {
    int low = firstLeaf;
    // The probes of one step are independent, so their cache misses overlap.
    for (int high = getLeafCount(); low < high; ) {
      int stride = Math.ceilDiv(high - low, PROBES_PER_STEP);
      int smallerCount = 0;
      for (int leaf = low + stride - 1; leaf < high; leaf += stride) {
        smallerCount += entries[2 * leaf + 1] < key ? 1 : 0;
      }
      low += smallerCount * stride;
      high = Math.min(high, low + stride - 1);
    }
    return low;
  }

  Chunk getChunk(int leaf) {
    return Chunk.ofBounds(entries[2 * leaf], entries[2 * leaf + 2]);
  }

  void forEachKey(Segment segment, LongConsumer visitor) {
    segment
        .prefetch(List.of(Chunk.ofBounds(entries[0], entries[entries.length - 1])))
        .await(Runnable::run);
    for (int leaf = 0; leaf < getLeafCount(); leaf++) {
      ByteReader input = new ByteReader(segment.readChunk(getChunk(leaf)));
      int keyCount = input.readVarInt();
      PackedLongs.View keys = PackedLongs.readView(input, keyCount);
      for (int i = 0; i < keyCount; i++) {
        visitor.accept(keys.getValue(i));
      }
    }
  }
}
