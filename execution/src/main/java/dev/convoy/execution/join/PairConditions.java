package dev.convoy.execution.join;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.ScratchArrays;
import org.jspecify.annotations.Nullable;

/** Evaluates the residual and the mark test on candidate pairs. */
final class PairConditions {
  private final PairProjection residualProjection;
  private final PairProjection testProjection;
  private final @Nullable CompiledFilter residual;
  private final @Nullable CompiledExpression test;
  private int[] selectedIndexes = new int[0];

  PairConditions(JoinLayout layout, EvaluationContext context) {
    Expression predicate = layout.node().residual();
    residualProjection = new PairProjection(layout, Expressions.getColumns(predicate));
    testProjection = new PairProjection(layout, Expressions.getColumns(layout.pairTest()));
    residual =
        layout.hasResidual()
            ? ExpressionCompiler.compileFilter(predicate, residualProjection.getColumns(), context)
            : null;
    test =
        layout.pairTest().equals(Constant.TRUE)
            ? null
            : ExpressionCompiler.compile(layout.pairTest(), testProjection.getColumns(), context);
  }

  boolean hasTest() {
    return test != null;
  }

  /** Removes the pairs for which the residual is not true. */
  void applyResidual(Batch probe, Batch buildPayload, RowPairs pairs) {
    if (residual != null && pairs.count > 0) {
      Batch batch =
          residualProjection.gatherPairs(
              probe, pairs.probeRows, buildPayload, pairs.buildRows, pairs.count);
      selectedIndexes = ScratchArrays.reserveRows(selectedIndexes, pairs.count);
      pairs.retainPairs(selectedIndexes, residual.selectRows(batch, selectedIndexes));
    }
  }

  /** Raises {@code states[rows[i]]} to the value of the mark test on pair {@code i}. */
  void applyTest(Batch probe, Batch buildPayload, RowPairs pairs, int[] rows, byte[] states) {
    if (pairs.count == 0) {
      return;
    }
    Batch batch =
        testProjection.gatherPairs(
            probe, pairs.probeRows, buildPayload, pairs.buildRows, pairs.count);
    LongVector results = (LongVector) requireNonNull(test).evaluate(batch).flatten();
    long[] values = results.getValues();
    for (int i = 0; i < pairs.count; i++) {
      long state = results.isNull(i) ? MatchState.NULL : values[i] * MatchState.TRUE;
      states[rows[i]] |= (byte) state;
    }
  }
}
