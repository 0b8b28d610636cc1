package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a batch of keys in a {@link PositionIndex}, and reads no node twice. Not thread-safe.
 */
public final class PositionIndexReader {
  // With fewer rows for each key or match, a scan of the column is faster.
  private static final int MIN_ROWS_PER_KEY = 8;
  private static final int MAX_BUFFERED_LINE_COUNT = 64;

  private byte[] leafBytes = new byte[0];
  private final LongVector foundKeys = new LongVector(SqlType.BIGINT);
  private int[] positions = new int[0];
  private byte[] lines = new byte[0];

  /**
   * Returns the ascending positions of the rows whose column is among {@code keys}, or null if the
   * column must be scanned. Except for row ids, a few other positions may be included.
   */
  public int @Nullable [] findPositions(Segment segment, int storedOrdinal, SearchKeys keys) {
    return findPositions(segment, segment.findPositionIndex(storedOrdinal), keys);
  }

  /**
   * As {@link #findPositions}, for the {@linkplain SearchKeys#hashWholeKeys hashes} of a key that
   * consists of {@code storedOrdinals}.
   */
  public int @Nullable [] findWholeKeys(
      Segment segment, List<Integer> storedOrdinals, SearchKeys keyHashes) {
    return findPositions(segment, segment.findWholeKeyIndex(storedOrdinals), keyHashes);
  }

  private int @Nullable [] findPositions(
      Segment segment, @Nullable PositionIndex index, SearchKeys keys) {
    if (index == null) {
      return null;
    }
    long[] sorted = index.hashBits() > 0 ? segment.selectHashes(index, keys) : keys.getValues();
    if (sorted.length == 0) {
      return new int[0];
    }
    int start = 0;
    int end = sorted.length;
    if (index.hashBits() == 0) {
      ColumnHeader column = segment.getColumn(index.storedOrdinal());
      int first = Arrays.binarySearch(sorted, column.minimum());
      start = first < 0 ? -first - 1 : first;
      end = Math.abs(Arrays.binarySearch(sorted, column.maximum()) + 1);
    }
    if (end - start > getMaxMatchCount(segment)
        || !trySearchTree(segment, index, Arrays.copyOfRange(sorted, start, end))) {
      return null;
    }
    int[] found = Arrays.copyOf(positions, foundKeys.getRowCount());
    Arrays.sort(found);
    return found;
  }

  /**
   * Finds the rows whose ids are among the ascending, distinct {@code rowIds[0, count)}, and
   * returns the number of these <em>matches</em>.
   */
  public int findRowIds(Segment segment, long[] rowIds, int count) {
    foundKeys.clear();
    PositionIndex index = segment.findPositionIndex(Segment.ROW_ID_ORDINAL);
    if (segment.hasConsecutiveRowIds()) {
      for (int i = 0; i < count; i++) {
        long position = rowIds[i] - segment.getMinimumRowId();
        if (Long.compareUnsigned(position, segment.getRowCount()) < 0) {
          addMatch(rowIds[i], (int) position);
        }
      }
    } else if (index == null
        || count > getMaxMatchCount(segment)
        || !trySearchTree(segment, index, Arrays.copyOf(rowIds, count))) {
      foundKeys.clear();
      ValueSelector.scanColumn(
          segment,
          Segment.ROW_ID_ORDINAL,
          ValueSet.ofValues(Arrays.copyOf(rowIds, count)),
          this::addMatch);
    }
    return foundKeys.getRowCount();
  }

  public long getFoundKey(int match) {
    return foundKeys.getValues()[match];
  }

  public int getFoundPosition(int match) {
    return positions[match];
  }

  /** Overwrites {@code probes}. Returns false if there are too many matches. */
  private boolean trySearchTree(Segment segment, PositionIndex index, long[] probes) {
    foundKeys.clear();
    int count =
        index.bloomLineCount() > 0 ? retainBloomMatches(segment, index, probes) : probes.length;
    if (count == 0) {
      return true;
    }
    LeafDirectory leaves = index.getLeaves(segment);
    for (int probe = 0, leaf = 0; probe < count; leaf++) {
      leaf = leaves.findLeaf(probes[probe], leaf);
      if (leaf == leaves.getLeafCount()) {
        break;
      }
      probe = searchLeaf(segment, leaves.getChunk(leaf), probes, probe, count);
      if (foundKeys.getRowCount() > getMaxMatchCount(segment)) {
        return false;
      }
    }
    return true;
  }

  private static int getMaxMatchCount(Segment segment) {
    return Math.max(PositionIndex.FANOUT, segment.getRowCount() / MIN_ROWS_PER_KEY);
  }

  /**
   * Replaces {@code probes} by the tree keys of those that may be present, and returns their count.
   */
  private int retainBloomMatches(Segment segment, PositionIndex index, long[] probes) {
    int count = 0;
    for (int start = 0; start < probes.length; start += MAX_BUFFERED_LINE_COUNT) {
      long[] hashes = new long[Math.min(MAX_BUFFERED_LINE_COUNT, probes.length - start)];
      int[] offsets = new int[hashes.length];
      for (int i = 0; i < hashes.length; i++) {
        hashes[i] =
            index.hashBits() > 0 ? probes[start + i] : SearchKeys.hashValue(probes[start + i]);
        offsets[i] =
            index.bloomOffset()
                + BloomLines.getLine(hashes[i], index.bloomLineCount()) * BloomLines.LINE_BYTES;
      }
      lines = segment.readChunks(offsets, BloomLines.DATA_BYTES, lines);
      for (int i = 0; i < hashes.length; i++) {
        if (BloomLines.mayContain(lines, i * BloomLines.LINE_BYTES, hashes[i])) {
          long key = probes[start + i] >> -index.hashBits();
          // Distinct hashes can have equal leading bits.
          if (count == 0 || probes[count - 1] != key) {
            probes[count++] = key;
          }
        }
      }
    }
    return count;
  }

  /**
   * Collects the matches of {@code probes[start, end)}, and returns the first probe that a later
   * leaf may match.
   */
  private int searchLeaf(Segment segment, Chunk leaf, long[] probes, int start, int end) {
    leafBytes = segment.readChunk(leaf.offset(), leaf.length(), leafBytes);
    ByteReader input = new ByteReader(leafBytes, 0, leaf.length());
    int entryCount = input.readVarInt();
    PackedLongs.View keys = PackedLongs.readView(input, entryCount);
    PackedLongs.View pointers = PackedLongs.readView(input, entryCount);
    int entry = 0;
    for (int probe = start; probe < end; probe++) {
      entry = keys.findLowerBound(probes[probe], entry, entryCount);
      for (; entry < entryCount && keys.getValue(entry) == probes[probe]; entry++) {
        addMatch(probes[probe], (int) pointers.getValue(entry));
      }
      if (entry == entryCount) {
        return probe;
      }
    }
    return end;
  }

  private void addMatch(long key, int position) {
    int count = foundKeys.getRowCount();
    positions = count < positions.length ? positions : Arrays.copyOf(positions, 2 * count + 16);
    positions[count] = position;
    foundKeys.appendLong(key);
  }
}
