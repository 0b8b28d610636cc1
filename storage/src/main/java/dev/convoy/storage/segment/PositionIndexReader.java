package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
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

  private final List<byte[]> buffersByHeight = new ArrayList<>();
  private final LongVector foundKeys = new LongVector(SqlType.BIGINT);
  private int[] positions = new int[0];
  private byte[] lines = new byte[0];

  /** Receives the rows that a search finds. */
  public interface MatchVisitor {
    void visitMatch(long rowId, int position);
  }

  /**
   * Returns the ascending positions of the rows whose column is among {@code keys}, or null if the
   * column must be scanned. Except for row ids, a few other positions may be included.
   */
  public int @Nullable [] findPositions(Segment segment, int storedOrdinal, SearchKeys keys) {
    PositionIndex index = segment.findPositionIndex(storedOrdinal);
    if (index == null) {
      return null;
    }
    boolean isHashed = index.hashBits() > 0;
    long[] sorted = isHashed ? keys.getHashes() : keys.getValues();
    ColumnHeader column = segment.getColumn(storedOrdinal);
    int first = isHashed ? 0 : Arrays.binarySearch(sorted, column.minimum());
    int start = first < 0 ? -first - 1 : first;
    int end =
        isHashed ? sorted.length : Math.abs(Arrays.binarySearch(sorted, column.maximum()) + 1);
    if (end - start > getMaxMatchCount(segment)) {
      return null;
    }
    long[] probes = Arrays.copyOfRange(sorted, start, end);
    int count =
        storedOrdinal == Segment.ROW_ID_ORDINAL
            ? segment.getRowIdRanges().selectMembers(probes, probes)
            : index.bloomLineCount() > 0
                ? retainBloomMatches(segment, index, probes)
                : probes.length;
    if (!trySearchTree(segment, index, probes, count)) {
      return null;
    }
    int[] found = Arrays.copyOf(positions, foundKeys.getRowCount());
    Arrays.sort(found);
    return found;
  }

  /** Visits the rows whose ids are among the ascending, distinct {@code rowIds[0, count)}. */
  public void visitRowIds(Segment segment, long[] rowIds, int count, MatchVisitor visitor) {
    PositionIndex index = segment.findPositionIndex(Segment.ROW_ID_ORDINAL);
    if (index != null
        && count <= getMaxMatchCount(segment)
        && trySearchTree(segment, index, rowIds, count)) {
      for (int i = 0; i < foundKeys.getRowCount(); i++) {
        visitor.visitMatch(foundKeys.getValues()[i], positions[i]);
      }
    } else {
      scanRowIds(segment, ValueSet.ofValues(Arrays.copyOf(rowIds, count)), visitor);
    }
  }

  private static void scanRowIds(Segment segment, ValueSet rowIds, MatchVisitor visitor) {
    segment.loadColumns(List.of(Segment.ROW_ID_ORDINAL));
    ColumnReader reader = new ColumnReader(SqlType.BIGINT, Segment.ROW_ID_ORDINAL);
    reader.open(segment);
    ValueSelector selector = new ValueSelector();
    RowSelection selection = new RowSelection();
    int[] rows = new int[Batch.MAX_ROW_COUNT];
    for (int block = 0; block < segment.getBlockCount(); block++) {
      if (rowIds.overlaps(reader.getMinimum(block), reader.getMaximum(block))) {
        selection.selectBlock(block, segment.getBlockRowCount(block));
        LongVector blockIds = reader.readCodes(selection);
        int count =
            selector.selectRows(
                rowIds, blockIds, reader.getMinimum(block), reader.getMaximum(block), rows);
        for (int i = 0; i < count; i++) {
          visitor.visitMatch(blockIds.getValues()[rows[i]], segment.getBlockStart(block) + rows[i]);
        }
      }
    }
  }

  private boolean trySearchTree(Segment segment, PositionIndex index, long[] probes, int count) {
    foundKeys.clear();
    while (buffersByHeight.size() <= index.height()) {
      buffersByHeight.add(new byte[0]);
    }
    return count == 0 || trySearchNode(segment, index.root(), index.height(), probes, 0, count);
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

  /** Collects the matches of {@code probes[start, end)}. Returns false if there are too many. */
  private boolean trySearchNode(
      Segment segment, Chunk node, int height, long[] probes, int start, int end) {
    byte[] bytes = segment.readChunk(node.offset(), node.length(), buffersByHeight.get(height));
    buffersByHeight.set(height, bytes);
    ByteReader input = new ByteReader(bytes, 0, node.length());
    int entryCount = input.readVarInt();
    PackedLongs.View keys = PackedLongs.readView(input, entryCount);
    PackedLongs.View pointers = PackedLongs.readView(input, entryCount + Integer.signum(height));
    int entry = 0;
    for (int probe = start; probe < end; entry++) {
      entry = keys.findLowerBound(probes[probe], entry, entryCount);
      if (entry == entryCount) {
        break;
      }
      long key = keys.getValue(entry);
      int firstProbe = probe;
      // A probe that equals the key may also match the next entry.
      while (probe < end && probes[probe] < key) {
        probe++;
      }
      boolean isMatch = probe < end && probes[probe] == key;
      if (height > 0) {
        Chunk child = Chunk.ofBounds(pointers.getValue(entry), pointers.getValue(entry + 1));
        if (!trySearchNode(
            segment, child, height - 1, probes, firstProbe, isMatch ? probe + 1 : probe)) {
          return false;
        }
      } else if (isMatch) {
        addMatch(key, (int) pointers.getValue(entry));
      }
    }
    return foundKeys.getRowCount() <= getMaxMatchCount(segment);
  }

  private void addMatch(long key, int position) {
    int count = foundKeys.getRowCount();
    positions = count < positions.length ? positions : Arrays.copyOf(positions, 2 * count + 16);
    positions[count] = position;
    foundKeys.appendLong(key);
  }
}
