package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;

/** Evaluates AND or OR. An operand sees only the rows that no earlier one has decided. */
final class JunctionEvaluator implements CompiledExpression {
  private final List<SubsetEvaluator> operands;
  private final long decidingValue;
  private final FlatOperand reader = new FlatOperand();
  private final LongVector result = new LongVector(SqlType.BOOLEAN);
  private int[] rows = new int[0];

  JunctionEvaluator(List<Expression> operands, boolean isOr, ExpressionCompiler compiler) {
    this.operands = operands.stream().map(compiler::compileSubset).toList();
    decidingValue = isOr ? 1 : 0;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int count = batch.getRowCount();
    result.reset(count);
    Arrays.fill(result.getValues(), 0, count, decidingValue ^ 1);
    rows = RowSubset.selectAll(rows, count);
    for (int i = 0; i < operands.size() && count > 0; i++) {
      count =
          mergeOperand(
              (LongVector) reader.flatten(operands.get(i).evaluate(batch, rows, count)), count);
    }
    return result;
  }

  /**
   * Records one operand's values for the first {@code count} rows, and keeps those that stay
   * undecided.
   */
  @SuppressWarnings("ShortCircuitBoolean")
  private int mergeOperand(LongVector operand, int count) {
    long[] source = operand.getValues();
    long[] values = result.getValues();
    int remainingCount = 0;
    if (!operand.mayHaveNulls() && !result.mayHaveNulls()) {
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        values[row] = source[i];
        rows[remainingCount] = row;
        remainingCount += (int) (source[i] ^ decidingValue);
      }
      return remainingCount;
    }
    boolean[] nulls = result.getWritableNulls();
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      // The deciding rows are unpredictable, so the loop avoids branches.
      boolean isNull = operand.isNull(i);
      int isUndecided = (int) ((source[i] ^ decidingValue) & 1) | (isNull ? 1 : 0);
      values[row] = decidingValue ^ isUndecided;
      nulls[row] = (nulls[row] | isNull) & (isUndecided != 0);
      rows[remainingCount] = row;
      remainingCount += isUndecided;
    }
    return remainingCount;
  }
}
