package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates CASE and COALESCE: each row takes its value from the first branch that accepts it. */
final class BranchEvaluator implements CompiledExpression {
  /**
   * A branch without a condition accepts all rows, or those with a non-NULL value if it {@code
   * skipsNulls}.
   */
  private record Branch(
      @Nullable SubsetEvaluator condition, SubsetEvaluator value, boolean skipsNulls) {}

  private final List<Branch> branches;
  private final FlatOperand conditionReader = new FlatOperand();

  /** The values of all branches, one branch after another. */
  private final FlatVector candidates;

  private final FlatVector result;
  private int[] candidateIndexes = new int[0];
  private int[] remainingRows = new int[0];
  private int[] acceptedRows = new int[0];

  private BranchEvaluator(SqlType type, List<Branch> branches) {
    this.branches = branches;
    candidates = FlatVector.create(type);
    result = FlatVector.create(type);
  }

  static BranchEvaluator createForCase(Case expression, ExpressionCompiler compiler) {
    List<Expression> operands = expression.operands();
    List<Branch> branches = new ArrayList<>();
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      branches.add(
          new Branch(
              compiler.compileSubset(operands.get(i)),
              compiler.compileSubset(operands.get(i + 1)),
              false));
    }
    branches.add(new Branch(null, compiler.compileSubset(operands.getLast()), false));
    return new BranchEvaluator(expression.type(), branches);
  }

  static BranchEvaluator createForCoalesce(Coalesce expression, ExpressionCompiler compiler) {
    return new BranchEvaluator(
        expression.type(),
        expression.operands().stream()
            .map(operand -> new Branch(null, compiler.compileSubset(operand), true))
            .toList());
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.getRowCount();
    candidates.clear();
    candidateIndexes = RowSubset.reserve(candidateIndexes, rowCount);
    acceptedRows = RowSubset.reserve(acceptedRows, rowCount);
    remainingRows = RowSubset.selectAll(remainingRows, rowCount);
    int remainingCount = rowCount;
    for (int i = 0; i < branches.size() && remainingCount > 0; i++) {
      Branch branch = branches.get(i);
      int acceptedCount = acceptRows(branch.condition(), batch, remainingCount);
      remainingCount -= acceptedCount;
      if (acceptedCount == 0) {
        continue;
      }
      Vector values = branch.value().evaluate(batch, acceptedRows, acceptedCount);
      boolean hasRejectedRows = branch.skipsNulls() && values.mayHaveNulls();
      if (acceptedCount == rowCount && !hasRejectedRows) {
        return values;
      }
      storeCandidates(values, acceptedCount);
      for (int j = 0; hasRejectedRows && j < acceptedCount; j++) {
        if (values.isNull(j)) {
          remainingRows[remainingCount++] = acceptedRows[j];
        }
      }
    }
    result.clear();
    result.appendSelected(candidates, candidateIndexes, 0, rowCount);
    return result;
  }

  /**
   * Moves the rows that satisfy {@code condition} from the remaining to the accepted ones, and
   * returns their count.
   */
  private int acceptRows(@Nullable SubsetEvaluator condition, Batch batch, int count) {
    if (condition == null) {
      System.arraycopy(remainingRows, 0, acceptedRows, 0, count);
      return count;
    }
    LongVector flags =
        (LongVector) conditionReader.flatten(condition.evaluate(batch, remainingRows, count));
    long[] values = flags.getValues();
    int acceptedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = remainingRows[i];
      acceptedRows[acceptedCount] = row;
      remainingRows[i - acceptedCount] = row;
      acceptedCount += flags.isNull(i) ? 0 : (int) values[i];
    }
    return acceptedCount;
  }

  private void storeCandidates(Vector values, int count) {
    int start = candidates.getRowCount();
    int stride = values instanceof ConstantVector ? 0 : 1;
    candidates.appendRange(values, 0, stride == 0 ? 1 : count);
    for (int i = 0; i < count; i++) {
      candidateIndexes[acceptedRows[i]] = start + i * stride;
    }
  }
}
