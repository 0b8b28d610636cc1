package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.LogicalRewriter;
import dev.convoy.types.time.EvaluationContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtectedConjunctTest {
  @ParameterizedTest
  @ValueSource(strings = {"cost / weight_kg > 5", "cost / weight_kg > 5 OR lane_id = 7"})
  void reducesAnOuterJoinBelowItsProtectingCondition(String condition) {
    String sql =
        """
        SELECT count(*) FROM (
          SELECT s.cost, s.weight_kg, s.lane_id FROM invoices i FULL JOIN shipments s ON i.invoice_id = s.carrier_id
          WHERE coalesce(i.amount, 0) > (SELECT avg(amount) FROM invoices)) v
        WHERE %s"""
            .formatted(condition);
    BoundQuery query = (BoundQuery) TestPlanner.createForCluster().catalog().bindStatement(sql);
    assertThat(query.plan().toString()).contains("FULL");
    assertThat(
            LogicalRewriter.rewrite(query.plan(), query.ids(), EvaluationContext.DEFAULT)
                .toString())
        .doesNotContain("FULL");
  }
}
