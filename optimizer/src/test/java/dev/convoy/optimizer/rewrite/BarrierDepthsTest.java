package dev.convoy.optimizer.rewrite;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BarrierDepthsTest {
  private static final Column CODE = new Column(1, "code", SqlType.TEXT);
  private static final PlanNode ROWS = new Values(List.of(CODE), List.of());

  @Test
  void rejectsAFailingFilterBelowABarrier() {
    assertThatThrownBy(() -> checkPushdown(new IsNull(new Cast(CODE, SqlType.INTEGER, true))))
        .hasMessageContaining("security barrier");
  }

  @Test
  void acceptsAFilterThatCannotFail() {
    assertThatCode(() -> checkPushdown(new IsNull(CODE))).doesNotThrowAnyException();
  }

  private static void checkPushdown(Expression predicate) {
    BarrierDepths.checkRewrite(
        new Filter(Limit.createBarrier(ROWS), predicate),
        Limit.createBarrier(new Filter(ROWS, predicate)));
  }
}
