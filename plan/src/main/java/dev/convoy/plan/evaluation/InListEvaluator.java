package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.InList;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.Objects;

/**
 * Evaluates IN by binary search in the sorted constants, or by an array if they are close integers.
 */
final class InListEvaluator implements CompiledExpression {
  private static final int MAX_DENSE_SPAN = 1 << 14;

  /**
   * One flag for each long from the least constant to the greatest; empty if they are far apart.
   */
  private final byte[] denseFlags;

  private final CompiledExpression operand;
  private final FlatVector sortedValues;
  private final boolean containsNull;
  private final FlatOperand reader = new FlatOperand();
  private final LongVector result = new LongVector(SqlType.BOOLEAN);

  InListEvaluator(InList inList, ExpressionCompiler compiler) {
    operand = compiler.compileValue(inList.operand());
    sortedValues =
        FlatVector.of(
            inList.operand().type(),
            inList.values().stream()
                .map(Constant::value)
                .filter(Objects::nonNull)
                .sorted(BoxedValues::compare)
                .toList());
    containsNull = sortedValues.getRowCount() < inList.values().size();
    denseFlags = sortedValues instanceof LongVector longs ? createDenseFlags(longs) : new byte[0];
  }

  private static byte[] createDenseFlags(LongVector sorted) {
    long[] values = sorted.getValues();
    int count = sorted.getRowCount();
    if (count == 0 || Long.compareUnsigned(values[count - 1] - values[0], MAX_DENSE_SPAN) >= 0) {
      return new byte[0];
    }
    byte[] flags = new byte[(int) (values[count - 1] - values[0]) + 1];
    for (int index = 0; index < count; index++) {
      flags[(int) (values[index] - values[0])] = 1;
    }
    return flags;
  }

  private void lookUpLongs(long[] keys, long[] values, int rowCount) {
    long minimum = ((LongVector) sortedValues).getValues()[0];
    byte[] flags = denseFlags;
    for (int row = 0; row < rowCount; row++) {
      long offset = keys[row] - minimum;
      // All ones if 0 <= offset < flags.length.
      long mask = (~offset & (offset - flags.length)) >> 63;
      values[row] = flags[(int) (offset & mask)] & mask;
    }
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    FlatVector source = reader.flatten(operand.evaluate(batch));
    result.reset(rowCount);
    long[] values = result.getValues();
    if (sortedValues.getRowCount() == 0 && !containsNull) {
      Arrays.fill(values, 0, rowCount, 0);
      return result;
    }
    FlatOperand.mergeNulls(source, result);
    if (source instanceof LongVector longs && denseFlags.length > 0) {
      lookUpLongs(longs.getValues(), values, rowCount);
    } else if (source instanceof LongVector longs && sortedValues.getRowCount() > 0) {
      searchLongs(
          longs.getValues(),
          ((LongVector) sortedValues).getValues(),
          sortedValues.getRowCount(),
          values,
          rowCount);
    } else {
      for (int row = 0; row < rowCount; row++) {
        values[row] = !source.isNull(row) && containsRow(source, row) ? 1 : 0;
      }
    }
    for (int row = 0; containsNull && row < rowCount; row++) {
      if (values[row] == 0) {
        result.setNull(row);
      }
    }
    return result;
  }

  private static void searchLongs(
      long[] keys, long[] sorted, int sortedCount, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long key = keys[row];
      int index = 0;
      for (int length = sortedCount; length > 1; length -= length >> 1) {
        index += (length >> 1) & ((int) LongPaths.isLess(key, sorted[index + (length >> 1)]) - 1);
      }
      long difference = key ^ sorted[index];
      values[row] = ((difference | -difference) >>> 63) ^ 1;
    }
  }

  private boolean containsRow(FlatVector source, int row) {
    int low = 0;
    int high = sortedValues.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = source.compareRows(row, sortedValues, middle);
      if (order == 0) {
        return true;
      }
      if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }
}
