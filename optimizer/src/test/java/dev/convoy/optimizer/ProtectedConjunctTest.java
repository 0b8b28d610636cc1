package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.LogicalRewriter;
import dev.convoy.types.time.EvaluationContext;
import org.junit.jupiter.api.Test;

class ProtectedConjunctTest {
  @Test
  void reducesAnOuterJoinBelowItsProtectingCondition() {
    String sql =
        """
        SELECT count(*) FROM (
          SELECT s.cost, s.weight_kg FROM invoices i FULL JOIN shipments s ON i.invoice_id = s.carrier_id
          WHERE coalesce(i.amount, 0) > (SELECT avg(amount) FROM invoices)) v
        WHERE cost / weight_kg > 5""";
    BoundQuery query = (BoundQuery) TestPlanner.createForCluster().catalog().bindStatement(sql);
    assertThat(query.plan().toString()).contains("FULL");
    assertThat(
            LogicalRewriter.rewrite(query.plan(), query.ids(), EvaluationContext.DEFAULT)
                .toString())
        .doesNotContain("FULL");
  }
}
