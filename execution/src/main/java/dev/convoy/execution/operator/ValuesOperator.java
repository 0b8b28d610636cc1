package dev.convoy.execution.operator;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Values;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates literal rows. It holds a bounded part of them, since a short cell can be wide. */
public final class ValuesOperator implements BatchSource {
  private final List<SqlType> types;
  private final Iterator<List<Expression>> rows;
  private final EvaluationContext context;
  private final boolean hasSingleRows;
  private BatchSource evaluatedRows = BatchSource.of(List.of());

  private ValuesOperator(Values values, boolean hasSingleRows, EvaluationContext context) {
    this.hasSingleRows = hasSingleRows;
    types = ColumnLayout.getTypes(values.columns());
    rows = values.rows().iterator();
    this.context = context;
  }

  public static BatchSource create(Values values, EvaluationContext context) {
    return create(values, false, context);
  }

  /** With {@code hasSingleRows}, a row is evaluated only after the previous one has been read. */
  public static BatchSource create(
      Values values, boolean hasSingleRows, EvaluationContext context) {
    return new ValuesOperator(values, hasSingleRows, context);
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = evaluatedRows.readBatch();
    if (batch == null && rows.hasNext()) {
      evaluatedRows = new BatchSlicer(evaluateNextRows());
      return evaluatedRows.readBatch();
    }
    return batch;
  }

  private Batch evaluateNextRows() {
    BatchBuilder builder = new BatchBuilder(types);
    List<@Nullable Object> boxed = new ArrayList<>();
    for (long byteCount = 0; byteCount < BatchSizes.MAX_BYTES && rows.hasNext(); ) {
      boxed.clear();
      for (Expression cell : rows.next()) {
        boxed.add(
            cell instanceof Constant constant
                ? constant.value()
                : ConstantEvaluator.evaluate(cell, context));
        byteCount += BoxedValues.estimateFlatBytes(boxed.getLast());
      }
      builder.appendValues(boxed);
      if (hasSingleRows) {
        break;
      }
    }
    return builder.toBatch();
  }

  @Override
  public void close() {}
}
