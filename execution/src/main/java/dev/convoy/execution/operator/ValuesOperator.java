package dev.convoy.execution.operator;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Values;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates literal rows. */
public final class ValuesOperator {
  private ValuesOperator() {}

  public static BatchSource create(Values values, EvaluationContext context) {
    return Concatenation.defer(
        () -> {
          BatchBuilder builder = new BatchBuilder(ColumnLayout.getTypes(values.columns()));
          List<@Nullable Object> boxed = new ArrayList<>();
          for (List<Expression> row : values.rows()) {
            boxed.clear();
            for (Expression cell : row) {
              boxed.add(
                  cell instanceof Constant constant
                      ? constant.value()
                      : ConstantEvaluator.evaluate(cell, context));
            }
            builder.appendValues(boxed);
          }
          return new BatchSlicer(builder.toBatch());
        },
        () -> {});
  }
}
