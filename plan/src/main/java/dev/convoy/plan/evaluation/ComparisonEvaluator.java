package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.ComparisonPaths;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.Objects;

/** Evaluates a comparison exactly. */
final class ComparisonEvaluator implements CompiledExpression {
  private final ComparisonOperator operator;
  private final CompiledExpression left;
  private final CompiledExpression right;
  private final FastPath path;
  private final boolean comparesRepresentations;
  private final Vector[] operands = new Vector[2];
  private final LongVector result = new LongVector(SqlType.BOOLEAN);

  ComparisonEvaluator(Comparison comparison, ExpressionCompiler compiler) {
    operator = comparison.operator();
    left = compiler.compileValue(comparison.left());
    right = compiler.compileValue(comparison.right());
    PhysicalType type = comparison.left().type().getPhysicalType();
    path = ComparisonPaths.create(type, getOrderMask(operator));
    comparesRepresentations =
        operator == ComparisonOperator.IDENTICAL
            && type != PhysicalType.LONG
            && type != PhysicalType.TEXT;
  }

  static int getOrderMask(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL, NOT_DISTINCT, IDENTICAL -> ComparisonPaths.EQUAL;
      case NOT_EQUAL -> ComparisonPaths.LESS | ComparisonPaths.GREATER;
      case LESS -> ComparisonPaths.LESS;
      case LESS_OR_EQUAL -> ComparisonPaths.LESS | ComparisonPaths.EQUAL;
      case GREATER -> ComparisonPaths.GREATER;
      case GREATER_OR_EQUAL -> ComparisonPaths.GREATER | ComparisonPaths.EQUAL;
    };
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    operands[0] = left.evaluate(batch);
    operands[1] = right.evaluate(batch);
    result.reset(rowCount);
    long[] values = result.getValues();
    if (comparesRepresentations) {
      for (int row = 0; row < rowCount; row++) {
        values[row] = Objects.equals(operands[0].getValue(row), operands[1].getValue(row)) ? 1 : 0;
      }
      return result;
    }
    FlatOperand.mergeNulls(operands[0], result);
    FlatOperand.mergeNulls(operands[1], result);
    path.tryApply(operands, result);
    boolean[] nulls = result.getNulls();
    if (nulls != null && operator.isNullSafe()) {
      for (int row = 0; row < rowCount; row++) {
        if (nulls[row]) {
          values[row] = operands[0].isNull(row) && operands[1].isNull(row) ? 1 : 0;
          nulls[row] = false;
        }
      }
    }
    return result;
  }
}
