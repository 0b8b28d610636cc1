package dev.convoy.storage;

import com.google.common.primitives.Longs;
import dev.convoy.storage.segment.Segment;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A prototype: the updated values of one LONG column of a segment, by block and in commit order.
 */
final class ColumnPatches {
  // For each patch its row in the block, its version and its value.
  private final long[][] entriesByBlock;
  private final int[] lengths;
  private final int[] blockStarts;
  private int patchCount;

  ColumnPatches(Segment segment) {
    blockStarts = IntStream.range(0, segment.getBlockCount()).map(segment::getBlockStart).toArray();
    entriesByBlock = new long[blockStarts.length][0];
    lengths = new int[blockStarts.length];
  }

  int getPatchCount() {
    return patchCount;
  }

  /** Returns false if a version above {@code snapshotVersion} has patched the row. */
  boolean tryAddPatch(int position, long snapshotVersion, long version, long value) {
    int index = Arrays.binarySearch(blockStarts, position);
    int block = index < 0 ? ~index - 1 : index;
    long[] entries =
        Longs.ensureCapacity(entriesByBlock[block], lengths[block] + 3, lengths[block]);
    for (int i = lengths[block] - 3; i >= 0 && entries[i + 1] > snapshotVersion; i -= 3) {
      if (entries[i] == position - blockStarts[block]) {
        return false;
      }
    }
    entries[lengths[block]++] = (long) position - blockStarts[block];
    entries[lengths[block]++] = version;
    entries[lengths[block]++] = value;
    entriesByBlock[block] = entries;
    patchCount++;
    return true;
  }

  void applyPatches(int block, long snapshotVersion, long[] values, int offset) {
    long[] entries = entriesByBlock[block];
    for (int i = 0; i < lengths[block] && entries[i + 1] <= snapshotVersion; i += 3) {
      values[offset + (int) entries[i]] = entries[i + 2];
    }
  }
}
