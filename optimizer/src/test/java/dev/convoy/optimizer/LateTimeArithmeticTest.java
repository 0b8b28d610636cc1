package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No strict plan can run after the first row, so returned date arithmetic follows the joins. */
class LateTimeArithmeticTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pickup_at FROM %s JOIN lanes USING (lane_id)",
        "SELECT pickup_at::text FROM %s JOIN lanes USING (lane_id) JOIN customers USING (customer_id)",
        "SELECT pickup_at FROM lanes LEFT JOIN %s USING (lane_id)",
        "SELECT pickup_at FROM %s WHERE EXISTS (SELECT FROM lanes l WHERE l.lane_id = p.lane_id)"
      })
  void computesAReturnedItemAboveTheJoins(String template) {
    String pickups =
        "(SELECT lane_id, customer_id, shipped_at - interval '1 day' AS pickup_at FROM shipments) p";
    OptimizedPlan plan = TestPlanner.createForCluster().planQuery(template.formatted(pickups));
    assertThat(TestPlanner.listNodes(plan))
        .filteredOn(HashJoin.class::isInstance)
        .isNotEmpty()
        .noneMatch(LateTimeArithmeticTest::canRaiseError);
  }

  @Test
  void computesAReturnedItemInItsCaseBranches() {
    OptimizedPlan plan =
        TestPlanner.createForCluster()
            .planQuery(
                """
                SELECT CASE WHEN lane_id < 99 THEN pickup_at END, CASE WHEN lane_id < 9 THEN pickup_at END
                FROM (SELECT lane_id, shipped_at - interval '1 day' AS pickup_at FROM shipments) p""");
    assertThat(TestPlanner.listNodes(plan))
        .flatExtracting(NodeExpressions::getExpressions)
        .filteredOn(ExpressionFailures::needsGuard)
        .hasSize(2)
        .allMatch(Case.class::isInstance);
  }

  private static boolean canRaiseError(PlanNode plan) {
    return NodeExpressions.getExpressions(plan).stream().anyMatch(ExpressionFailures::needsGuard)
        || plan.getInputs().stream().anyMatch(LateTimeArithmeticTest::canRaiseError);
  }
}
