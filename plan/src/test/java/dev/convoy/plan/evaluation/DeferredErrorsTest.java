package dev.convoy.plan.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DeferredErrorsTest {
  private static final Column DIVISOR = new Column(0, "divisor", SqlType.INTEGER);
  private static final Expression QUOTIENT =
      new ExpressionFactory(EvaluationContext.DEFAULT)
          .createCall("/", List.of(new Constant(SqlType.INTEGER, 12L), DIVISOR));

  @Test
  void returnsNullOnlyForFailingRows() {
    assertThat(ExpressionFailures.canFail(DeferredErrors.createTry(QUOTIENT))).isFalse();
    assertThat(evaluate(DeferredErrors.createTry(QUOTIENT), 4L, 0L, 6L))
        .containsExactly(3L, null, 2L);
  }

  @Test
  void raisesOriginalError() {
    Expression raise = DeferredErrors.createRaise(DeferredErrors.createErrorOf(QUOTIENT));
    assertThat(evaluate(raise, 4L, 6L)).containsOnlyNulls();
    assertThatThrownBy(() -> evaluate(raise, 4L, 0L))
        .hasMessage("division by zero")
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
  }

  private static List<Object> evaluate(Expression expression, Long... divisors) {
    Vector result =
        ExpressionCompiler.compile(expression, List.of(DIVISOR), EvaluationContext.DEFAULT)
            .evaluate(
                new Batch(divisors.length, FlatVector.of(SqlType.INTEGER, List.of(divisors))));
    return IntStream.range(0, divisors.length).mapToObj(result::getValue).toList();
  }
}
