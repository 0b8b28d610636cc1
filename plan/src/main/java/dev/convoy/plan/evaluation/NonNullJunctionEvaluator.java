package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an AND or OR of cheap operands as {@link PredicateFlags} in the batches whose columns
 * have no NULL, and by a {@link JunctionEvaluator} in the others.
 */
final class NonNullJunctionEvaluator implements CompiledExpression {
  private final Expression junction;
  private final ExpressionCompiler compiler;
  private final int[] columnIndexes;
  private final LongVector result = new LongVector(SqlType.BOOLEAN);
  // Compiled on first use: compiling both would double the work for each level of nesting.
  private @Nullable PredicateFlags predicate;
  private @Nullable JunctionEvaluator nullableEvaluator;

  NonNullJunctionEvaluator(Expression junction, ExpressionCompiler compiler) {
    this.junction = junction;
    this.compiler = compiler;
    columnIndexes =
        Expressions.getColumns(junction).stream().mapToInt(compiler::getColumnIndex).toArray();
  }

  static boolean isApplicable(Expression junction) {
    return PredicateFlags.evaluatesAllOperands(junction)
        && Nullability.isNonNull(junction, Expressions.getColumns(junction));
  }

  @Override
  public Vector evaluate(Batch batch) {
    for (int index : columnIndexes) {
      if (batch.getVector(index).mayHaveNulls()) {
        if (nullableEvaluator == null) {
          nullableEvaluator =
              new JunctionEvaluator(junction.getOperands(), junction instanceof Or, compiler);
        }
        return nullableEvaluator.evaluate(batch);
      }
    }
    if (predicate == null) {
      predicate = new PredicateFlags(junction, false, compiler);
    }
    byte[] flags = predicate.computeFlags(batch);
    result.reset(batch.getRowCount());
    widenFlags(flags, result.getValues(), batch.getRowCount());
    return result;
  }

  private static void widenFlags(byte[] flags, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = flags[row];
    }
  }
}
