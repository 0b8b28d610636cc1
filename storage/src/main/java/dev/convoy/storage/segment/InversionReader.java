package dev.convoy.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Inversions} of one scan, segment after segment. Not thread-safe. */
public final class InversionReader {
  private final PageReader pages = new PageReader(SqlType.BIGINT);
  private final LongVector entries = new LongVector(SqlType.BIGINT);
  // The first entry of each block, and then the entry count.
  private int[] firstEntries = new int[0];
  private @Nullable Segment segment;
  private Map<Integer, Chunk> copies = Map.of();
  // Bit 0 selects the rows in which the earlier column is greater, and bit 1 those in which it is
  // equal.
  private int includedFlags;
  private final BitSet excludedEntries = new BitSet();
  private PositionSet excludedPositions = PositionSet.EMPTY;

  public void open(
      Segment next, Inversions inversions, boolean includesGreater, boolean includesEqual) {
    segment = next;
    excludedEntries.clear();
    excludedPositions = PositionSet.EMPTY;
    copies = inversions.copies();
    includedFlags = (includesGreater ? 1 : 0) | (includesEqual ? 2 : 0);
    pages.readAll(next, inversions.entries(), inversions.rowCount(), entries);
    firstEntries = new int[next.getBlockCount() + 1];
    for (int block = 1; block < firstEntries.length; block++) {
      firstEntries[block] =
          findEntry(firstEntries[block - 1], entries.getRowCount(), next.getBlockStart(block));
    }
  }

  /**
   * Returns the first of the entries {@code [from, to)} at or after {@code position}, else {@code
   * to}.
   */
  private int findEntry(int from, int to, int position) {
    int index = Arrays.binarySearch(entries.getValues(), from, to, 2L * position);
    return index >= 0 ? index : -index - 1;
  }

  /** Makes {@link #retainIncluded} remove the rows of {@code block}. */
  public void excludeBlock(int block) {
    excludedEntries.set(firstEntries[block], firstEntries[block + 1]);
  }

  /** Makes {@link #retainIncluded} remove the rows at {@code positions}. */
  public void excludeRows(PositionSet positions) {
    excludedPositions = positions;
  }

  /**
   * Keeps the included ones of the entries {@code firstEntry + offsets[0, count)}, and returns
   * their count.
   */
  public int retainIncluded(int firstEntry, int[] offsets, int count) {
    long[] values = entries.getValues();
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      int entry = firstEntry + offsets[i];
      offsets[retainedCount] = offsets[i];
      retainedCount +=
          excludedEntries.get(entry)
              ? 0
              : (includedFlags >>> (values[entry] & 1))
                  & (1 - excludedPositions.getBit((int) (values[entry] >>> 1)));
    }
    return retainedCount;
  }

  /** Writes the included rows of {@code block} to {@code rows}, and returns their count. */
  public int readRows(int block, int[] rows) {
    long[] values = entries.getValues();
    int blockStart = requireNonNull(segment).getBlockStart(block);
    int count = 0;
    for (int i = firstEntries[block]; i < firstEntries[block + 1]; i++) {
      rows[count] = (int) (values[i] >>> 1) - blockStart;
      count += (includedFlags >>> (values[i] & 1)) & 1;
    }
    return count;
  }

  /** Reads the copy of a column into {@code codes}, or returns false if there is none. */
  boolean tryReadCopy(int storedOrdinal, LongVector codes) {
    Chunk copy = copies.get(storedOrdinal);
    if (copy != null) {
      pages.readAll(requireNonNull(segment), copy, entries.getRowCount(), codes);
    }
    return copy != null;
  }

  /**
   * Sets {@code output} to the codes that {@code copy} has for {@code selection}, whose rows are
   * all listed.
   */
  void selectCopiedCodes(LongVector copy, RowSelection selection, LongVector output) {
    output.reset(selection.getRowCount());
    long[] values = entries.getValues();
    long[] codes = output.getValues();
    int[] rows = selection.getRows();
    for (int piece = 0, i = 0; piece < selection.getPieceCount(); piece++) {
      int block = selection.getBlock(piece);
      int blockStart = requireNonNull(segment).getBlockStart(block);
      int end = selection.getPieceStart(piece + 1);
      if (end - i == firstEntries[block + 1] - firstEntries[block]) {
        System.arraycopy(copy.getValues(), firstEntries[block], codes, i, end - i);
        i = end;
      }
      for (int entry = firstEntries[block]; i < end; entry++) {
        codes[i] = copy.getValues()[entry];
        // Advances if the entry is the row, without a branch: no entry is beyond it.
        i += (blockStart + rows[i] - (int) (values[entry] >>> 1) - 1) >>> 31;
      }
    }
  }
}
