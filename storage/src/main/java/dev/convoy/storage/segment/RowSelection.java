package dev.convoy.storage.segment;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * At most one batch of rows of a segment, as <em>pieces</em> that each lie in one block. A
 * <em>dense</em> selection is one block without a few <em>gaps</em>, and is read by copying ranges.
 */
public final class RowSelection {
  // With more gaps, gathering rows is faster than copying ranges.
  private static final int MAX_GAP_COUNT = 64;
  private static final int MIN_ROWS_PER_GAP = 32;
  private static final int GAP_SEARCH_STEP = 8;

  private static final int[] ALL_ROWS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

  private final int[] gaps = new int[MAX_GAP_COUNT];
  private int[] rows = new int[0];
  private int[] blocks = new int[4];
  private int[] pieceEnds = new int[4];
  private int pieceCount;
  private boolean isDense;
  private int gapCount;

  /**
   * Keeps those of the ascending {@code rows} that are among {@code others}, and returns their
   * count.
   */
  public static int intersectRows(int[] rows, int rowCount, int[] others, int otherCount) {
    if (rowCount > 0
        && otherCount > 0
        && rows[rowCount - 1] == rowCount - 1
        && others[otherCount - 1] < rowCount) {
      System.arraycopy(others, 0, rows, 0, otherCount);
      return otherCount;
    }
    int count = 0;
    for (int i = 0, index = 0; i < otherCount; i++) {
      while (index < rowCount && rows[index] < others[i]) {
        index++;
      }
      if (index < rowCount && rows[index] == others[i]) {
        rows[count++] = rows[index++];
      }
    }
    return count;
  }

  /**
   * Appends the indexes {@code [start, end)} to {@code rows[0, count)}, and returns the new count.
   */
  public static int appendRange(int start, int end, int[] rows, int count) {
    System.arraycopy(ALL_ROWS, start, rows, count, end - start);
    return count + end - start;
  }

  public void clear() {
    pieceCount = 0;
    isDense = false;
  }

  public void selectBlock(int block, int blockRowCount) {
    pieceCount = 1;
    blocks[0] = block;
    pieceEnds[0] = blockRowCount;
    isDense = true;
    gapCount = 0;
  }

  /**
   * Keeps the rows at the ascending {@code indexes[0, count)} of this selection, which has one
   * piece.
   */
  public void retainRows(int[] indexes, int count) {
    if (count == getRowCount()) {
      return;
    }
    if (isWholeBlock() && isWorthGaps(pieceEnds[0] - count, count)) {
      findGaps(indexes, count);
      return;
    }
    if (isWholeBlock()) {
      reserveRows(count);
      System.arraycopy(indexes, 0, rows, 0, count);
    } else {
      int[] current = getRows();
      for (int i = 0; i < count; i++) {
        current[i] = current[indexes[i]];
      }
    }
    pieceEnds[0] = count;
    isDense = false;
  }

  /**
   * Keeps the runs at the ascending {@code runIndexes[0, count)} of this selection, which is a
   * whole block.
   */
  void retainRuns(long[] runLengths, int[] runIndexes, int count) {
    reserveRows(pieceEnds[0]);
    int rowCount = 0;
    for (int i = 0, run = 0, start = 0; i < count; start += (int) runLengths[run++]) {
      if (run == runIndexes[i]) {
        rowCount = appendRange(start, start + (int) runLengths[run], rows, rowCount);
        i++;
      }
    }
    pieceEnds[0] = rowCount;
    isDense = false;
  }

  private static boolean isWorthGaps(int removedCount, int retainedCount) {
    return removedCount <= MAX_GAP_COUNT && removedCount * MIN_ROWS_PER_GAP <= retainedCount;
  }

  private void findGaps(int[] indexes, int count) {
    int removedCount = pieceEnds[0] - count;
    // Exactly indexes[i] - i rows are removed before the retained row i.
    for (int i = 0; gapCount < removedCount; ) {
      while (i + GAP_SEARCH_STEP < count
          && indexes[i + GAP_SEARCH_STEP] - (i + GAP_SEARCH_STEP) <= gapCount) {
        i += GAP_SEARCH_STEP;
      }
      while (i < count && indexes[i] - i <= gapCount) {
        i++;
      }
      gaps[gapCount] = i + gapCount;
      gapCount++;
    }
    pieceEnds[0] = count;
  }

  /**
   * Removes those of the ascending {@code removedRows[0, count)} that are in this selection, which
   * has one piece.
   */
  public void removeRows(int[] removedRows, int count) {
    if (isWholeBlock() && count <= MAX_GAP_COUNT) {
      System.arraycopy(removedRows, 0, gaps, 0, count);
      gapCount = count;
      pieceEnds[0] -= count;
      return;
    }
    if (isDense && gapCount + count <= MAX_GAP_COUNT) {
      for (int i = 0; i < count; i++) {
        insertGap(removedRows[i]);
      }
      return;
    }
    int[] current = getRows();
    int retainedCount = 0;
    for (int i = 0, next = 0; i < pieceEnds[0]; i++) {
      while (next < count && removedRows[next] < current[i]) {
        next++;
      }
      if (next == count || removedRows[next] != current[i]) {
        current[retainedCount++] = current[i];
      }
    }
    pieceEnds[0] = retainedCount;
    isDense = false;
  }

  /**
   * Removes the members of {@code removed} from this selection, whose one block starts at {@code
   * blockStart}.
   */
  public void removePositions(PositionSet removed, int blockStart) {
    if (removed.isEmpty()) {
      return;
    }
    if (isWholeBlock()) {
      int blockEnd = blockStart + pieceEnds[0];
      int removedCount = removed.countMembers(blockStart, blockEnd);
      if (removedCount <= MAX_GAP_COUNT) {
        gapCount = removed.findRows(blockStart, blockEnd, gaps);
      } else {
        selectComplement(removed, blockStart);
      }
      pieceEnds[0] -= removedCount;
      return;
    }
    if (isDense && removed.countMembers(blockStart, blockStart + pieceEnds[0] + gapCount) == 0) {
      return;
    }
    int[] current = getRows();
    int count = 0;
    for (int i = 0, end = pieceEnds[0]; i < end; i++) {
      int row = current[i];
      current[count] = row;
      count += 1 - removed.getBit(blockStart + row);
    }
    pieceEnds[0] = count;
    isDense = false;
  }

  /** Lists the rows of this whole block that {@code removed} lacks. */
  private void selectComplement(PositionSet removed, int blockStart) {
    reserveRows(Batch.MAX_ROW_COUNT);
    int[] selected = rows;
    int blockRowCount = pieceEnds[0];
    for (int start = 0, count = 0; start < blockRowCount; start += Long.SIZE) {
      // The rows beyond the block's end follow the selected ones, and are ignored.
      long bits = ~removed.getBits(blockStart + start, blockStart + blockRowCount);
      for (int end = count + Long.bitCount(bits); count < end; count++, bits &= bits - 1) {
        selected[count] = start + Long.numberOfTrailingZeros(bits);
      }
    }
    isDense = false;
  }

  private void insertGap(int row) {
    int index = -Arrays.binarySearch(gaps, 0, gapCount, row) - 1;
    if (index >= 0) {
      System.arraycopy(gaps, index, gaps, index + 1, gapCount++ - index);
      gaps[index] = row;
      pieceEnds[0]--;
    }
  }

  /** Appends {@code piece}, a selection with one piece. */
  public void append(RowSelection piece) {
    if (pieceCount == 0 && piece.isDense) {
      selectBlock(piece.blocks[0], piece.getRowCount() + piece.gapCount);
      removeRows(piece.gaps, piece.gapCount);
      return;
    }
    int start = getRowCount();
    int count = piece.getRowCount();
    reserveRows(start + count);
    System.arraycopy(piece.getRows(), 0, getRows(), start, count);
    if (pieceCount == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * pieceCount);
      pieceEnds = Arrays.copyOf(pieceEnds, 2 * pieceCount);
    }
    blocks[pieceCount] = piece.blocks[0];
    pieceEnds[pieceCount++] = start + count;
    isDense = false;
  }

  public int getRowCount() {
    return getPieceStart(pieceCount);
  }

  public boolean isWholeBlock() {
    return isDense && gapCount == 0;
  }

  boolean isDense() {
    return isDense;
  }

  int getPieceCount() {
    return pieceCount;
  }

  int getBlock(int piece) {
    return blocks[piece];
  }

  int getPieceStart(int piece) {
    return piece == 0 ? 0 : pieceEnds[piece - 1];
  }

  /**
   * Returns the rows of this dense selection from {@code block}: that vector itself, or {@code
   * scratch}.
   */
  <V extends FlatVector> V removeGaps(V block, V scratch) {
    if (gapCount == 0) {
      return block;
    }
    scratch.clear();
    for (int i = 0, start = 0; i <= gapCount; i++) {
      int end = i == gapCount ? block.getRowCount() : gaps[i];
      scratch.appendRange(block, start, end - start);
      start = end + 1;
    }
    return scratch;
  }

  /** Returns each row's index in its block. */
  int[] getRows() {
    if (isDense) {
      reserveRows(pieceEnds[0]);
      for (int i = 0, index = 0; i <= gapCount; i++) {
        for (int end = i == gapCount ? pieceEnds[0] : gaps[i] - i; index < end; index++) {
          rows[index] = index + i;
        }
      }
    }
    return rows;
  }

  private void reserveRows(int count) {
    if (rows.length < count) {
      rows = Arrays.copyOf(rows, count <= 16 ? 16 : Batch.MAX_ROW_COUNT);
    }
  }
}
