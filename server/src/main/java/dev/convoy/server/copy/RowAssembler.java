package dev.convoy.server.copy;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Holds the parsed fields of COPY FROM, and completes them to rows of the table. */
final class RowAssembler {
  private final FlatVector[] fieldVectors;
  private final Vector[] tableVectors;
  private final Map<Integer, CompiledExpression> defaults = new TreeMap<>();

  RowAssembler(BoundStatement.CopyFrom copy, EvaluationContext context) {
    fieldVectors =
        copy.ordinals().stream()
            .map(copy.table().getColumnTypes()::get)
            .map(FlatVector::create)
            .toArray(FlatVector[]::new);
    tableVectors = new Vector[copy.table().columns().size()];
    for (int field = 0; field < fieldVectors.length; field++) {
      tableVectors[copy.ordinals().get(field)] = fieldVectors[field];
    }
    copy.defaults()
        .forEach(
            (ordinal, expression) ->
                defaults.put(ordinal, ExpressionCompiler.compile(expression, List.of(), context)));
  }

  FlatVector[] getFieldVectors() {
    return fieldVectors;
  }

  void clearFields() {
    for (FlatVector vector : fieldVectors) {
      vector.clear();
    }
  }

  /** Returns the rows with their defaults. They are valid until {@link #clearFields}. */
  Batch createBatch(int rowCount) {
    Batch noColumns = new Batch(rowCount);
    defaults.forEach(
        (ordinal, expression) -> tableVectors[ordinal] = expression.evaluate(noColumns));
    return new Batch(rowCount, tableVectors);
  }
}
