package dev.convoy.execution.sort;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted inputs in a tree of losers, which needs one comparison per row and level. */
public final class MergeOperator implements BatchSource {
  private final Cursor[] cursors;
  private final RowOrder order;
  private final BatchBuilder output;
  // The cursor that lost at each inner node. Node n has the children 2n and 2n + 1, and the leaves
  // follow the inner nodes.
  private final int[] losers;
  private int winner = -1;
  private long outputBytes;

  public MergeOperator(List<BatchSource> inputs, List<SqlType> types, RowOrder order) {
    this.cursors = inputs.stream().map(Cursor::new).toArray(Cursor[]::new);
    this.order = order;
    this.output = new BatchBuilder(types);
    this.losers = new int[cursors.length];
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
    outputBytes = 0;
    while (!cursors[winner].isEnded
        && output.getRowCount() < Batch.MAX_ROW_COUNT
        && outputBytes < BatchSizes.TARGET_BYTES) {
      long rowBytes = cursors[winner].meanRowBytes;
      int start = output.getRowCount();
      appendRun();
      outputBytes += rowBytes * (output.getRowCount() - start);
    }
    return output.getRowCount() == 0 ? null : output.toBatch();
  }

  @Override
  public void close() {
    for (Cursor cursor : cursors) {
      cursor.input.close();
    }
  }

  /** Appends the rows of the winner's batch for as long as it wins, and finds the next winner. */
  private void appendRun() {
    Cursor cursor = cursors[winner];
    int start = cursor.row;
    int limit =
        Math.min(cursor.batch.getRowCount(), start + Batch.MAX_ROW_COUNT - output.getRowCount());
    while (++cursor.row < limit) {
      replayWinner();
      if (cursors[winner] != cursor) {
        output.appendRange(cursor.batch, start, cursor.row - start);
        return;
      }
    }
    output.appendRange(cursor.batch, start, cursor.row - start);
    refillCursor(cursor);
    replayWinner();
  }

  /** Returns the winner of the subtree at {@code node}. */
  private int buildTree(int node) {
    if (node >= cursors.length) {
      refillCursor(cursors[node - cursors.length]);
      return node - cursors.length;
    }
    int left = buildTree(2 * node);
    int right = buildTree(2 * node + 1);
    boolean isRightFirst = isBefore(cursors[right], cursors[left]);
    losers[node] = isRightFirst ? left : right;
    return isRightFirst ? right : left;
  }

  private void replayWinner() {
    int candidate = winner;
    for (int node = (candidate + cursors.length) / 2; node > 0; node /= 2) {
      int rival = losers[node];
      if (isBefore(cursors[rival], cursors[candidate])) {
        losers[node] = candidate;
        candidate = rival;
      }
    }
    winner = candidate;
  }

  private boolean isBefore(Cursor left, Cursor right) {
    return !left.isEnded
        && (right.isEnded || order.compareRows(left.keys, left.row, right.keys, right.row) < 0);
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
      }
    }
  }

  private static final class Cursor {
    final BatchSource input;
    Batch batch = new Batch(0);
    FlatVector[] keys = new FlatVector[0];
    int row;
    long meanRowBytes;
    boolean isEnded;

    Cursor(BatchSource input) {
      this.input = input;
    }
  }
}
