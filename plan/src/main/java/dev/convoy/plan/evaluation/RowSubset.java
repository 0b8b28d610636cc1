package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;

/** Gathers some rows of the columns that an expression reads. */
final class RowSubset {
  private final int[] columnIndexes;
  private final ExpressionCompiler compiler;
  private final Vector[] vectors;
  private final FlatVector[] buffers;
  private final int[][] dictionaryIndexes;

  RowSubset(Expression expression, ExpressionCompiler source) {
    List<Column> columns = List.copyOf(Expressions.getColumns(expression));
    columnIndexes = columns.stream().mapToInt(source::getColumnIndex).toArray();
    compiler = source.withInput(columns);
    vectors = new Vector[columnIndexes.length];
    buffers = new FlatVector[columnIndexes.length];
    dictionaryIndexes = new int[columnIndexes.length][0];
  }

  /** Returns a compiler for the gathered batches. */
  ExpressionCompiler getCompiler() {
    return compiler;
  }

  /**
   * Returns the first {@code count} of {@code rows}, which ascend. They are not read if they are
   * all rows.
   */
  Batch gatherRows(Batch batch, int[] rows, int count) {
    for (int i = 0; i < vectors.length; i++) {
      Vector source = batch.getVector(columnIndexes[i]);
      vectors[i] = count == batch.getRowCount() ? source : gatherColumn(i, source, rows, count);
    }
    return new Batch(count, vectors);
  }

  /** Returns {@code rows}, or a larger array, starting with 0 to {@code count - 1}. */
  static int[] selectAll(int[] rows, int count) {
    int[] selected = reserve(rows, count);
    for (int row = 0; row < count; row++) {
      selected[row] = row;
    }
    return selected;
  }

  /** Returns {@code array}, or a new one if it is shorter than {@code length}. */
  static int[] reserve(int[] array, int length) {
    return array.length < length ? new int[Math.max(length, 2 * array.length)] : array;
  }

  private Vector gatherColumn(int index, Vector source, int[] rows, int count) {
    return switch (source) {
      case ConstantVector constant -> new ConstantVector(constant.getSingleRow(), count);
      case DictionaryVector encoded -> {
        int[] sourceIndexes = encoded.getIndexes();
        int[] indexes = reserve(dictionaryIndexes[index], count);
        dictionaryIndexes[index] = indexes;
        for (int i = 0; i < count; i++) {
          indexes[i] = sourceIndexes[rows[i]];
        }
        yield new DictionaryVector(encoded.getDictionary(), indexes, count);
      }
      case FlatVector flat -> {
        if (buffers[index] == null) {
          buffers[index] = FlatVector.create(flat.getType());
        }
        buffers[index].clear();
        buffers[index].appendSelected(flat, rows, 0, count);
        yield buffers[index];
      }
    };
  }
}
