package dev.convoy.storage.segment;

import dev.convoy.types.vector.Batch;
import java.util.Arrays;

/** At most one batch of rows of a segment, as <em>pieces</em> that each lie in one block. */
public final class RowSelection {
  private int[] rows = new int[0];
  private int[] blocks = new int[4];
  private int[] pieceEnds = new int[4];
  private int pieceCount;
  private boolean isWholeBlock;

  public void clear() {
    pieceCount = 0;
    isWholeBlock = false;
  }

  public void selectBlock(int block, int blockRowCount) {
    pieceCount = 1;
    blocks[0] = block;
    pieceEnds[0] = blockRowCount;
    isWholeBlock = true;
  }

  /**
   * Keeps the rows at the ascending {@code indexes[0, count)} of this selection, which has one
   * piece.
   */
  public void retainRows(int[] indexes, int count) {
    if (count == getRowCount()) {
      return;
    }
    if (isWholeBlock) {
      reserveRows(count);
      System.arraycopy(indexes, 0, rows, 0, count);
    } else {
      for (int i = 0; i < count; i++) {
        rows[i] = rows[indexes[i]];
      }
    }
    pieceEnds[0] = count;
    isWholeBlock = false;
  }

  /**
   * Removes those of the ascending {@code removedRows[0, count)} that are in this selection, which
   * has one piece.
   */
  public void removeRows(int[] removedRows, int count) {
    if (count == 0) {
      return;
    }
    int[] current = getRows();
    int rowCount = getRowCount();
    int source = 0;
    int target = 0;
    for (int i = 0; i <= count; i++) {
      int end =
          i == count
              ? rowCount
              : isWholeBlock
                  ? removedRows[i]
                  : Arrays.binarySearch(current, source, rowCount, removedRows[i]);
      if (end >= 0) {
        System.arraycopy(current, source, current, target, end - source);
        target += end - source;
        source = end + 1;
      }
    }
    pieceEnds[0] = target;
    isWholeBlock = false;
  }

  /** Appends {@code piece}, a selection with one piece. */
  public void append(RowSelection piece) {
    if (pieceCount == 0 && piece.isWholeBlock) {
      selectBlock(piece.blocks[0], piece.getRowCount());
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
    isWholeBlock = false;
  }

  public int getRowCount() {
    return getPieceStart(pieceCount);
  }

  public boolean isWholeBlock() {
    return isWholeBlock;
  }

  public int getPieceCount() {
    return pieceCount;
  }

  public int getBlock(int piece) {
    return blocks[piece];
  }

  public int getPieceStart(int piece) {
    return piece == 0 ? 0 : pieceEnds[piece - 1];
  }

  /** Returns each row's index in its block. */
  public int[] getRows() {
    if (isWholeBlock) {
      reserveRows(pieceEnds[0]);
      for (int row = 0; row < pieceEnds[0]; row++) {
        rows[row] = row;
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
