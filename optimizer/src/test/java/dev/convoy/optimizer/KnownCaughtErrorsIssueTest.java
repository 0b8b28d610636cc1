package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.Scan;
import org.junit.jupiter.api.Test;

/** spools-10. Asserts the cause, because a constant factor cannot be tested without timing. */
class KnownCaughtErrorsIssueTest {
  @Test
  void catchesErrorsBeforeTheJoinWithTheKeys() {
    OptimizedPlan plan =
        TestPlanner.createForCluster()
            .planQuery(
                """
                SELECT (SELECT count(*) FROM shipments p
                        WHERE p.lane_id = s.lane_id AND p.customer_id < s.customer_id AND p.cost / p.carrier_id > 9)
                FROM shipments s WHERE s.carrier_id > 0""");
    assertThat(TestPlanner.listNodes(plan))
        .filteredOn(Scan.class::isInstance)
        .flatExtracting(NodeExpressions::getExpressions)
        .as("spools-10 is gone: remove this test, and its known issue from README.md")
        .anyMatch(
            predicate ->
                Expressions.containsMatch(
                    predicate,
                    part -> part instanceof Call call && call.function().name().equals("try")));
  }
}
