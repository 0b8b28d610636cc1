package dev.convoy.execution.join;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one input's rows inside the join and in its spill files: the keys, then the
 * operands of a hashed mark test, then the payload.
 *
 * @param payload the columns that the output or a condition reads
 */
record JoinSide(
    List<Column> input, List<Column> keys, List<Expression> operands, List<Column> payload) {
  List<Expression> getExpressions() {
    List<Expression> expressions = new ArrayList<>(keys);
    expressions.addAll(operands);
    expressions.addAll(payload);
    return expressions;
  }

  List<SqlType> getTypes() {
    return getExpressions().stream().map(Expression::type).toList();
  }

  int[] getKeyIndexes() {
    return IntStream.range(0, keys.size()).toArray();
  }

  int[] getKeyAndOperandIndexes() {
    return IntStream.range(0, keys.size() + operands.size()).toArray();
  }

  int[] getPayloadIndexes() {
    int start = keys.size() + operands.size();
    return IntStream.range(start, start + payload.size()).toArray();
  }

  /** Returns the rows of {@code source}, which has the columns {@code input}, in this layout. */
  BatchSource convertSource(BatchSource source, EvaluationContext context) {
    List<CompiledExpression> expressions = new ArrayList<>();
    for (Expression expression : getExpressions()) {
      if (expression instanceof Column column) {
        int index = ColumnLayout.getIndex(input, column);
        expressions.add(batch -> batch.getVector(index));
      } else {
        expressions.add(ExpressionCompiler.compile(expression, input, context));
      }
    }
    return new BatchSource() {
      @Override
      public @Nullable Batch readBatch() {
        Batch batch = source.readBatch();
        if (batch == null) {
          return null;
        }
        Vector[] vectors = new Vector[expressions.size()];
        Arrays.setAll(vectors, i -> expressions.get(i).evaluate(batch));
        return new Batch(batch.getRowCount(), vectors);
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }
}
