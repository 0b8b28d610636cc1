package dev.convoy.execution.sort;

import dev.convoy.plan.node.SortKey;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted inputs in a tree of losers, which needs one comparison per row and level. Most
 * comparisons need only the <em>prefix</em> of each row: two longs in the order of its leading
 * keys.
 */
public final class MergeOperator implements BatchSource {
  private final Cursor[] cursors;
  private final RowOrder order;
  private final BatchBuilder output;
  // The cursor that lost at each inner node. Node n has the children 2n and 2n + 1, and the leaves
  // follow the inner nodes.
  private final int[] losers;
  // The prefix of the current row of each cursor.
  private final long[] highWords;
  private final long[] lowWords;
  // The rows that have won and are not in the output yet: the cursor of each, in order.
  private final int[] pendingRows = new int[Batch.MAX_ROW_COUNT];
  private final BatchBuilder pendingByCursor;
  private int pendingCount;
  private int winner = -1;

  public MergeOperator(List<BatchSource> inputs, List<SqlType> types, RowOrder order) {
    this.cursors = inputs.stream().map(Cursor::new).toArray(Cursor[]::new);
    this.order = order;
    output = new BatchBuilder(types);
    pendingByCursor = new BatchBuilder(types);
    losers = new int[cursors.length];
    highWords = new long[cursors.length];
    lowWords = new long[cursors.length];
  }

  @Override
  public @Nullable Batch readBatch() {
    if (cursors.length == 0) {
      return null;
    }
    if (winner < 0) {
      winner = buildTree(1);
    }
    output.clear();
    long outputBytes = 0;
    for (int rowCount = 0;
        !cursors[winner].isEnded
            && rowCount < Batch.MAX_ROW_COUNT
            && outputBytes < BatchSizes.TARGET_BYTES;
        rowCount++) {
      outputBytes += cursors[winner].meanRowBytes;
      takeWinner();
    }
    copyPendingRows();
    return output.getRowCount() == 0 ? null : output.toBatch();
  }

  @Override
  public void close() {
    for (Cursor cursor : cursors) {
      cursor.input.close();
    }
  }

  private void takeWinner() {
    Cursor cursor = cursors[winner];
    pendingRows[pendingCount++] = winner;
    if (++cursor.row == cursor.batch.getRowCount()) {
      copyPendingRows();
      refillCursor(cursor);
    }
    loadPrefix(winner);
    replayWinner();
  }

  /** Copies one range from each cursor and then permutes, which is faster than copying each row. */
  private void copyPendingRows() {
    if (pendingCount == 0) {
      return;
    }
    Cursor first = cursors[pendingRows[0]];
    if (first.row - first.copiedCount == pendingCount) {
      first.copyRows(output);
    } else {
      pendingByCursor.clear();
      for (int index = 0; index < pendingCount; index++) {
        Cursor cursor = cursors[pendingRows[index]];
        if (cursor.copiedCount < cursor.row) {
          cursor.pendingOffset = pendingByCursor.getRowCount();
          cursor.copyRows(pendingByCursor);
        }
        pendingRows[index] = cursor.pendingOffset++;
      }
      output.appendSelected(pendingByCursor.toBatch(), pendingRows, 0, pendingCount);
    }
    pendingCount = 0;
  }

  /** Returns the winner of the subtree at {@code node}. */
  private int buildTree(int node) {
    if (node >= cursors.length) {
      refillCursor(cursors[node - cursors.length]);
      loadPrefix(node - cursors.length);
      return node - cursors.length;
    }
    int left = buildTree(2 * node);
    int right = buildTree(2 * node + 1);
    boolean isRightFirst = isBefore(/* left= */ right, /* right= */ left);
    losers[node] = isRightFirst ? left : right;
    return isRightFirst ? right : left;
  }

  private void replayWinner() {
    int candidate = winner;
    for (int node = (candidate + cursors.length) >> 1; node > 0; node >>= 1) {
      int rival = losers[node];
      // The outcome is unpredictable, so the swap has no branch.
      int difference = (rival ^ candidate) & (isBefore(rival, candidate) ? -1 : 0);
      losers[node] = rival ^ difference;
      candidate ^= difference;
    }
    winner = candidate;
  }

  private boolean isBefore(int left, int right) {
    long leftHigh = highWords[left];
    long rightHigh = highWords[right];
    long leftLow = lowWords[left];
    long rightLow = lowWords[right];
    long leftWord = leftHigh == rightHigh ? leftLow : leftHigh;
    long rightWord = leftHigh == rightHigh ? rightLow : rightHigh;
    return leftWord == rightWord
        ? isRowBefore(cursors[left], cursors[right])
        : leftWord < rightWord;
  }

  private boolean isRowBefore(Cursor left, Cursor right) {
    return !left.isEnded
        && (right.isEnded || order.compareRows(left.keys, left.row, right.keys, right.row) < 0);
  }

  private void loadPrefix(int cursorIndex) {
    Cursor cursor = cursors[cursorIndex];
    long high = cursor.isEnded ? Long.MAX_VALUE : computeWord(cursor, 0);
    highWords[cursorIndex] = high;
    lowWords[cursorIndex] =
        high == Long.MAX_VALUE || high == Long.MIN_VALUE ? 0 : computeWord(cursor, 1);
  }

  /** Only the two extreme words may stand for several values of the key. */
  private long computeWord(Cursor cursor, int keyIndex) {
    if (keyIndex >= cursor.keys.length || !(cursor.keys[keyIndex] instanceof LongVector values)) {
      return Long.MIN_VALUE;
    }
    SortKey key = order.getKey(keyIndex);
    if (values.isNull(cursor.row)) {
      return key.isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    long value = values.getValues()[cursor.row];
    return key.isDescending() ? ~value : value;
  }

  private void refillCursor(Cursor cursor) {
    while (!cursor.isEnded && cursor.row == cursor.batch.getRowCount()) {
      Batch next = cursor.input.readBatch();
      if (next == null) {
        cursor.isEnded = true;
      } else {
        cursor.batch = next;
        cursor.meanRowBytes =
            BatchSizes.measureRows(next, 0, next.getRowCount()) / Math.max(1, next.getRowCount());
        cursor.keys = order.getKeyVectors(next);
        cursor.row = 0;
        cursor.copiedCount = 0;
      }
    }
  }

  private static final class Cursor {
    final BatchSource input;
    Batch batch = new Batch(0);
    FlatVector[] keys = new FlatVector[0];
    int row;
    int copiedCount;
    int pendingOffset;
    long meanRowBytes;
    boolean isEnded;

    Cursor(BatchSource input) {
      this.input = input;
    }

    void copyRows(BatchBuilder target) {
      target.appendRange(batch, copiedCount, row - copiedCount);
      copiedCount = row;
    }
  }
}
