package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a CASE or COALESCE of LONG values whose operands are all cheap: each branch is computed
 * for all rows, and overwrites the later ones where it applies.
 */
final class BlendEvaluator implements CompiledExpression {
  /** A branch without a condition applies where its value is not NULL. */
  private record Branch(
      @Nullable PredicateFlags condition, CompiledExpression value, FlatOperand reader) {}

  private final List<Branch> reversedBranches = new ArrayList<>();
  private final CompiledExpression fallback;
  private final LongVector result;
  private final FlatOperand fallbackReader = new FlatOperand();
  private byte[] nonNullFlags = new byte[0];

  BlendEvaluator(Expression expression, ExpressionCompiler compiler) {
    List<Expression> operands = expression.getOperands();
    int stride = expression instanceof Case ? 2 : 1;
    for (int i = operands.size() - 2; i >= 0; i -= stride) {
      reversedBranches.add(
          new Branch(
              stride == 2 ? new PredicateFlags(operands.get(i - 1), false, compiler) : null,
              compiler.compileValue(operands.get(i)),
              new FlatOperand()));
    }
    fallback = compiler.compileValue(operands.getLast());
    result = new LongVector(expression.type());
  }

  static boolean isApplicable(Expression expression) {
    return expression.type().getPhysicalType() == PhysicalType.LONG
        && expression.getOperands().stream().skip(1).allMatch(PredicateFlags::isCheap);
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    result.clear();
    result.appendRange(fallbackReader.flatten(fallback.evaluate(batch)), 0, rowCount);
    for (Branch branch : reversedBranches) {
      Vector values = branch.value().evaluate(batch);
      PredicateFlags condition = branch.condition();
      byte[] flags =
          condition != null ? condition.computeFlags(batch) : computeNonNullFlags(values);
      blendValues(branch.reader().getLongs(values), flags, result.getValues(), rowCount);
      if (result.mayHaveNulls() || (condition != null && values.mayHaveNulls())) {
        boolean[] nulls = result.getWritableNulls();
        for (int row = 0; row < rowCount; row++) {
          nulls[row] = flags[row] != 0 ? values.isNull(row) : nulls[row];
        }
      }
    }
    return result;
  }

  private byte[] computeNonNullFlags(Vector values) {
    if (nonNullFlags.length < values.getRowCount()) {
      nonNullFlags = new byte[result.getValues().length];
    }
    PredicateFlags.writeNullFlags(values, 1, nonNullFlags);
    return nonNullFlags;
  }

  private static void blendValues(long[] source, byte[] flags, long[] target, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      target[row] ^= (target[row] ^ source[row]) & -(long) flags[row];
    }
  }
}
