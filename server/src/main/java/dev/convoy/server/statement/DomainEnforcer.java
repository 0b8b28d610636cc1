package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.DomainCheck;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Tests the values that one statement writes to a column against its domain. COPY calls it from
 * several threads.
 */
final class DomainEnforcer {
  private final DomainCheck check;
  private final EvaluationContext evaluation;
  private final Queue<CompiledExpression> idleTests = new ConcurrentLinkedQueue<>();

  DomainEnforcer(DomainCheck check, EvaluationContext evaluation) {
    this.check = check;
    this.evaluation = evaluation;
  }

  /** Raises 23502 or 23514. */
  void checkRows(Batch rows) {
    CompiledExpression test =
        Objects.requireNonNullElseGet(
            idleTests.poll(),
            () -> ExpressionCompiler.compile(check.test(), List.of(check.value()), evaluation));
    if (check.isElement()) {
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (rows.getVector(check.ordinal()).getValue(row) instanceof List<?> elements
            && !elements.isEmpty()) {
          BatchBuilder values = new BatchBuilder(List.of(check.value().type()));
          elements.forEach(element -> values.appendValues(Collections.singletonList(element)));
          var _ = test.evaluate(values.toBatch());
        }
      }
    } else if (rows.getRowCount() > 0) {
      var _ = test.evaluate(rows.selectColumns(new int[] {check.ordinal()}));
    }
    idleTests.add(test);
  }
}
