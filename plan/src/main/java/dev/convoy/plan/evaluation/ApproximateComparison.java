package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.ComparisonPaths;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.function.Predicate;

/**
 * Compares unbounded numerics by their {@link Approximation}s, and evaluates exactly only the rows
 * whose error intervals overlap or whose divisor may be zero.
 */
final class ApproximateComparison implements CompiledExpression {
  private final int orderMask;
  private final Approximation left;
  private final Approximation right;
  private final SubsetEvaluator exact;
  private final FlatOperand exactOperand = new FlatOperand();
  private final LongVector result = new LongVector(SqlType.BOOLEAN);
  private int[] undecidedRows = new int[0];

  ApproximateComparison(Comparison comparison, ExpressionCompiler compiler) {
    orderMask = ComparisonEvaluator.getOrderMask(comparison.operator());
    left = new Approximation(comparison.left(), compiler);
    right = new Approximation(comparison.right(), compiler);
    RowSubset subset = new RowSubset(comparison, compiler);
    exact = new SubsetEvaluator(subset, new ComparisonEvaluator(comparison, subset.getCompiler()));
  }

  static boolean isApplicable(Comparison comparison) {
    // A nested comparison is excluded because each level is compiled twice.
    Predicate<Expression> isExcluded =
        node ->
            node instanceof Comparison nested
                && nested.left().type().getPhysicalType() == PhysicalType.NUMERIC;
    return comparison.left().type().getPhysicalType() == PhysicalType.NUMERIC
        && !comparison.operator().isNullSafe()
        && !Expressions.isVolatile(comparison)
        && !Expressions.containsMatch(comparison.left(), isExcluded)
        && !Expressions.containsMatch(comparison.right(), isExcluded);
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    DoubleVector leftVector = left.evaluate(batch);
    DoubleVector rightVector = right.evaluate(batch);
    result.reset(rowCount);
    FlatOperand.mergeNulls(leftVector, result);
    FlatOperand.mergeNulls(rightVector, result);
    undecidedRows = RowSubset.reserve(undecidedRows, rowCount);
    int undecidedCount =
        decideRows(
            leftVector.getValues(), left.getErrors(), rightVector.getValues(), right.getErrors());
    if (undecidedCount > 0) {
      long[] exactValues =
          exactOperand.getLongs(exact.evaluate(batch, undecidedRows, undecidedCount));
      for (int i = 0; i < undecidedCount; i++) {
        result.getValues()[undecidedRows[i]] = exactValues[i];
      }
    }
    return result;
  }

  private int decideRows(
      double[] leftValues, double[] leftErrors, double[] rightValues, double[] rightErrors) {
    long[] values = result.getValues();
    int undecidedCount = 0;
    for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
      double difference = leftValues[row] - rightValues[row];
      // The factor 2 covers the rounding of the difference and of the bounds themselves.
      double error = 2 * (leftErrors[row] + rightErrors[row]);
      values[row] =
          ComparisonPaths.testOrder(
              orderMask, (int) (Double.doubleToRawLongBits(difference) >> 63) | 1);
      if (!(Math.abs(difference) > error) && !(result.isNull(row) && Double.isFinite(error))) {
        undecidedRows[undecidedCount++] = row;
      }
    }
    return undecidedCount;
  }
}
