package dev.convoy.plan.evaluation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long expression can be cancelled while it is compiled, and within one batch. */
class LongExpressionTest {
  private static final int OPERAND_COUNT = 500;
  private static final Column NOTE = new Column(1, "note", SqlType.TEXT);

  private final SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelsCompilationAndEvaluation(boolean isConjunction) {
    ExpressionFactory factory = new ExpressionFactory(EvaluationContext.DEFAULT);
    List<Expression> operands =
        IntStream.range(0, OPERAND_COUNT)
            .<Expression>mapToObj(
                index ->
                    new Comparison(
                        isConjunction ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL,
                        NOTE,
                        factory.createCall(
                            "||", List.of(new Constant(SqlType.TEXT, "x" + index), NOTE))))
            .toList();
    Supplier<CompiledFilter> compilation =
        () ->
            ExpressionCompiler.compileFilter(
                isConjunction ? new And(operands) : new Or(operands),
                List.of(NOTE),
                EvaluationContext.DEFAULT);
    CompiledFilter filter = compilation.get();
    Batch batch = new Batch(2, FlatVector.of(SqlType.TEXT, List.of("a", "b")));
    assertCancelled(compilation);
    assertCancelled(() -> filter.selectRows(batch, new int[2]));
  }

  private void assertCancelled(Supplier<?> action) {
    Runnable check =
        () -> {
          throw reason;
        };
    assertThatThrownBy(() -> Cancellation.callWithCheck(check, action)).isSameAs(reason);
  }
}
