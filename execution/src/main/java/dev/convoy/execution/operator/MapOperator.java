package dev.convoy.execution.operator;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.BatchSplitter;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Assignment;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.function.BatchTooLargeException;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Transforms each batch, in several parts if the values become wide. */
public final class MapOperator extends UnaryOperatorBase {
  private final UnaryOperator<Batch> function;
  private final BatchSplitter splitter = new BatchSplitter();

  /** {@code function} may return a batch without rows, which is skipped. */
  public MapOperator(BatchSource input, UnaryOperator<Batch> function) {
    super(input);
    this.function = function;
  }

  public static BatchSource selectColumns(
      BatchSource input, List<Column> layout, List<Column> columns) {
    int[] indexes = ColumnLayout.getIndexes(layout, columns);
    return new MapOperator(input, batch -> batch.selectColumns(indexes));
  }

  /** Returns {@code columns} of the rows for which {@code predicate} is true. */
  public static BatchSource createFilter(
      BatchSource input,
      List<Column> layout,
      Expression predicate,
      List<Column> columns,
      EvaluationContext context) {
    CompiledFilter filter = ExpressionCompiler.compileFilter(predicate, layout, context);
    int[] indexes = ColumnLayout.getIndexes(layout, columns);
    RowSelector selector = new RowSelector(ColumnLayout.getTypes(columns));
    int[] rows = new int[Batch.MAX_ROW_COUNT];
    return new MapOperator(
        input,
        batch -> {
          int count = filter.selectRows(batch, rows);
          Batch selected = batch.selectColumns(indexes);
          return count == batch.getRowCount()
              ? selected
              : selector.selectRows(selected, rows, count);
        });
  }

  public static BatchSource createProjection(
      BatchSource input,
      List<Column> layout,
      List<Assignment> assignments,
      EvaluationContext context) {
    List<Expression> values = assignments.stream().map(Assignment::expression).toList();
    List<CompiledExpression> expressions =
        ExpressionCompiler.compileSplittable(values, layout, context);
    // A later operator may copy a constant to every row.
    int constantRowCount =
        BatchSizes.getMaxRowCount(
            1
                + assignments.stream()
                    .mapToLong(
                        assignment ->
                            assignment.expression() instanceof Constant constant
                                ? BoxedValues.estimateFlatBytes(constant.value())
                                : 0)
                    .sum());
    int maxRowCount = Math.min(constantRowCount, BatchSplitter.getMaxRowCount(values));
    return new MapOperator(
        input,
        batch -> {
          if (batch.getRowCount() > maxRowCount) {
            throw new BatchTooLargeException(maxRowCount);
          }
          Vector[] vectors = new Vector[expressions.size()];
          Arrays.setAll(vectors, i -> expressions.get(i).evaluate(batch));
          return new Batch(batch.getRowCount(), vectors);
        });
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      while (splitter.hasNextPart()) {
        Batch result = splitter.applyToNextPart(function);
        if (result.getRowCount() > 0) {
          return result;
        }
      }
      Batch batch = input.readBatch();
      if (batch == null) {
        return null;
      }
      splitter.startBatch(batch);
    }
  }
}
